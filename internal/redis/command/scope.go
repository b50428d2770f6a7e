package command

import (
	"fmt"
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/redis/wire"
)

// lacking has, for commands of Redis that Tutti lacks, the reason or what to do instead.
var lacking = func() map[string]string {
	reasons := make(map[string]string)
	explain := func(names, reason string) {
		for name := range strings.FieldsSeq(names) {
			reasons[name] = reason
		}
	}
	explain("keys randomkey", "use SCAN with MATCH, which is quick if the pattern starts with a whole {tag}")
	explain("publish spublish psubscribe ssubscribe pubsub", "Tutti has no channels; write a key, and watch it with SUBSCRIBE or CAS.WAIT")
	explain("wait waitaof", "leave it out, since every write is on a majority's disks before its reply")
	explain("save bgsave bgrewriteaof lastsave dump restore migrate", "every write is saved already; to copy the data, use tutti backup")
	explain("xackdel xadd xdel xdelex xinfo xlen xrange xread xrevrange xsetid xtrim", "the only streams are feeds of changes; read one with XREADGROUP, and see its length with tutti feed list")
	explain("function fcall fcall_ro", "use EVAL or EVALSHA")
	for kind, names := range map[string]string{
		"hashes": `hdel hexists hexpire hexpireat hexpiretime hget hgetall hgetdel hgetex hincrby hincrbyfloat hkeys hlen
			hmget hmset hpersist hpexpire hpexpireat hpexpiretime hpttl hrandfield hscan hset hsetex hsetnx hstrlen httl hvals`,
		"lists": `blmove blmpop blpop brpop brpoplpush lindex linsert llen lmove lmpop lpop lpos lpush lpushx lrange lrem lset
			ltrim rpop rpoplpush rpush rpushx`,
		"sets": `sadd scard sdiff sdiffstore sinter sintercard sinterstore sismember smembers smismember smove spop
			srandmember srem sscan sunion sunionstore`,
		"sorted sets": `bzmpop bzpopmax bzpopmin zadd zcard zcount zdiff zdiffstore zincrby zinter zintercard zinterstore
			zlexcount zmpop zmscore zpopmax zpopmin zrandmember zrange zrangebylex zrangebyscore zrangestore zrank zrem
			zremrangebylex zremrangebyrank zremrangebyscore zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore
			zunion zunionstore geoadd geodist geohash geopos georadius georadiusbymember geosearch geosearchstore`,
	} {
		explain(names, "every value in Tutti is a string, and "+kind+" are out of scope")
	}
	return reasons
}()

// WhyUnknown explains why Tutti lacks a command of Redis's, if it is one that people often try.
func WhyUnknown(name []byte) (reason string, ok bool) {
	const longestName = 32
	reason, ok = lacking[strings.ToLower(string(name[:min(len(name), longestName)]))]
	return reason, ok
}

// ErrUnknown is the reply to a command that Tutti does not have.
func ErrUnknown(args Args) *wire.Error {
	if reason, ok := WhyUnknown(args[0]); ok {
		return wire.Errorf(wire.Err, "unknown command '%s': %s", args[0], reason)
	}
	const quoted = 128
	var start []byte
	for _, arg := range args[1:] {
		if len(start) >= quoted {
			break
		}
		start = fmt.Appendf(start, "'%s' ", arg[:min(len(arg), quoted-len(start))])
	}
	return wire.Errorf(wire.Err, "unknown command '%s', with args beginning with: %s", args[0][:min(len(args[0]), quoted)], start)
}

// IsRedisError reports whether Redis refuses a command in the same words. An error that has come from a node is known only by its text.
func IsRedisError(err *wire.Error) bool {
	shared := []*wire.Error{ErrSyntax, ErrInteger, errFloat, errInfinite, errOverflow, errDecrement, errOffset, errNoKey, errSameKey, errDatabase,
		errBitOffset, errBitValue, errBitSought, errNotOfMany, errFieldType, errOverflowType, errFieldsOnlyRO}
	return strings.HasPrefix(err.Text, "wrong number of arguments") || strings.HasPrefix(err.Text, "invalid expire time") ||
		slices.ContainsFunc(shared, func(known *wire.Error) bool { return known.Text == err.Text })
}
