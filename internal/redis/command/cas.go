package command

import (
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

var (
	errVersion      = wire.Errorf(wire.Err, "a version is a positive integer, or 0 for an absent key")
	errCasSetSyntax = wire.Errorf(wire.Err, "syntax error: write CAS.SET key version value [key version value ...] [PX milliseconds]")
)

func casSet(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	triples, life, amount := args[1:], forever, []byte(nil)
	if n := len(triples) - 2; n%3 == 0 && wire.Is(triples[n], "px") {
		triples, life, amount = triples[:n], inMilliseconds, triples[n+1]
	}
	if len(triples)%3 != 0 {
		return errCasSetSyntax
	}
	expiry, err := life.expiry(tx, args[0], amount)
	if err != nil {
		return err
	}
	switch match, err := versionsMatch(tx, triples, 3); {
	case err != nil:
		return err
	case !match:
		out.Null()
		return nil
	}
	for i := 0; i < len(triples); i += 3 {
		tx.On(kv.Conditional).Set(triples[i], triples[i+2], expiry)
		tx.Guard(triples[i])
	}
	out.Int(int64(tx.Version()))
	return nil
}

func casDel(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	if len(args)%2 == 0 {
		return ErrArity(args[0])
	}
	match, err := versionsMatch(tx, args[1:], 2)
	if err != nil {
		return err
	}
	for i := 1; match && i < len(args); i += 2 {
		tx.On(kv.Conditional).Delete(args[i])
	}
	out.Flag(match)
	return nil
}

// versionsMatch checks groups of arguments that each start with a key and its version. It
// reads no key after the first mismatch, so that a refusal waits for as little as possible.
func versionsMatch(tx *kv.Txn, groups Args, size int) (bool, *wire.Error) {
	match := true
	for i := 0; i < len(groups); i += size {
		version, ok := wire.ParseInt(groups[i+1])
		if !ok || version < 0 {
			return false, errVersion
		}
		if match {
			e, _ := tx.Get(groups[i])
			match = e.Version == table.Seq(version)
		}
	}
	return match, nil
}
