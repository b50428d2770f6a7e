package stock

import (
	"context"
	"strconv"
	"strings"

	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

// Rueidis is the one stock client through which both Valkey and Tutti are measured.
func Rueidis(o rueidis.ClientOption, connections int, run func(context.Context, rueidis.Client, *onsale.Op) (onsale.Outcome, error)) func(context.Context) (onsale.Store, error) {
	return func(context.Context) (onsale.Store, error) {
		o := o
		o.DisableCache = true
		if connections > 0 {
			o.DisableAutoPipelining, o.BlockingPoolSize = true, connections
			o.ReadBufferEachConn, o.WriteBufferEachConn = 4<<10, 4<<10
		}
		c, err := rueidis.NewClient(o)
		if err != nil {
			return nil, err
		}
		return Blocking(c.Close, func(ctx context.Context, op *onsale.Op) (onsale.Outcome, error) {
			return run(ctx, c, op)
		}), nil
	}
}

// Written interprets the reply to a write: null or zero for a refusal, or else the version.
func Written(op *onsale.Op, reply rueidis.RedisResult) (onsale.Outcome, error) {
	version, err := reply.ToInt64()
	refusal, isRefusal := rueidis.IsRedisErr(err)
	switch {
	case rueidis.IsRedisNil(err) || err == nil && version == 0:
		return onsale.Refused, nil
	case err == nil:
		op.Version = uint64(version)
		return onsale.Done, nil
	case isRefusal && strings.HasPrefix(refusal.Error(), "TIMEOUT"):
		return onsale.Unknown, err
	case isRefusal:
		return onsale.NotApplied, err
	}
	return onsale.Unsettled, err
}

// CAS runs an operation with Tutti's CAS commands.
func CAS(ctx context.Context, c rueidis.Client, op *onsale.Op) (onsale.Outcome, error) {
	if len(op.Command) > 0 {
		return anyCommand(ctx, c, op)
	}
	if op.Kind == onsale.Read {
		pairs, err := c.Do(ctx, c.B().Arbitrary("CAS.GET").Keys(op.Keys...).ReadOnly()).ToArray()
		for i := 0; i < len(pairs) && err == nil; i++ {
			var pair []rueidis.RedisMessage
			if pair, err = pairs[i].ToArray(); len(pair) == 2 {
				value, _ := pair[0].AsBytes() // nil for a free seat
				version, _ := pair[1].ToInt64()
				op.Found = append(op.Found, client.Item{Value: value, Version: client.Version(version)})
			}
		}
		return onsale.Done, err
	}
	name, each := "CAS.SET", []string{strconv.FormatUint(op.Expect, 10), string(op.Value)}
	if op.Kind == onsale.Release {
		name, each = "CAS.DEL", each[:1]
	}
	command := c.B().Arbitrary(name)
	for _, key := range op.Keys {
		command = command.Keys(key).Args(each...)
	}
	if op.TTL > 0 {
		command = command.Args("PX", strconv.FormatInt(op.TTL.Milliseconds(), 10))
	}
	return Written(op, c.Do(ctx, command.Build()))
}

// anyCommand runs an operation that has a Command.
func anyCommand(ctx context.Context, c rueidis.Client, op *onsale.Op) (onsale.Outcome, error) {
	reply := c.Do(ctx, c.B().Arbitrary(op.Command[0]).Keys(op.Command[1]).Args(op.Command[2:]...).Build())
	var err error
	if op.Reply, err = reply.ToAny(); err == nil || rueidis.IsRedisNil(err) {
		return onsale.Done, nil
	}
	return Written(op, reply)
}
