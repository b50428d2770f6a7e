// Package streams gives a gateway's callers feeds in the form of Redis's streams with consumer groups. Package consumer
// does the work. Like CAS.WAIT, each command holds up the later ones of its own connection.
package streams

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/consumer"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

var (
	errNotFeed     = wire.Errorf(wire.Err, "the only streams are %sNAME, which `tutti feed add NAME` makes", feed.KeyPrefix)
	errFeedName    = wire.Errorf(wire.Err, "the name of a group or a consumer has from 1 to %d bytes of UTF-8", feed.MaxName)
	errStreamID    = wire.Errorf(wire.Err, "Invalid stream ID specified as stream command argument")
	errStreamStart = wire.Errorf(wire.Err, "a group starts at 0, which is the oldest entries that are kept, or at $, which is after the newest")
	errOneStream   = wire.Errorf(wire.Err, "XREADGROUP takes one stream and one id after STREAMS; one feed may have several prefixes")
)

// A GroupCommand is the part of one that needs the cluster. It may wait, and so only returns how to write its reply.
type GroupCommand func(context.Context, *consumer.Group) (reply func(*wire.Output), _ error)

// Connection is a caller's, in a gateway.
type Connection interface {
	// Output is where the reply in hand goes.
	Output() *wire.Output
	// WithGroup runs a command on a group of a feed, and writes its reply.
	WithGroup(feed, name string, run GroupCommand) *wire.Error
	// BeforeSending does more with the group, once the reply is written and nothing but a hang-up can keep it from the caller.
	BeforeSending(func(context.Context))
	// Following returns the commands of the same name that have been parsed, and come straight after the one in hand.
	Following() []command.Args
	HungUp() bool
}

// Session serves one connection. Its exported methods each serve the command of that name.
type Session struct {
	Connection Connection
	// acknowledged has the replies of the XACKs that come next, and have been run already.
	acknowledged []int
}

// withGroup runs a command on the group that a stream's key and a name stand for. It checks the names of any consumers too.
func (s *Session) withGroup(key []byte, names command.Args, run GroupCommand) *wire.Error {
	feedName, isFeed := bytes.CutPrefix(key, []byte(feed.KeyPrefix))
	if !isFeed || !feed.IsName(string(feedName)) {
		return errNotFeed
	}
	if slices.ContainsFunc(names, func(name []byte) bool { return len(name) == 0 || len(name) > feed.MaxName || !utf8.Valid(name) }) {
		return errFeedName
	}
	return s.Connection.WithGroup(string(feedName), string(names[0]), run)
}

// Key returns that of a command on a feed, for cluster clients. It is no key to the rest of the server.
func Key(name string, args command.Args) []byte {
	switch name {
	case "xgroup":
		return args[min(2, len(args)-1)]
	case "xreadgroup":
		return args[len(args)-2]
	}
	return args[1]
}

// XGroup serves XGROUP. MKSTREAM makes no feed, and a consumer is only a name on its pending entries.
func (s *Session) XGroup(args command.Args) *wire.Error {
	var word wire.Word
	switch sub := string(word.Lower(args[1])); {
	case (sub == "create" || sub == "setid") && len(args) == 5, sub == "create" && len(args) == 6 && wire.Is(args[5], "mkstream"):
		id, fromOldest := feed.ParseID(string(args[4]), 0)
		if id != (feed.ID{}) || !fromOldest && string(args[4]) != "$" {
			return errStreamStart
		}
		return s.withGroup(args[2], args[3:4], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
			if sub == "create" {
				return (*wire.Output).OK, group.Create(ctx, fromOldest)
			}
			return (*wire.Output).OK, group.Move(ctx, fromOldest)
		})
	case sub == "destroy" && len(args) == 4:
		return s.withGroup(args[2], args[3:], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
			existed, err := group.Destroy(ctx)
			return func(out *wire.Output) { out.Flag(existed) }, err
		})
	case (sub == "createconsumer" || sub == "delconsumer") && len(args) == 5:
		return s.withGroup(args[2], args[3:], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
			pending, _, err := group.Pending(ctx, feed.Selection{To: feed.LastID, Count: 1, Holder: string(args[4])})
			if sub == "delconsumer" && len(pending) > 0 {
				return nil, feed.HasPending
			}
			return func(out *wire.Output) { out.Flag(sub == "createconsumer" && len(pending) == 0) }, err
		})
	}
	return command.ErrSubcommand(args)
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
			if r.Block, err = command.ParseWait(args[1]); r.Block == 0 {
				r.Block = command.LongestWait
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

// XReadGroup serves XREADGROUP GROUP group consumer [COUNT n] [BLOCK ms] [NOACK] STREAMS key id.
func (s *Session) XReadGroup(args command.Args) *wire.Error {
	r, err := parseGroupRead(args)
	if err != nil {
		return err
	}
	r.Wanted = func() bool { return !s.Connection.HungUp() }
	wantsNew := string(r.id) == ">"
	if wantsNew && r.noAck {
		// Its entries are pending for a moment, under a name that keeps them apart from those which the consumer is to acknowledge.
		r.Consumer = fmt.Sprintf("noack-%x", xxh3.HashString(r.Consumer))
	}
	own := consumer.Own(r.Consumer, r.Count)
	if !wantsNew {
		if own.From, err = parseBound(append([]byte("("), r.id...), +1); err != nil {
			return err
		}
	}
	var acknowledge func(context.Context)
	err = s.withGroup(r.key, r.names, func(ctx context.Context, group *consumer.Group) (_ func(*wire.Output), err error) {
		var entries []*feed.Entry
		// With NOACK, entries are pending only if an earlier command has failed. Its consumer would never ask for those.
		if !wantsNew || r.noAck {
			entries, _, err = group.Claim(ctx, own)
		}
		if wantsNew && err == nil && len(entries) == 0 {
			if entries, err = group.Read(ctx, r.Request); len(entries) == 0 {
				return (*wire.Output).NullArray, err
			}
		}
		if wantsNew && r.noAck {
			// The entries are sent even if this gets no answer, since it may apply all the same. If it does not, they come again.
			acknowledge = func(ctx context.Context) { _, _ = group.Acknowledge(ctx, consumer.IDs(entries)) }
		}
		return func(out *wire.Output) {
			if out.RESP3 {
				out.Map(1)
			} else {
				out.Array(1)
				out.Array(2)
			}
			out.Bulk(r.key)
			writeFeedEntries(out, entries, false)
		}, err
	})
	if err == nil && acknowledge != nil {
		s.Connection.BeforeSending(acknowledge)
	}
	return err
}

// XPending serves XPENDING key group [[IDLE ms] start end count [consumer]].
func (s *Session) XPending(args command.Args) *wire.Error {
	if len(args) == 3 {
		return s.withGroup(args[1], args[2:], sumPending)
	}
	var wanted feed.Selection
	var errs [4]*wire.Error
	rest := args[3:]
	if len(rest) > 2 && wire.Is(rest[0], "idle") {
		wanted.MinIdle, errs[0] = command.ParseWait(rest[1])
		rest = rest[2:]
	}
	if len(rest) != 3 && len(rest) != 4 {
		return command.ErrSyntax
	}
	wanted.From, errs[1] = parseBound(rest[0], +1)
	wanted.To, errs[2] = parseBound(rest[1], -1)
	wanted.Count, errs[3] = parseCount(rest[2])
	wanted.Holder = string(bytes.Join(rest[3:], nil))
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	return s.withGroup(args[1], args[2:3], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
		pending, now, err := group.Pending(ctx, wanted)
		return func(out *wire.Output) {
			out.Array(len(pending))
			for _, p := range pending {
				wire.WriteArray(out, p.ID.String(), p.Consumer, int(max(now-p.At, 0)/1000), int(p.Times))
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
			wire.WriteArray(out, 0, out.Null, out.Null, out.NullArray)
			return
		}
		wire.WriteArray(out, all.Count, all.First.String(), all.Last.String(), func() { out.Array(len(holders)) })
		for _, h := range holders {
			wire.WriteArray(out, h.Consumer, strconv.Itoa(h.Count))
		}
	}, err
}

// XAutoClaim serves XAUTOCLAIM key group consumer min-idle start [COUNT n] [JUSTID].
func (s *Session) XAutoClaim(args command.Args) *wire.Error {
	const usualCount = 100
	wanted, justIDs := feed.Selection{To: feed.LastID, Count: usualCount}, false
	var errs [3]*wire.Error
	wanted.MinIdle, errs[0] = command.ParseWait(args[4])
	wanted.From, errs[1] = parseBound(args[5], +1)
	for rest := args[6:]; len(rest) > 0; rest = rest[1:] {
		switch {
		case wire.Is(rest[0], "justid"):
			justIDs = true
		case wire.Is(rest[0], "count") && len(rest) > 1:
			wanted.Count, errs[2] = parseCount(rest[1])
			rest = rest[1:]
		default:
			return command.ErrSyntax
		}
	}
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	if wanted.Count == 0 {
		return wire.Errorf(wire.Err, "COUNT must be > 0")
	}
	return s.withGroup(args[1], args[2:4], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
		entries, rest, err := group.Claim(ctx, consumer.Claim{Consumer: string(args[3]), Selection: wanted, Uncounted: justIDs})
		// The last list is always empty, since an entry that has been trimmed is an error.
		return func(out *wire.Output) {
			wire.WriteArray(out, rest.String(), func() { writeFeedEntries(out, entries, justIDs) }, []string{})
		}, err
	})
}

// XClaim serves XCLAIM key group consumer min-idle id [id ...] [JUSTID].
func (s *Session) XClaim(args command.Args) *wire.Error {
	named, justIDs := args[5:], len(args) > 6 && wire.Is(args[len(args)-1], "justid")
	if justIDs {
		named = named[:len(named)-1]
	}
	ids, idErr := parseIDs(named[:min(len(named), feed.MaxCount)])
	minIdle, timeErr := command.ParseWait(args[4])
	if err := cmp.Or(timeErr, idErr); err != nil {
		return err
	}
	return s.withGroup(args[1], args[2:4], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
		wanted := feed.Selection{To: feed.LastID, Count: len(ids), MinIdle: minIdle}
		entries, _, err := group.Claim(ctx, consumer.Claim{Consumer: string(args[3]), Selection: wanted, Only: ids, Uncounted: justIDs})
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
