package fair

import "time"

// Pool is a limited amount that accounts borrow from. When it runs short, the largest account of the
// largest client pays: if that is the one asking it is refused, and otherwise its loans are recalled.
type Pool struct {
	ledger       *Ledger
	limit, burst int

	// lent leaves out leaving, which is what has been recalled and not yet given back.
	lent, leaving int
	holdings      map[*Account]*holding
	// large is the holdings of over a mostWeighed-th of the pool, of which there can only be few.
	large map[*holding]struct{}
	// byClient divides up lent, and owed leaving.
	byClient, owed map[*client]int
}

// holding is all that one account has borrowed from a pool. It exists only while that is something.
type holding struct {
	account *Account
	client  *client
	size    int
	// repaid is nil until the holding is recalled.
	repaid chan struct{}
	// since is the average time at which the parts of size were borrowed.
	since time.Duration
}

func (h *holding) recalled() bool { return h.repaid != nil }

func (h *holding) age(now time.Duration) time.Duration { return min(now-h.since, settleAfter) }

// scale returns x times a fraction.
func scale[T ~int | ~int64, F ~int | ~int64](x T, numerator, denominator F) T {
	return T(int64(x) * int64(numerator) / int64(denominator))
}

// settleAfter is how long it takes until what has been borrowed counts in full.
const settleAfter = time.Second

// swampedShare is the part of a burst that an account can still count on when much has been recalled.
const swampedShare = 32

// NewPool returns a pool of the given size. Up to burst, what an account has only just borrowed counts
// for little against it. So memory that is in use, such as that of one large request or of a subscriber that
// keeps up, is safe from hoards that are smaller.
func (l *Ledger) NewPool(limit, burst int) *Pool {
	return &Pool{ledger: l, limit: limit, burst: burst, holdings: make(map[*Account]*holding), large: make(map[*holding]struct{}),
		byClient: make(map[*client]int), owed: make(map[*client]int)}
}

// Lent returns how much has been borrowed and not given back.
func (p *Pool) Lent() int {
	p.ledger.mu.Lock()
	defer p.ledger.mu.Unlock()
	return p.lent + p.leaving
}

// Scarce reports whether over half of the pool is in use.
func (p *Pool) Scarce() bool { return p.Lent() > p.limit/2 }

// Loan is what has been borrowed for one purpose. The zero Loan owes nothing.
type Loan int

// Cover makes one of an account's loans the given size, and reports whether it could. Shrinking always
// succeeds. It never waits, and takes no lock if the size is unchanged.
func (p *Pool) Cover(a *Account, loan *Loan, size int) bool {
	return size == int(*loan) || p.change(a, loan, size, p.burst)
}

// Stretch is Cover for what the account can do without, such as room for a deeper pipeline.
func (p *Pool) Stretch(a *Account, loan *Loan, size int) bool {
	return size == int(*loan) || p.change(a, loan, size, 0)
}

// Owe is Cover for memory that is in use already, and so cannot be refused. If it is the account that
// must pay, its loans are recalled.
func (p *Pool) Owe(a *Account, loan *Loan, size int) {
	if size == int(*loan) {
		return
	}
	p.ledger.mu.Lock()
	defer p.ledger.mu.Unlock()
	now, h := p.ledger.Now(), p.holdingOf(a)
	p.resize(h, size-int(*loan), now)
	*loan = Loan(size)
	for p.lent > p.limit {
		p.recall(p.largest(h, now))
	}
}

func (p *Pool) holdingOf(a *Account) *holding {
	if h := p.holdings[a]; h != nil {
		return h
	}
	return &holding{account: a, client: a.client}
}

// change may recall loans, which take a while to come back. That would be without bound if a client could
// keep borrowing from itself. So one that owes much gets no more that way, beyond what an account needs.
// It can have thousands of accounts, so when it owes still more, or all clients do, each gets only a little.
func (p *Pool) change(a *Account, loan *Loan, size, needed int) bool {
	p.ledger.mu.Lock()
	defer p.ledger.mu.Unlock()
	now, more := p.ledger.Now(), size-int(*loan)
	h := p.holdingOf(a)
	swamped := p.owed[h.client] > p.limit/2 || p.leaving > 2*p.limit
	if swamped {
		needed /= swampedShare
	}
	overdrawn := p.lent+more > p.limit && (swamped || p.owed[h.client] > p.limit/4) && h.size+more > needed
	barred := h.recalled() || h.size+more > p.limit || overdrawn
	if more > 0 && barred {
		return false
	}
	since := h.since
	p.resize(h, more, now)
	for p.lent > p.limit {
		payer := p.largest(h, now)
		if payer == h {
			p.resize(h, -more, now)
			h.since = since // Asking in vain must not make a hoard look new.
			return false
		}
		p.recall(payer)
	}
	*loan = Loan(size)
	return true
}

func (p *Pool) resize(h *holding, more int, now time.Duration) {
	if more > 0 {
		h.since = now - scale(h.age(now), h.size, h.size+more)
	}
	h.size += more
	if least := p.limit / mostWeighed; h.size > least {
		p.large[h] = struct{}{}
	} else if h.size-more > least {
		delete(p.large, h)
	}
	if h.recalled() {
		count(&p.leaving, p.owed, h.client, more)
		h.account.owes += more
	} else {
		count(&p.lent, p.byClient, h.client, more)
	}
	existed := p.holdings[h.account] == h
	if h.size > 0 {
		if !existed {
			p.holdings[h.account] = h
			h.client.ties++
		}
		return
	}
	if existed {
		delete(p.holdings, h.account)
		p.ledger.untie(h.client)
	}
	if h.recalled() {
		h.account.recalls.Add(-1)
		close(h.repaid)
	}
}

func count(total *int, byClient map[*client]int, c *client, more int) {
	*total += more
	byClient[c] += more
	if byClient[c] == 0 {
		delete(byClient, c)
	}
}

// recall lends out again at once what a holding is about to give back, so that nobody waits for it.
func (p *Pool) recall(h *holding) {
	h.repaid = make(chan struct{})
	h.account.recalls.Add(1)
	h.account.owes += h.size
	count(&p.lent, p.byClient, h.client, -h.size)
	count(&p.leaving, p.owed, h.client, h.size)
	go h.account.recall(h.repaid)
}

// mostWeighed is how many of one client's holdings are compared, besides the large ones. Everybody waits for the ledger meanwhile.
const mostWeighed = 256

// largest returns the holding that must pay. The asker loses ties, so that equals do not keep
// pushing each other out.
func (p *Pool) largest(asker *holding, now time.Duration) *holding {
	client := asker.client
	for other, size := range p.byClient {
		if size > p.byClient[client] {
			client = other
		}
	}
	var payer *holding
	most := -1
	if client == asker.client {
		payer = asker
		most = p.weight(asker, now)
	}
	weighed := 0
	weigh := func(h *holding) {
		if h.client != client || h.recalled() {
			return
		}
		weighed++
		if weight := p.weight(h, now); weight > most {
			payer = h
			most = weight
		}
	}
	// A map is gone through from a random place.
	for _, h := range p.holdings {
		if weigh(h); weighed >= mostWeighed {
			break
		}
	}
	for h := range p.large {
		weigh(h)
	}
	return payer
}

// weight is a holding's size, with its burst counted in proportion to its age.
func (p *Pool) weight(h *holding, now time.Duration) int {
	const leastAge = time.Millisecond
	young := min(h.size, p.burst)
	return h.size - young + scale(young, max(h.age(now), leastAge), settleAfter)
}
