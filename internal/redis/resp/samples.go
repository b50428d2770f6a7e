package resp

import (
	"math/rand/v2"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/wire"
)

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
				among := pickCall(&s.call, p.args)
				c.server.Sampler.Add(c.profile.update(&c.session), c.profile.from, &s.call, s.weight, among)
				s.call = command.Call{}
			}
		}
		s.skip, s.weight = c.server.Sampler.Draw()
	}
	s.skip -= len(requests)
}

// pickCall sets call to one of the commands that a request carries, at random, and returns their number.
func pickCall(call *command.Call, args command.Args) (among int) {
	if wire.Is(args[0], "tutti.exec") {
		if commands, _ := splitCommands(args[1:]); len(commands) > 0 {
			args, among = commands[rand.IntN(len(commands))], len(commands)
		}
	}
	*call = command.Call{Spec: &monitor.UnknownCommand, Args: args}
	if h := lookup(args[0]); h != nil && h.Accepts(len(args)) {
		call.Spec = h.Spec
		if _, err := h.slotOf(call); err != nil {
			call.Spec = &monitor.UnknownCommand
		}
	}
	return max(among, 1)
}
