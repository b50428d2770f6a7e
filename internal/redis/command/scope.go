package command

import (
	"fmt"
	"strings"

	"github.com/brightgate/tutti/internal/redis/wire"
)

// otherTypes maps the commands of Redis's other types of value to the name of the type.
var otherTypes = func() map[string]string {
	types := make(map[string]string)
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
		"streams": `xack xackdel xadd xautoclaim xclaim xdel xdelex xgroup xinfo xlen xpending xrange xread xreadgroup
			xrevrange xsetid xtrim`,
	} {
		for name := range strings.FieldsSeq(names) {
			types[name] = kind
		}
	}
	return types
}()

// WhyUnknown explains why Tutti lacks a command of Redis's, if that is because of its type of value.
func WhyUnknown(name []byte) (reason string, ok bool) {
	const longestName = 32
	kind, ok := otherTypes[strings.ToLower(string(name[:min(len(name), longestName)]))]
	return "every value in Tutti is a string, and " + kind + " are out of scope", ok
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
