package resp

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/hot"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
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

// sampler collects the samples of all a server's connections.
type sampler struct {
	mu      sync.Mutex
	pace    hot.Pace
	total   hot.Load
	tags    hot.Sketch[shortText]
	clients hot.Sketch[Client]
	example []byte // is reused
}

// TakeHottest returns the n hottest tags and clients since it was last called.
func (s *sampler) TakeHottest(n int) Hottest {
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

// sampling is one connection's way to its next sample.
type sampling struct {
	// skip requests will go by, and the next stands for weight of them. Both are zero until the first draw.
	skip, weight int
	// last is the command that was parsed last, if that exists.
	last *command.Spec
	// call is the sample in hand. It is here so that it is not allocated.
	call command.Call
}

// pass is shown every request of a connection.
func (s *sampling) pass(c *conn, requests []parsed) {
	s.last = requests[len(requests)-1].call.Spec
	for s.skip < len(requests) {
		// Strangers put no text before operators. A gateway's requests are sampled by the nodes.
		if c.role == auth.None || !c.server.isNode() {
			return
		}
		if s.weight > 0 {
			p := &requests[s.skip]
			p.weight, requests = int32(s.weight), requests[s.skip+1:]
			if p.args != nil {
				c.server.sampler.add(c, p)
			}
		}
		s.skip, s.weight = c.server.sampler.pace.Draw()
	}
	s.skip -= len(requests)
}

func (s *sampler) add(c *conn, p *parsed) {
	call := &c.card.sampling.call
	defer func() { *call = command.Call{} }()
	n := int64(p.weight) * int64(pickCall(call, p.args))
	load := hot.Load{Requests: n, Bytes: n * int64(call.Bytes())}
	if call.Spec.Writes {
		load.Writes = n
	}
	client, key := c.card.update(&c.session), firstKey(call)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.pace.Note(time.Now(), int(p.weight))
	s.total.Add(load)
	s.example = append(s.example[:0], call.Spec.Name...)
	if key != nil {
		s.example = appendStart(append(s.example, ' '), key)
	}
	s.example = append(append(s.example, " from "...), c.card.from...)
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

// unknownCommand keeps what may be a misplaced password from being shown.
var unknownCommand = command.Spec{Name: "(malformed)"}

// pickCall sets call to one of the commands that a request carries, at random, and returns their number.
func pickCall(call *command.Call, args command.Args) (among int) {
	if wire.Is(args[0], "tutti.exec") {
		if commands, _ := splitCommands(args[1:]); len(commands) > 0 {
			args, among = commands[rand.IntN(len(commands))], len(commands)
		}
	}
	*call = command.Call{Spec: &unknownCommand, Args: args}
	if h := lookup(args[0]); h != nil && h.Accepts(len(args)) {
		call.Spec = h.Spec
		if _, err := h.slotOf(call); err != nil {
			call.Spec = &unknownCommand
		}
	}
	return max(among, 1)
}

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

// printable returns the start of a user's text, escaped.
func printable(text []byte) string { return escape(string(appendStart(nil, text))) }
