package resp

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/brightgate/tutti/internal/consumer"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file gives a gateway's callers feeds in the form of Redis's streams with consumer groups. Package consumer
// does the work. Like CAS.WAIT, each command holds up the later ones of its own connection.

var (
	errNotFeed     = wire.Errorf(wire.Err, "the only streams are %sNAME, which `tutti feed add NAME` makes", feed.KeyPrefix)
	errFeedName    = wire.Errorf(wire.Err, "the name of a group or a consumer has from 1 to %d bytes of UTF-8", feed.MaxName)
	errStreamID    = wire.Errorf(wire.Err, "Invalid stream ID specified as stream command argument")
	errStreamStart = wire.Errorf(wire.Err, "a group starts at 0, which is the oldest entries that are kept, or at $, which is after the newest")
	errOneStream   = wire.Errorf(wire.Err, "XREADGROUP takes one stream and one id after STREAMS; one feed may have several prefixes")
	errUndelivered = wire.Errorf(wire.Timeout, "memory is short, so any entries are pending and have not been sent; read them with the id 0, and a smaller COUNT")
)

// A groupCommand is the part of one that needs the cluster. It may wait, and so only returns how to write its reply.
type groupCommand func(context.Context, *consumer.Group) (reply func(*wire.Output), _ error)

// withGroup runs a command on the group that a stream's key and a name stand for. It checks the names of any consumers too.
func (g *forwarder) withGroup(key []byte, names command.Args, run groupCommand) *wire.Error {
	c := g.conn
	feedName, isFeed := bytes.CutPrefix(key, []byte(feed.KeyPrefix))
	if !isFeed || !feed.IsName(string(feedName)) {
		return errNotFeed
	}
	if slices.ContainsFunc(names, func(name []byte) bool { return len(name) == 0 || len(name) > feed.MaxName || !utf8.Valid(name) }) {
		return errFeedName
	}
	c.settle()
	ctx, stop := whileConnected(c.server.life, &c.budget, &c.sender)
	defer stop()
	var reply func(*wire.Output)
	c.budget.member.Stop()
	err := g.upstream.UseGroup(ctx, string(feedName), string(names[0]), func(group *consumer.Group) (err error) {
		reply, err = run(ctx, group)
		return err
	})
	c.budget.member.Start()
	c.breakBatch()
	c.replyFirst = true
	switch {
	case err != nil && err.Code != wire.Timeout && ctx.Err() != nil:
		return errWaitEnded
	case err != nil:
		return err
	}
	start := c.out.Mark()
	reply(c.out)
	if copied, shared := c.out.Since(start); !c.budget.cover(&c.replyLoan, copied+shared) {
		c.out.Rewind(start)
		return errUndelivered
	}
	return nil
}

// streamKey returns that of a command on a feed, for cluster clients. It is no key to the rest of the server.
func streamKey(name string, args command.Args) []byte {
	switch name {
	case "xgroup":
		return args[min(2, len(args)-1)]
	case "xreadgroup":
		return args[len(args)-2]
	}
	return args[1]
}

// xgroup serves XGROUP. MKSTREAM makes no feed, and a consumer is only a name on its pending entries.
func (g *forwarder) xgroup(args command.Args) *wire.Error {
	var word wire.Word
	switch sub := string(word.Lower(args[1])); {
	case (sub == "create" || sub == "setid") && len(args) == 5, sub == "create" && len(args) == 6 && wire.Is(args[5], "mkstream"):
		id, fromOldest := feed.ParseID(string(args[4]), 0)
		if id != (feed.ID{}) || !fromOldest && string(args[4]) != "$" {
			return errStreamStart
		}
		return g.withGroup(args[2], args[3:4], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
			if sub == "create" {
				return (*wire.Output).OK, group.Create(ctx, fromOldest)
			}
			return (*wire.Output).OK, group.Move(ctx, fromOldest)
		})
	case sub == "destroy" && len(args) == 4:
		return g.withGroup(args[2], args[3:], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
			existed, err := group.Destroy(ctx)
			return func(out *wire.Output) { out.Flag(existed) }, err
		})
	case (sub == "createconsumer" || sub == "delconsumer") && len(args) == 5:
		return g.withGroup(args[2], args[3:], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
			pending, _, err := group.Pending(ctx, feed.Selection{To: feed.LastID, Count: 1, Holder: string(args[4])})
			if sub == "delconsumer" && len(pending) > 0 {
				return nil, feed.HasPending
			}
			return func(out *wire.Output) { out.Flag(sub == "createconsumer" && len(pending) == 0) }, err
		})
	}
	return errSubcommand(args)
}

// groupRead is the arguments of XREADGROUP.
type groupRead struct {
	consumer.Request
	// names has the group's and the consumer's.
	names   command.Args
	key, id []byte
	noAck   bool
}

func parseGroupRead(args command.Args) (r groupRead, err *wire.Error) {
	r.Count = feed.MaxCount
	for args = args[1:]; err == nil && len(args) > 0 && !wire.Is(args[0], "streams"); args = args[1:] {
		switch {
		case wire.Is(args[0], "noack"):
			r.noAck = true
		case wire.Is(args[0], "group") && len(args) > 2:
			r.names, r.Consumer, args = args[1:3], string(args[2]), args[2:]
		case wire.Is(args[0], "count") && len(args) > 1:
			if r.Count, err = parseCount(args[1]); r.Count == 0 {
				r.Count = feed.MaxCount
			}
			args = args[1:]
		case wire.Is(args[0], "block") && len(args) > 1:
			if r.Block, err = parseMilliseconds(args[1]); r.Block == 0 {
				r.Block = longestWait
			}
			args = args[1:]
		default:
			err = command.ErrSyntax
		}
	}
	switch {
	case err != nil:
		return r, err
	case len(args) != 3:
		return r, errOneStream
	case r.names == nil:
		return r, errFeedName
	}
	r.key, r.id = args[1], args[2]
	return r, nil
}

// xreadgroup serves XREADGROUP GROUP group consumer [COUNT n] [BLOCK ms] [NOACK] STREAMS key id.
func (g *forwarder) xreadgroup(args command.Args) *wire.Error {
	c := g.conn
	r, err := parseGroupRead(args)
	if err != nil {
		return err
	}
	r.Wanted = func() bool { return !c.sender.HungUp() }
	own, wantsNew := feed.Selection{To: feed.LastID, Count: r.Count, Holder: r.Consumer}, string(r.id) == ">"
	if !wantsNew {
		if own.From, err = parseBound(append([]byte("("), r.id...), +1); err != nil {
			return err
		}
	}
	return g.withGroup(r.key, r.names, func(ctx context.Context, group *consumer.Group) (_ func(*wire.Output), err error) {
		var entries []*feed.Entry
		// With NOACK, entries are pending only if an earlier command has failed. Its consumer would never ask for those.
		if !wantsNew || r.noAck {
			entries, _, err = group.Claim(ctx, r.Consumer, own)
		}
		if wantsNew && err == nil && len(entries) == 0 {
			if entries, err = group.Read(ctx, r.Request); len(entries) == 0 {
				return (*wire.Output).NullArray, err
			}
		}
		if wantsNew && err == nil && r.noAck {
			_, err = group.Acknowledge(ctx, consumer.IDs(entries))
		}
		return func(out *wire.Output) {
			if c.resp3 {
				out.Map(1)
			} else {
				out.Array(1)
				out.Array(2)
			}
			out.Bulk(r.key)
			writeFeedEntries(out, entries, false)
		}, err
	})
}

// xpending serves XPENDING key group [[IDLE ms] start end count [consumer]].
func (g *forwarder) xpending(args command.Args) *wire.Error {
	if len(args) == 3 {
		return g.withGroup(args[1], args[2:], sumPending)
	}
	var s feed.Selection
	var errs [4]*wire.Error
	rest := args[3:]
	if len(rest) > 2 && wire.Is(rest[0], "idle") {
		s.MinIdle, errs[0] = parseMilliseconds(rest[1])
		rest = rest[2:]
	}
	if len(rest) != 3 && len(rest) != 4 {
		return command.ErrSyntax
	}
	s.From, errs[1] = parseBound(rest[0], +1)
	s.To, errs[2] = parseBound(rest[1], -1)
	s.Count, errs[3] = parseCount(rest[2])
	s.Holder = string(bytes.Join(rest[3:], nil))
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	return g.withGroup(args[1], args[2:3], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
		pending, now, err := group.Pending(ctx, s)
		return func(out *wire.Output) {
			out.Array(len(pending))
			for _, p := range pending {
				writeArray(out, p.ID.String(), p.Consumer, int(max(now-p.At, 0)/1000), int(p.Times))
			}
		}, err
	})
}

func sumPending(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
	holders, err := group.Holders(ctx)
	var all feed.Holder
	for _, h := range holders {
		all.Add(h.Count, h.First, h.Last)
	}
	return func(out *wire.Output) {
		if all.Count == 0 {
			writeArray(out, 0, out.Null, out.Null, out.NullArray)
			return
		}
		writeArray(out, all.Count, all.First.String(), all.Last.String(), func() { out.Array(len(holders)) })
		for _, h := range holders {
			writeArray(out, h.Consumer, strconv.Itoa(h.Count))
		}
	}, err
}

// xautoclaim serves XAUTOCLAIM key group consumer min-idle start [COUNT n] [JUSTID].
func (g *forwarder) xautoclaim(args command.Args) *wire.Error {
	const usualCount = 100
	s, justIDs := feed.Selection{To: feed.LastID, Count: usualCount}, false
	var errs [3]*wire.Error
	s.MinIdle, errs[0] = parseMilliseconds(args[4])
	s.From, errs[1] = parseBound(args[5], +1)
	for rest := args[6:]; len(rest) > 0; rest = rest[1:] {
		switch {
		case wire.Is(rest[0], "justid"):
			justIDs = true
		case wire.Is(rest[0], "count") && len(rest) > 1:
			s.Count, errs[2] = parseCount(rest[1])
			rest = rest[1:]
		default:
			return command.ErrSyntax
		}
	}
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	if s.Count == 0 {
		return wire.Errorf(wire.Err, "COUNT must be > 0")
	}
	return g.withGroup(args[1], args[2:4], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
		entries, rest, err := group.Claim(ctx, string(args[3]), s)
		// The last list is always empty, since an entry that has been trimmed is an error.
		return func(out *wire.Output) {
			writeArray(out, rest.String(), func() { writeFeedEntries(out, entries, justIDs) }, []string{})
		}, err
	})
}

// xclaim serves XCLAIM key group consumer min-idle id [id ...] [JUSTID].
func (g *forwarder) xclaim(args command.Args) *wire.Error {
	named, justIDs := args[5:], len(args) > 6 && wire.Is(args[len(args)-1], "justid")
	if justIDs {
		named = named[:len(named)-1]
	}
	ids, idErr := parseIDs(named[:min(len(named), feed.MaxCount)])
	minIdle, timeErr := parseMilliseconds(args[4])
	if err := cmp.Or(timeErr, idErr); err != nil {
		return err
	}
	return g.withGroup(args[1], args[2:4], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
		entries, _, err := group.Claim(ctx, string(args[3]), feed.Selection{To: feed.LastID, Count: len(ids), MinIdle: minIdle}, ids...)
		return func(out *wire.Output) { writeFeedEntries(out, entries, justIDs) }, err
	})
}

func parseIDs(args command.Args) ([]feed.ID, *wire.Error) {
	ids := make([]feed.ID, len(args))
	for i, arg := range args {
		var ok bool
		if ids[i], ok = feed.ParseID(string(arg), 0); !ok {
			return nil, errStreamID
		}
	}
	return ids, nil
}

func parseCount(arg []byte) (int, *wire.Error) {
	n, ok := wire.ParseInt(arg)
	if !ok {
		return 0, command.ErrInteger
	}
	return int(min(max(n, 0), feed.MaxCount)), nil
}

func parseMilliseconds(arg []byte) (time.Duration, *wire.Error) {
	ms, ok := wire.ParseInt(arg)
	if !ok || ms < 0 || ms > longestWait.Milliseconds() {
		return 0, errWaitTime
	}
	return time.Duration(ms) * time.Millisecond, nil
}

// parseBound reads the start of a range of ids if inwards is +1, and its end if that is -1.
func parseBound(arg []byte, inwards int) (feed.ID, *wire.Error) {
	switch string(arg) {
	case "-":
		return feed.ID{}, nil
	case "+":
		return feed.LastID, nil
	}
	var outermost uint64
	if inwards < 0 {
		outermost = math.MaxUint64
	}
	text, exclusive := bytes.CutPrefix(arg, []byte("("))
	id, ok := feed.ParseID(string(text), outermost)
	if exclusive {
		if id.Place += uint64(inwards); id.Place == outermost {
			id.Time += uint64(inwards)
			ok = ok && id.Time != outermost
		}
	}
	if !ok {
		return id, errStreamID
	}
	return id, nil
}

func writeFeedEntries(out *wire.Output, entries []*feed.Entry, justIDs bool) {
	var room [48]byte
	number := func(name string, n uint64) {
		out.Text(name)
		out.Bulk(strconv.AppendUint(room[:0], n, 10))
	}
	out.Array(len(entries))
	for _, e := range entries {
		if justIDs {
			out.Text(e.ID.String())
			continue
		}
		out.Array(2)
		out.Bulk(e.ID.AppendText(room[:0]))
		out.Array(14)
		out.Text("key")
		out.Bulk(e.Key)
		out.Text("value")
		out.Value(e.Value)
		number("version", e.Version)
		number("time", e.ID.Time)
		number("expires", e.Expires)
		out.Text("request")
		out.Bulk(e.Request)
		out.Text("cause")
		out.Text(e.Cause.String())
	}
}
