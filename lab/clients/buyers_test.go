package clients

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

// buyerLibrary takes the steps of a purchase as its own documents show them. A step is one of these:
//
//	open -          makes a new client at its defaults
//	open name NAME  makes one with its option for the name of its connections
//	open careful -  makes one with the settings that docs/clients.md gives for sending each write once
//	open hasty MS   also leaves valkey-glide its own timeout, which is otherwise raised, and lowers phpredis's from a minute to MS
//	count - KEY     adds 4242 to the key
//	tally - KEY     does so in a transaction, which then reads the key
//	mget - KEYS     reads keys, given with commas between
//	del - KEYS      deletes them
//	scan - -        takes the first step of a scan
//	eval - SCRIPT   runs a script on the key "f"
//	fill - KEY      sets the key to 0, 1 and so on up to 99, each padded to 1,000 digits, in one pipeline
//	series - KEY    appends "0," to "39," to the key without waiting for each, and replies with a 1 for each that was acknowledged, or else a 0
//	send - WORDS    sends any command, given with commas between its words
//	size - -        counts all keys
//	watch FAN KEY   begins the fan's transaction with WATCH
//	buy FAN KEY     sets the key to the fan's name, and replies whether that applied
//	browse - KEY    reads outside any transaction, as another caller of that client would
type buyerLibrary struct {
	name string
	// start returns the way to take steps with a client of a kind, which is "plain" or "cluster". A cluster client may
	// be given several addresses, with commas between.
	start func(t testing.TB, addr, kind string) sender
}

// refusedMap reports whether gateways refuse this client as it connects.
func (l buyerLibrary) refusedMap(kind string) bool {
	return kind == "cluster" && l.name != "go-redis"
}

var kinds = []string{"plain", "cluster"}

var buyerLibraries = []buyerLibrary{{"go-redis", startGoRedisBuyer}, {"rueidis", startRueidisBuyer}}

const fillWrites, seriesWrites = 100, 40

func filler(i int) string { return fmt.Sprintf("%01000d", i) }

func nameIn(words []string) string {
	if words[1] == "name" {
		return words[2]
	}
	return ""
}

func startGoRedisBuyer(t testing.TB, addr, kind string) sender {
	var c redis.UniversalClient
	transactions := map[string]*redis.Tx{}
	return func(ctx context.Context, words ...string) (any, error) {
		if words[0] == "open" {
			never := map[string]int{"careful": -1}[words[1]]
			c = redis.NewUniversalClient(&redis.UniversalOptions{Addrs: strings.Split(addr, ","), ClientName: nameIn(words), IsClusterMode: kind == "cluster",
				MaxRetries: never, MaxRedirects: never})
			opened := c
			t.Cleanup(func() { opened.Close() })
			return nil, nil
		}
		fan, key := words[1], words[2]
		switch tx := transactions[fan]; words[0] {
		case "watch":
			// The transaction lasts for as long as the function runs.
			began, c := make(chan error, 2), c
			go func() {
				began <- c.Watch(ctx, func(tx *redis.Tx) error {
					transactions[fan] = tx
					began <- nil
					<-t.Context().Done()
					return nil
				}, key)
			}()
			return nil, <-began
		case "count":
			return c.IncrBy(ctx, key, 4242).Result()
		case "tally":
			p := c.TxPipeline()
			p.IncrBy(ctx, key, 4242)
			count := p.Get(ctx, key)
			_, err := p.Exec(ctx)
			return count.Val(), err
		case "mget":
			return c.MGet(ctx, strings.Split(key, ",")...).Result()
		case "del":
			return c.Del(ctx, strings.Split(key, ",")...).Result()
		case "scan":
			keys, _, err := c.Scan(ctx, 0, "", 0).Result()
			return keys, err
		case "eval":
			return c.Eval(ctx, key, []string{"f"}).Result()
		case "fill":
			p := c.Pipeline()
			for i := range fillWrites {
				p.Set(ctx, key, filler(i), 0)
			}
			_, err := p.Exec(ctx)
			return nil, err
		case "series":
			p := c.Pipeline()
			for i := range seriesWrites {
				p.Append(ctx, key, fmt.Sprint(i, ","))
			}
			replies, _ := p.Exec(ctx)
			return acknowledged(replies, redis.Cmder.Err), nil
		case "send":
			return goRedisSender(c)(ctx, strings.Split(key, ",")...)
		case "size":
			return c.DBSize(ctx).Result()
		case "buy":
			if tx == nil {
				return false, nil // Watch has not called the function.
			}
			_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Set(ctx, key, fan, 0).Err() })
			return err == nil, err
		}
		return valueOrNil(c.Get(ctx, key).Result())
	}
}

func acknowledged[Reply any](replies []Reply, failure func(Reply) error) (marks string) {
	for _, reply := range replies {
		marks += map[bool]string{true: "1", false: "0"}[failure(reply) == nil]
	}
	return marks
}

func valueOrNil(value string, err error) (any, error) {
	if errors.Is(err, redis.Nil) || rueidis.IsRedisNil(err) {
		return nil, nil
	}
	return value, err
}

func startRueidisBuyer(t testing.TB, addr, kind string) sender {
	var c rueidis.Client
	dedicated := map[string]rueidis.DedicatedClient{}
	return func(ctx context.Context, words ...string) (any, error) {
		if words[0] == "open" {
			var err error
			addrs := strings.Split(addr, ",")
			if kind == "cluster" {
				addrs = append(addrs, addrs[0]) // Only with several does it insist on a cluster.
			}
			c, err = rueidis.NewClient(rueidis.ClientOption{InitAddress: addrs, ClientName: nameIn(words)})
			if err == nil {
				t.Cleanup(c.Close)
			}
			return nil, err
		}
		fan, key := words[1], words[2]
		switch own := dedicated[fan]; words[0] {
		case "watch":
			own, release := c.Dedicate()
			t.Cleanup(release)
			dedicated[fan] = own
			return nil, own.Do(ctx, c.B().Watch().Key(key).Build()).Error()
		case "count":
			return c.Do(ctx, c.B().Incrby().Key(key).Increment(4242).Build()).ToInt64()
		case "tally":
			// A context without a deadline makes it pipeline, as it does for a crowd of callers.
			replies, err := c.DoMulti(t.Context(), c.B().Multi().Build(), c.B().Incrby().Key(key).Increment(4242).Build(), c.B().Get().Key(key).Build(), c.B().Exec().Build())[3].ToArray()
			if err != nil {
				return nil, err
			}
			return replies[1].ToString()
		case "mget":
			return c.Do(ctx, c.B().Mget().Key(strings.Split(key, ",")...).Build()).ToAny()
		case "del":
			keys := strings.Split(key, ",")
			return nil, rueidis.MDel(c, ctx, keys)[keys[0]]
		case "scan":
			return c.Do(ctx, c.B().Scan().Cursor(0).Build()).ToAny()
		case "eval":
			return c.Do(ctx, c.B().Eval().Script(key).Numkeys(1).Key("f").Build()).ToAny()
		case "fill":
			var all rueidis.Commands
			for i := range fillWrites {
				all = append(all, c.B().Set().Key(key).Value(filler(i)).Build())
			}
			return nil, c.DoMulti(ctx, all...)[0].Error()
		case "series":
			var all rueidis.Commands
			for i := range seriesWrites {
				all = append(all, c.B().Append().Key(key).Value(fmt.Sprint(i, ",")).Build())
			}
			return acknowledged(c.DoMulti(ctx, all...), rueidis.RedisResult.Error), nil
		case "send":
			return rueidisSender(c)(ctx, strings.Split(key, ",")...)
		case "size":
			return c.Do(ctx, c.B().Dbsize().Build()).ToInt64()
		case "buy":
			err := own.DoMulti(ctx, c.B().Multi().Build(), c.B().Set().Key(key).Value(fan).Build(), c.B().Exec().Build())[2].Error()
			return err == nil, err
		}
		return valueOrNil(c.Do(ctx, c.B().Get().Key(key).Build()).ToString())
	}
}
