package monitor

import (
	"strconv"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/hot"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/redis/command"
)

// Hottest is who has asked for most, and for what, as estimated from a sample. All its text is printable.
type Hottest struct {
	// Total is what the items are parts of.
	Total hot.Load `json:"total"`
	// Tags has "{tag}", or the whole of a key that has none.
	Tags    []hot.Item[string] `json:"tags,omitempty"`
	Clients []hot.Item[Client] `json:"clients,omitempty"`
}

// Top returns a copy of h with at most n items in each list.
func (h Hottest) Top(n int) Hottest {
	return Hottest{h.Total, hot.Top(h.Tags, n), hot.Top(h.Clients, n)}
}

// Sampler collects the samples of all a server's connections.
type Sampler struct {
	mu      sync.Mutex
	pace    hot.Pace
	total   hot.Load
	tags    hot.Sketch[shortText]
	clients hot.Sketch[Client]
	example []byte // is reused
}

// TakeHottest returns the n hottest tags and clients since it was last called.
func (s *Sampler) TakeHottest(n int) Hottest {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := Hottest{Total: s.total, Clients: s.clients.Take(n)}
	for i := range h.Clients {
		h.Clients[i].Example = escape(h.Clients[i].Example)
	}
	for _, tag := range s.tags.Take(n) {
		h.Tags = append(h.Tags, hot.Item[string]{Of: escape(string(tag.Of.bytes[:tag.Of.length])), Load: tag.Load, Example: escape(tag.Example)})
	}
	s.total = hot.Load{}
	return h
}

// Draw returns how many requests of a connection go by before its next sample, and for how many that stands.
func (s *Sampler) Draw() (skip, weight int) { return s.pace.Draw() }

// Add takes a sample that stands for weight requests. Its call is one of so many in its request.
func (s *Sampler) Add(client *Client, from string, call *command.Call, weight, among int) {
	n := int64(weight) * int64(among)
	load := hot.Load{Requests: n, Bytes: n * int64(call.Bytes())}
	if call.Spec.Writes {
		load.Writes = n
	}
	key := firstKey(call)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.pace.Note(time.Now(), weight)
	s.total.Add(load)
	s.example = append(s.example[:0], call.Spec.Name...)
	if key != nil {
		s.example = appendStart(append(s.example, ' '), key)
	}
	s.example = append(append(s.example, " from "...), from...)
	s.clients.Add(*client, load, s.example)
	if key != nil {
		var tag shortText
		tag.length = len(appendStart(tag.bytes[:0], slot.Tag(key)))
		s.tags.Add(tag, load, s.example)
	}
}

// firstKey returns nil if there is none.
func firstKey(call *command.Call) []byte {
	for key := range call.Keys() {
		return key
	}
	return nil
}

// UnknownCommand keeps what may be a misplaced password from being shown.
var UnknownCommand = command.Spec{Name: "(malformed)"}

// longestText is how much of a user's text is kept.
const longestText = 96

// shortText holds what appendStart gives.
type shortText struct {
	length int
	bytes  [longestText + len("...")]byte
}

func appendStart(to, text []byte) []byte {
	if len(text) > longestText {
		return append(append(to, text[:longestText]...), "..."...)
	}
	return append(to, text...)
}

// escape spells out all that a terminal would act on, or that would not be seen.
func escape(text string) string {
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}

// Printable returns the start of a user's text, escaped.
func Printable(text []byte) string { return escape(string(appendStart(nil, text))) }
