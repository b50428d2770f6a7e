package consumer

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/feed"
)

const (
	// pollEvery is how often each node is asked for news while a reader waits, and how long a slow one is waited for.
	pollEvery = 25 * time.Millisecond
	// leastChosen ensembles are looked up at the home together, in case other consumers have had the first ones' entries.
	leastChosen = 64
	// mostEntries is more than an ensemble keeps.
	mostEntries = 1 << 28
)

// A view is what a process has heard of one group, and of its feed in each ensemble. All of it may be out of date.
type view struct {
	cluster Cluster
	life    feed.Life
	ahead   ahead

	mu      sync.Mutex
	sources []source
	// turn is the ensemble with which the next search for entries begins.
	turn       int
	generation uint32
	// trouble is why the last question failed, if any has.
	trouble error
	// owed has the consumers whose own pending entries a Claim may have passed over.
	owed map[string]bool
	// round is closed once the latest questions for news have all ended.
	round chan struct{}
}

// A source is one ensemble.
type source struct {
	// first and next are as in feed.News. Delivered and acknowledged are at most the Next and the Unacknowledged of the group's feed.Cursor.
	first, next, delivered, acknowledged uint64
	// blocked is set if its next entry had to wait, for pending ones or behind a gap, when that cursor had the version blockedAt.
	blocked   bool
	blockedAt uint64
	// heardAt is when the last question that it answered was sent. It is zero while it is silent. SureAt is the same for a sure one.
	heardAt, sureAt time.Time
	// silentSince is when the first question was sent that it has not answered, or zero if it has answered the last.
	silentSince time.Time
	// asking and askingSurely are set while such a question for news is under way.
	asking, askingSurely bool
}

// note takes in whether it has answered a question that was sent at some time.
func (s *source) note(answered bool, sent time.Time, sure bool) {
	if !answered {
		s.heardAt, s.sureAt, s.silentSince = time.Time{}, time.Time{}, cmp.Or(s.silentSince, sent)
		return
	}
	if s.silentSince = (time.Time{}); sent.After(s.heardAt) {
		s.heardAt = sent
	}
	if sure && sent.After(s.sureAt) {
		s.sureAt = sent
	}
}

func (s *source) isAsking(sure bool) *bool {
	if sure {
		return &s.askingSurely
	}
	return &s.asking
}

// isDown reports whether it has been silent for longer than a failover takes.
func (s source) isDown() bool {
	return !s.silentSince.IsZero() && time.Since(s.silentSince) >= patience
}

func (s *source) backlog() uint64 {
	if s.heardAt.IsZero() {
		return 0
	}
	return max(s.next, s.delivered) - s.delivered
}

func newView(cluster Cluster, life feed.Life) *view {
	v := &view{cluster: cluster, life: life, sources: make([]source, cluster.Ensembles()), turn: rand.N(cluster.Ensembles()), owed: map[string]bool{}, round: make(chan struct{})}
	close(v.round)
	return v
}

func (v *view) slotOf(ensemble int) int {
	first, _ := slot.Range(ensemble, len(v.sources))
	return first
}

// questions returns one for each node, with the spans in their order. Silent ensembles get others, so that they hold up no sound ones.
func (v *view) questions(spans []feed.Span, sure bool) (all []*feed.Question) {
	type recipient struct {
		node   int
		silent bool
	}
	to := map[recipient]*feed.Question{}
	for _, s := range spans {
		r := recipient{v.cluster.LeaderNumber(v.slotOf(s.Ensemble)), v.sources[s.Ensemble].heardAt.IsZero()}
		if to[r] == nil {
			to[r] = &feed.Question{Feed: v.life.Feed, Sure: sure}
			all = append(all, to[r])
		}
		to[r].Spans = append(to[r].Spans, s)
	}
	return all
}

// ask sends a question, and takes in its answer.
func (v *view) ask(ctx context.Context, q *feed.Question) []feed.News {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	sent := time.Now()
	reply, err := v.cluster.Ask(ctx, v.slotOf(q.Spans[0].Ensemble), feed.QuestionCommand, q.Append(nil))
	r := codec.NewReader(reply)
	answer := feed.ReadAnswer(&r)
	if r.Require(!slices.ContainsFunc(answer.News, func(n feed.News) bool { return n.Ensemble >= len(v.sources) })); err == nil {
		err = r.Finish()
	}

	v.mu.Lock()
	defer v.mu.Unlock()
	if err != nil {
		v.trouble, answer = err, feed.Answer{}
	}
	v.generation = max(v.generation, answer.Generation)
	unserved := map[int]bool{}
	for _, news := range answer.News {
		if s := &v.sources[news.Ensemble]; news.Served {
			s.first, s.next = news.First, max(s.next, news.Next)
		} else {
			unserved[news.Ensemble] = true
		}
	}
	for _, span := range q.Spans {
		s := &v.sources[span.Ensemble]
		if span.Count == 0 {
			*s.isAsking(q.Sure) = false
		}
		s.note(err == nil && !unserved[span.Ensemble], sent, q.Sure)
	}
	return answer.News
}

// refresh asks for news of the ensembles that have not been heard from since some time, or not surely. It returns a
// function that waits a moment for the answers.
func (v *view) refresh(ctx context.Context, since time.Time, sure bool) (await func()) {
	var spans []feed.Span
	v.mu.Lock()
	// A question follows the leader of its first span, so that must not always be one that has none.
	for i, from := 0, rand.N(len(v.sources)); i < len(v.sources); i++ {
		ensemble := (from + i) % len(v.sources)
		if s := &v.sources[ensemble]; !s.askingSurely && (!s.asking && s.heardAt.Before(since) || sure && s.sureAt.Before(since)) {
			*s.isAsking(sure), spans = true, append(spans, feed.Span{Ensemble: ensemble, First: s.first, From: s.next})
		}
	}
	if questions := v.questions(spans, sure); len(questions) > 0 {
		round := make(chan struct{})
		v.round = round
		go func() {
			v.askAll(ctx, questions)
			close(round)
		}()
	}
	round := v.round
	v.mu.Unlock()
	return func() {
		select {
		case <-round:
		case <-time.After(pollEvery):
		}
	}
}

func (v *view) askAll(ctx context.Context, questions []*feed.Question) []feed.News {
	answers := make([][]feed.News, len(questions))
	var asking sync.WaitGroup
	for i, q := range questions {
		asking.Go(func() { answers[i] = v.ask(ctx, q) })
	}
	asking.Wait()
	return slices.Concat(answers...)
}

// fetch returns the news of some spans, which may lack entries. The first span has at least one, if its ensemble does.
func (v *view) fetch(ctx context.Context, spans []feed.Span, l loan) []feed.News {
	v.mu.Lock()
	questions := v.questions(spans, false)
	v.mu.Unlock()
	for _, q := range questions {
		q.Bytes = int(min(max(l.bytes, leastFetched), l.gauge.most()/int64(len(questions))))
	}
	began := time.Now()
	fetched := v.askAll(ctx, questions)
	l.note(fetched, time.Since(began))
	return fetched
}

// isSure reports whether every ensemble has answered a sure question that was sent since some time.
func (v *view) isSure(since time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return !slices.ContainsFunc(v.sources, func(s source) bool { return s.sureAt.Before(since) })
}

// down returns the ensembles that are, in order.
func (v *view) down() (ensembles []int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for i := range v.sources {
		if v.sources[i].isDown() {
			ensembles = append(ensembles, i)
		}
	}
	return ensembles
}

func (v *view) silence() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return errors.Join(ErrSilent, v.trouble)
}

func (v *view) latestGeneration() uint32 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.generation
}

// ends returns a cursor at one end of each ensemble's entries.
func (v *view) ends(oldest bool) (cursors []feed.Cursor, generation uint32) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for i, s := range v.sources {
		if cursors = append(cursors, feed.Cursor{Ensemble: i, Next: s.next}); oldest {
			cursors[i].Next = s.first
		}
	}
	return cursors, v.generation
}

// backlog leaves out the ensembles of some spans.
func (v *view) backlog(except []feed.Span) (entries uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for i := range v.sources {
		entries += v.sources[i].backlog()
	}
	for _, span := range except {
		entries -= v.sources[span.Ensemble].backlog()
	}
	return entries
}

// candidates returns the ensembles that seem to have entries, and leaves those beyond the count to the next reader.
// Any that seems to have trimmed some comes first, so that a gap is reported at once. It leaves out those of some spans.
func (v *view) candidates(count int, except []feed.Span) []int {
	left := make([]bool, len(v.sources))
	for _, span := range except {
		left[span.Ensemble] = true
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	var trimmed, others []int
	for i, from := 0, v.turn; i < len(v.sources); i++ {
		switch ensemble := (from + i) % len(v.sources); {
		case left[ensemble]:
		case v.sources[ensemble].first > v.sources[ensemble].acknowledged:
			trimmed = append(trimmed, ensemble)
		case v.sources[ensemble].backlog() > 0:
			if others = append(others, ensemble); count > 0 {
				v.turn, count = ensemble+1, count-v.sources[ensemble].sure()
			}
		}
	}
	return append(trimmed, others...)
}

// run returns how many entries one reader may get from the source at once.
func (s *source) run() int { return int(min(s.backlog(), feed.MaxRun)) }

// sure returns how many of those it is known to have. Numbers that leap may stand for a single entry.
func (s *source) sure() int {
	if s.backlog() > mostEntries {
		return 1
	}
	return s.run()
}

// choose returns the first few candidates, which seem to have so many entries, and the oldest entry of each.
func (v *view) choose(candidates []int, count int) (chosen []feed.Cursor, firsts []uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, ensemble := range candidates {
		s := &v.sources[ensemble]
		if count <= 0 && len(chosen) >= leastChosen && s.first <= s.acknowledged {
			break
		}
		chosen, firsts, count = append(chosen, feed.Cursor{Ensemble: ensemble}), append(firsts, s.first), count-s.sure()
	}
	return chosen, firsts
}

func (v *view) noteDelivered(cursors []feed.Cursor) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, c := range cursors {
		s := &v.sources[c.Ensemble]
		s.delivered, s.acknowledged = max(s.delivered, c.Next), max(s.acknowledged, c.Unacknowledged)
	}
}

// plan returns spans with up to so many entries, in the ensembles of some cursors.
func (v *view) plan(cursors []feed.Cursor, count int) (spans []feed.Span) {
	v.mu.Lock()
	defer v.mu.Unlock()
	cursors = slices.DeleteFunc(cursors, func(c feed.Cursor) bool {
		s := &v.sources[c.Ensemble]
		return s.run() == 0 || s.blocked && s.blockedAt == c.Version
	})
	for i := 0; i < len(cursors) && count > 0; i++ {
		s := &v.sources[cursors[i].Ensemble]
		span := feed.Span{Ensemble: cursors[i].Ensemble, From: s.delivered, Count: min(s.run(), count)}
		// One whose numbers leap gets only its share.
		span.Count = min(span.Count, max(s.sure(), count/(len(cursors)-i)))
		spans, count = append(spans, span), count-span.Count
	}
	return spans
}

// noteBlocked takes in the cursors after an offer of some spans, of which none was accepted.
func (v *view) noteBlocked(spans []feed.Span, cursors []feed.Cursor) {
	from := make(map[int]uint64, len(spans))
	for _, span := range spans {
		from[span.Ensemble] = span.From
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, c := range cursors {
		if s := &v.sources[c.Ensemble]; c.Next == from[c.Ensemble] {
			s.blocked, s.blockedAt = true, c.Version
		}
	}
}
