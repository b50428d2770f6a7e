package command

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// maxSavedReply has room for any one value.
const maxSavedReply = table.MaxValueBytes + 1<<10

var errLongSavedReply = wire.Errorf(wire.Err, "a saved reply may hold at most %d bytes, so nothing was done", maxSavedReply)

// nameable has the commands that ONCE can run. It is filled by init because All refers to it.
var nameable = map[string]*Spec{}

func init() {
	for _, spec := range slices.Concat(All, Scripts) {
		if spec.Keys.First > 0 && !spec.NamesItself() && !spec.IsInternal() {
			nameable[spec.Name] = spec
		}
	}
}

// IsInternal reports whether the command is for Tutti's own processes.
func (s *Spec) IsInternal() bool { return strings.HasPrefix(s.Name, "tutti.") }

// NamesItself reports whether the command is ONCE, CAS.DO or CAS.CANCEL.
func (s *Spec) NamesItself() bool {
	return s.Keys.more == inCommand || s.Keys.more == inRequest || s == Cancel
}

func parseOnce(args Args) (basket.Name, Call, *wire.Error) {
	name, rest, err := basket.ParseName(args)
	if err != nil {
		return name, Call{}, errorOf(err)
	}
	var word wire.Word
	switch inner := (Call{nameable[string(word.Lower(rest[0]))], rest}); {
	case inner.Spec == nil:
		return name, inner, wire.Errorf(wire.Err, "ONCE runs a script or a command on keys, other than ONCE, CAS.DO and CAS.CANCEL, and cannot run '%.64s'", rest[0])
	case !inner.Spec.Accepts(len(rest)):
		return name, inner, ErrArity(inner.Spec.Name)
	case inner.Spec.IsScript():
		return name, inner, inner.CheckScript()
	case inner.Spec.Keys.last(rest) == 0:
		return name, inner, errKeyCount
	default:
		return name, inner, nil
	}
}

// Inner returns the call inside a well-formed ONCE, which shares its arguments, and otherwise the call itself.
func (c *Call) Inner() Call {
	if c.Spec.Keys.more == inCommand {
		if _, inner, err := parseOnce(c.Args); err == nil {
			return inner
		}
	}
	return *c
}

// HasScript reports whether the call is a script, or an ONCE of one.
func (c *Call) HasScript() bool {
	return c.Spec.IsScript() || c.Spec.Keys.more == inCommand && c.Inner().Spec.IsScript()
}

// Keep returns for how long the call's reply is saved, which is zero unless it names itself.
func (c *Call) Keep() time.Duration {
	if !c.Spec.NamesItself() {
		return 0
	}
	name, _, _ := basket.ParseName(c.Args)
	if c.Spec == Cancel {
		name, _ = basket.ParseCancel(c.Args)
	}
	return name.Keep
}

func once(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	return Once(tx, args, out, func(inner *Call, out *wire.Output) *wire.Error { return inner.Exec(tx, out) })
}

// Once serves an ONCE, given a way to run its call, which behaves as Body.Exec does. An error that is saved is written as a reply.
func Once(tx *kv.Txn, args Args, out *wire.Output, run func(*Call, *wire.Output) *wire.Error) *wire.Error {
	name, inner, err := parseOnce(args)
	if err != nil {
		return err
	}
	replies, fingerprint := kv.Replies{Txn: tx}, inner.fingerprint()
	saved, found := replies.Find(name.Key, fingerprint)
	if refusal := tx.TakeRefusal(); refusal != nil {
		return errorOf(refusal)
	}
	// A repeat costs no more than the first run, so it is never refused where that was not.
	if found && !tx.SpendOnRecord(len(saved)) {
		return ErrWork
	}
	if !found {
		before := tx.Save()
		if saved, err = replyToSave(tx, &inner, run); err == nil {
			replies.Keep(name.Key, fingerprint, saved, name.Keep)
			err = errorOf(tx.TakeRefusal())
		}
		if err != nil {
			tx.RollBack(before)
			return err
		}
	}
	out.Replay(saved)
	return nil
}

// replyToSave runs a call. It returns an error only if that is no answer to the request, and it may run when sent again.
func replyToSave(tx *kv.Txn, call *Call, run func(*Call, *wire.Output) *wire.Error) ([]byte, *wire.Error) {
	// The request may come again in the other protocol, and only RESP3 can be turned into both.
	reply := wire.Output{RESP3: true}
	switch err := run(call, &reply); {
	case err == nil:
	case err != ErrWork && (err.Code == wire.Err || err.Code == wire.Guarded || err.Code == wire.Custom) && !call.isMalformed():
		reply.Error(err)
	default:
		return nil, err
	}
	if reply.Len() > maxSavedReply {
		return nil, errLongSavedReply
	}
	if !tx.SpendOnRecord(reply.Len()) {
		return nil, ErrWork
	}
	return reply.Bytes(), nil
}

// isMalformed reports whether a command fails before it has looked at any key.
func (c *Call) isMalformed() bool {
	if c.Spec.IsScript() {
		return false
	}
	var empty kv.Txn
	var draft kv.Draft
	empty.Begin(kv.Basis{Keys: new(table.Table), Settled: true, Next: 1})
	draft.Start(func(op kv.Op) { op.Run(&empty) })
	draft.LimitWork(0) // Nobody pays for this run.
	err := c.Exec(&draft.Txn, new(wire.Output))
	keys, _ := draft.Size()
	return err != nil && err != ErrWork && keys == 0
}

// fingerprint is the same for EVAL and EVALSHA of one script, since libraries and gateways turn one into the other.
func (c *Call) fingerprint() table.Fingerprint {
	var room [512]byte
	b, rest := codec.AppendBytes(room[:0], c.Spec.Name), c.Args[1:]
	if c.Spec.BySHA() {
		b, rest = codec.AppendBytes(room[:0], bytes.ToLower(rest[0])), rest[1:]
	} else if c.Spec.IsScript() {
		sum := sha1.Sum(rest[0])
		b, rest = codec.AppendBytes(room[:0], hex.EncodeToString(sum[:])), rest[1:]
	}
	for _, arg := range rest {
		sum := xxh3.Hash128(arg).Bytes()
		b = append(b, sum[:]...)
	}
	fingerprint := xxh3.Hash128(b).Bytes()
	fingerprint[0] = participant.Domain + 1
	return fingerprint
}
