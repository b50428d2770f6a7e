package consumer

import (
	"sync"

	"github.com/brightgate/tutti/internal/protocol/feed"
)

// pages lets a consumer go through its own pending entries page by page, before it has acknowledged any. A claim passes over
// an entry if an earlier one of its key is not in the reply, unless an order with the same token has claimed that. So a page
// gets the token of the one before, if it starts after that one's last entry, and that left nothing out.
type pages struct {
	mu sync.Mutex
	// last is by the consumer's name.
	last map[string]page
}

type page struct {
	from, next feed.ID
	token      uint64
}

func (p *pages) tokenFor(s feed.Selection) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last, has := p.last[s.Holder]; has && s.From.Time != 0 && (s.From == last.next || s.From == last.from) {
		return last.token
	}
	return newToken()
}

// forget is for a consumer that may get new entries, some of which would belong in its earlier pages.
func (p *pages) forget(consumer string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.last, consumer)
}

func (p *pages) note(s feed.Selection, lastEntry feed.ID, token uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.last == nil || len(p.last) == mostConsumers {
		p.last = map[string]page{}
	}
	p.last[s.Holder] = page{s.From, feed.ID{Time: lastEntry.Time, Place: lastEntry.Place + 1}, token}
}
