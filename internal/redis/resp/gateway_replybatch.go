package resp

import (
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

// replyBatch is forwarded commands of one kind that arrived together. Their replies come from different nodes at about the
// same time, and a packet to the caller costs more than several commands. Replies leave in order, so holding back the
// first until the last has come puts them all in one packet.
type replyBatch struct {
	first      *Forwarded
	unanswered atomic.Int32
	held       atomic.Bool // first has its reply, and has not been finished
	timer      atomic.Pointer[time.Timer]
}

// longestHold keeps a reply from waiting for a node that is in trouble.
const longestHold = 4 * time.Millisecond

// batchReplies comes before the commands start. A read waits for no write, and nothing waits for a script.
func batchReplies(commands []*Forwarded) {
	for len(commands) > 1 {
		first, length := commands[0], 1
		for length < len(commands) && commands[length].Writes == first.Writes && !commands[length].Scripted {
			length++
		}
		if length > 1 {
			v := &replyBatch{first: first}
			v.unanswered.Store(int32(length))
			for _, f := range commands[:length] {
				f.replyBatch = v
			}
		}
		commands = commands[length:]
	}
}

// finish has the command's reply sent.
func (f *Forwarded) finish() {
	v := f.replyBatch
	f.replyBatch, f.Uses, f.Place = nil, nil, nil // The reply may wait for long, and no longer pays for these.
	// Once the first has been released, its memory may serve a command of another batch, but never one of this.
	isFirst := v != nil && v.first == f
	if isFirst {
		v.held.Store(true)
	} else {
		f.request.Finish(kv.Done, 0)
	}
	switch {
	case v == nil:
	case v.unanswered.Add(-1) == 0:
		if timer := v.timer.Load(); timer != nil {
			timer.Stop()
		}
		v.release()
	case isFirst:
		v.timer.Store(time.AfterFunc(longestHold, v.release))
	}
}

func (v *replyBatch) release() {
	if v.held.Swap(false) {
		v.first.request.Finish(kv.Done, 0)
	}
}
