package resp

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file is a node's end of the Go client's watches and waits. TUTTI.STREAM turns a connection
// into a stream. From then on the node sends bulk strings of frames (frame.Frame) whenever it has
// news, and takes only the commands below, which have no replies.

// Watchable is a Backend that can tell of changes.
type Watchable interface {
	Hub() *watch.Hub
	// Watch starts or refuses a query.
	Watch(q *watch.Query)
}

const (
	// snapshotWindow is how many snapshots a stream may have taken and not sent. Each keeps an old
	// state of its ensemble in memory, so there are fewer if together they could keep over snapshotBytes,
	// and at first, while their size is not known.
	snapshotWindow, firstSnapshots, fewestSnapshots = 64, 8, 2
	snapshotBytes                                   = 32 << 20
	// pushGap is the least time between two packets of changes. It lets a busy stream's writes share them.
	pushGap = 25 * time.Millisecond
	// perPacket is about what it takes to send to a subscriber. That cannot be measured, since it may wait.
	perPacket = 20 * time.Microsecond
)

var (
	errNoWatches = wire.Errorf(wire.Err, "this server cannot watch keys")
	errNoStream  = wire.Errorf(wire.Err, "send TUTTI.STREAM first")
	errStreaming = wire.Errorf(wire.Err, "after TUTTI.STREAM, a connection takes only the commands of streams")
	errPrefix    = wire.Errorf(wire.Err, "a prefix may hold at most %d bytes", table.MaxKeyBytes)
	errGone      = errors.New("the client has gone")
)

// stream is the state of a connection after TUTTI.STREAM.
type stream struct {
	outlet
	// pay is the connection's, so only its goroutine may call it.
	pay func(*fair.Queue, time.Duration) *wire.Error
	now func() mono.Time

	// pass is the connection's, which no command of a stream can change.
	pass kv.Pass
	meta func() *meta.State

	backend    Watchable
	subscriber *watch.Subscriber
	prefix     string
	ensembles  int
	work       chan struct{}
	stop       context.CancelFunc
	pushing    sync.WaitGroup

	mu sync.Mutex
	// wanted is the ensembles whose watches have been asked for, and have not been started.
	wanted []quorum.EnsembleID
}

// openStream serves TUTTI.STREAM prefix.
func (l *local) openStream(args command.Args) *wire.Error {
	c := l.conn
	backend, ok := c.server.Backend.(Watchable)
	if !ok {
		return errNoWatches
	}
	if len(args[1]) > table.MaxKeyBytes {
		return errPrefix
	}
	_, ensembles, err := c.server.namedEnsemble(0)
	if err != nil {
		return err
	}
	c.out.OK()
	c.settle()
	s := &stream{
		outlet: c.outlet(), pay: c.pay, now: c.server.Backend.Now, pass: l.tx.Pass, meta: c.server.Backend.Meta,
		backend: backend, prefix: string(args[1]), ensembles: ensembles, work: make(chan struct{}, 1),
	}
	s.subscriber = backend.Hub().NewSubscriber(func() { wait.Wake(s.work) }, c.budget.Borrower())
	s.subscriber.OnCutOff(func() { go c.cutOff() })
	ctx, cancel := context.WithCancel(context.Background())
	s.stop = cancel
	s.pushing.Go(func() { s.push(ctx) })
	c.stream = s
	return nil
}

func (s *stream) close() {
	s.stop()
	s.subscriber.Close()
	s.pushing.Wait()
}

// push starts the stream's watches and sends its frames, until ctx ends or the client is cut off.
func (s *stream) push(ctx context.Context) {
	var buffer []byte
	// unanswered counts the watches that have been started, and whose snapshots have not been sent.
	unanswered := 0
	m := budget.Meter{Budget: s.budget}
	pay := s.budget.PayUntil(ctx)
	write := func(chunk []byte) error {
		out := newOutput()
		out.Value(chunk)
		m.Suspend()
		m.Credit -= perPacket
		sent := s.replies.publish(out)
		s.replies.settle() // The chunk has not been copied.
		if !sent || m.NextSlice(pay) != nil {
			return errGone
		}
		return nil
	}
	for {
		select {
		case <-s.work:
		case <-ctx.Done():
			return
		}
		if m.NextSlice(pay) != nil {
			return
		}
		answered, err := s.subscriber.Drain(&buffer, write)
		if err == nil {
			unanswered -= answered
			unanswered += s.startWatches(max(s.window()-unanswered, 0))
		}
		m.Settle()
		if err != nil {
			if ctx.Err() == nil {
				s.cutOff()
			}
			return
		}
		if unanswered == 0 {
			wait.For(ctx, pushGap)
		}
	}
}

func (s *stream) window() int {
	largest := s.subscriber.LargestSnapshot()
	if largest == 0 {
		return firstSnapshots
	}
	return min(max(snapshotBytes/largest, fewestSnapshots), snapshotWindow)
}

// startWatches starts up to so many of the wanted watches, and returns how many.
func (s *stream) startWatches(most int) int {
	s.mu.Lock()
	ensembles := slices.Clone(s.wanted[:min(most, len(s.wanted))])
	s.wanted = s.wanted[len(ensembles):]
	s.mu.Unlock()
	for _, id := range ensembles {
		s.start(s.subscriber.Watch(id, s.prefix))
	}
	return len(ensembles)
}

// watchEnsembles serves TUTTI.WATCH ensemble [ensemble ...].
func (s *stream) watchEnsembles(args command.Args) *wire.Error {
	defer wait.Wake(s.work)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, arg := range args[1:] {
		id, ok := wire.ParseInt(arg)
		if !ok || id < 0 || id >= int64(s.ensembles) {
			return wire.Errorf(wire.Err, "there is no such ensemble")
		}
		if err := checkPass(s.pass, s.meta(), quorum.EnsembleID(id)); err != nil {
			return err
		}
		if len(s.wanted) >= 2*s.ensembles {
			return wire.Errorf(wire.TryAgain, "too many watches are waiting to start")
		}
		s.wanted = append(s.wanted, quorum.EnsembleID(id))
	}
	return nil
}

// await serves TUTTI.AWAIT number key version [key version ...].
func (s *stream) await(args command.Args) *wire.Error {
	number, ok := wire.ParseInt(args[1])
	if !ok {
		return command.ErrInteger
	}
	seen, err := parseSeen(args)
	if err != nil {
		return err
	}
	if err := s.pay(s.budget.Store, budget.PriceOfArgs(len(args))); err != nil {
		return err
	}
	id := quorum.EnsembleID(slot.Ensemble(slot.Of(args[2]), s.ensembles))
	s.start(s.subscriber.Wait(id, uint64(number), seen))
	return nil
}

func (s *stream) start(q *watch.Query) {
	q.Pass = s.pass
	s.backend.Watch(q)
}

// cancelWait serves TUTTI.CANCEL number.
func (s *stream) cancelWait(args command.Args) *wire.Error {
	number, ok := wire.ParseInt(args[1])
	if !ok {
		return command.ErrInteger
	}
	s.subscriber.CancelWait(uint64(number))
	return nil
}

// setToken serves TUTTI.TOKEN number.
func (s *stream) setToken(args command.Args) *wire.Error {
	token, ok := wire.ParseInt(args[1])
	if !ok {
		return command.ErrInteger
	}
	s.subscriber.SetToken(uint64(token), s.now())
	return nil
}

// askPositions serves TUTTI.POSITIONS.
func (s *stream) askPositions(command.Args) *wire.Error {
	s.subscriber.AskPositions()
	return nil
}
