package workload

import (
	"crypto/sha1"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/brightgate/tutti/lab/history"
)

const scriptersAndEditors, firstScripter = 5, 90

func (l *Load) startScriptersAndEditors(run string) {
	l.edited.name = "edited" + run
	for i := range scriptersAndEditors {
		who := firstScripter + i
		a := &actor{Load: l, random: rand.New(rand.NewPCG(l.cfg.Seed, uint64(who)))}
		plain := func(c Command) *history.Op { return l.do(who, c) }
		// A script that is sent in full is cached, for those that are sent by their digest.
		eitherWay := func(c Command) *history.Op {
			if a.random.IntN(2) == 0 {
				c = byDigest(c)
			}
			return l.do(who, c)
		}
		scripted := func(c Command) *history.Op { return eitherWay(inScript(c)) }
		switch i {
		case 0:
			a.do = scripted
			l.repeat(a.think, func() { []func(){a.shop, a.tinker}[a.random.IntN(2)]() })
		case 1:
			a.do = eitherWay
			l.repeat(a.think, a.decideInScript)
		case 2:
			a.do = scripted
			l.repeat(a.think, a.edit)
		default:
			a.do = plain
			l.repeat(a.think, a.edit)
		}
	}
}

// inScript has a script send a command, which means the same.
func inScript(c Command) Command {
	c.args = append([]string{"EVAL", "return redis.call(unpack(ARGV))", "1", c.keys[0].Key}, c.args...)
	return c
}

// byDigest turns an EVAL into an EVALSHA, which a node that lacks the script must refuse.
func byDigest(c Command) Command {
	c.args = append([]string{"EVALSHA", fmt.Sprintf("%x", sha1.Sum([]byte(c.args[1])))}, c.args[2:]...)
	expected := map[string]history.Outcome{"NOSCRIPT": history.NotApplied}
	maps.Copy(expected, c.expected)
	c.expected = expected
	return c
}

func eval(source string, keys []string, args ...string) []string {
	return slices.Concat([]string{"EVAL", source, strconv.Itoa(len(keys))}, keys, args)
}

const (
	countScript = `local n = (redis.call('GET', KEYS[1]) or 0) + 1
		redis.call('SET', KEYS[1], n, 'KEEPTTL')
		return n`
	regretScript = `for _, key in ipairs(KEYS) do redis.call('SET', key, ARGV[1]) end
		return redis.error_reply('` + regretError + `')`
	regretError = "ERR on second thoughts"
)

// decideInScript sends a script that reads keys one by one before it writes, while tinkerers write the
// same keys. It is right only if all its steps are one.
func (a *actor) decideInScript() {
	r := a.others.pick(a.random)
	keys, value, ttl := a.party(r), a.Unique("lua"), a.ttl()

	count := add(r.counter, 1)
	count.args = eval(countScript, []string{r.counter})

	claim := setAll(keys, value, history.Absent, ttl)
	claim.args = eval(`for _, key in ipairs(KEYS) do if redis.call('EXISTS', key) == 1 then return 0 end end
		for _, key in ipairs(KEYS) do redis.call('SET', key, ARGV[1], 'PX', ARGV[2]) end
		return 1`, keys, value, milliseconds(ttl))

	all := append(slices.Clone(r.seats), r.counter)
	look := lookAt("", all, sawValue)
	look.args = eval(`local values = {}
		for i, key in ipairs(KEYS) do values[i] = redis.call('GET', key) end
		return values`, all)

	// A script that fails has changed nothing, so any reply but its error is wrong.
	regret := setAll(keys, value, history.Always, 0)
	regret.args = eval(regretScript, keys, value)
	regret.read = func(*history.Op, any) bool { return false }
	regret.expected = map[string]history.Outcome{regretError: history.NotApplied}

	a.do([]Command{count, claim, look, regret}[a.random.IntN(4)])
}

// edit sends one of the commands that work on part of a value, or hand it and its timer to another key.
func (a *actor) edit() {
	r := a.edited.pick(a.random)
	order := a.random.Perm(len(r.seats))
	key, other := r.seats[order[0]], r.seats[order[1]]
	text, offset := a.Unique("e"), a.random.IntN(24)
	at, bit, ttl := strconv.Itoa(offset), byte(a.random.IntN(2)), a.ttl()
	look := history.Access{Key: key}

	commands := []Command{
		setAll(a.party(r), text, history.Always, ttl),
		setAll(a.party(r), text, history.Always, ttl),
		Read(r.seats...),
		Read(key),
		editing(key, history.Edit{Kind: history.Append, Text: text}, text),
		editing(key, history.Edit{Kind: history.SetRange, Offset: offset, Text: text}, at, text),
		editing(key, history.Edit{Kind: history.SetBit, Offset: offset, Number: bit}, at, fmt.Sprint(bit)),
		editing(key, history.Edit{Kind: history.AddToByte, Offset: offset, Number: 99}, "INCRBY", "u8", "#"+at, "99"),
		editing(key, history.Edit{Kind: history.GetBit, Offset: offset}, at),
		editing(key, history.Edit{Kind: history.CountBits}),
		take(history.Delete, history.Always, okOrRefused, "RENAME", key, other),
		take(history.Delete, history.Absent, oneOrRefused, "RENAMENX", key, other),
		take(history.Nothing, history.Absent, oneOrRefused, "COPY", key, other),
		take(history.Nothing, history.Always, oneOrRefused, "COPY", key, other, "REPLACE"),
		single(history.Access{Key: key, Then: history.Expire, TTL: ttl}, seeing(sawValue), "GETEX", key, "PX", milliseconds(ttl)),
		single(look, seeing(sawWholeRange), "GETRANGE", key, "0", "-1"),
		single(look, seeing(sawTimer), "PEXPIRETIME", key),
		single(look, seeing(sawPresence), "TOUCH", key),
		addFloat(r.counter),
		findBit(key, bit, a.random.IntN(8), 0),
		findBit(key, bit, a.random.IntN(8), 1+a.random.IntN(4)),
		combine([]string{"AND", "OR", "XOR"}[a.random.IntN(3)], key, a.party(r)...),
		combine("NOT", key, other),
	}
	a.do(commands[a.random.IntN(len(commands))])
}

func editing(key string, edit history.Edit, args ...string) Command {
	access := history.Access{Key: key, Then: history.Rewrite, Edit: &edit}
	if slices.Contains([]history.EditKind{history.GetBit, history.CountBits, history.FindBit}, edit.Kind) {
		access.Then = history.Nothing
	}
	return single(access, func(_ *history.Op, reply any) (ok bool) {
		if fields, _ := reply.([]any); len(fields) == 1 && edit.Kind == history.AddToByte {
			reply = fields[0]
		}
		edit.Reply, ok = reply.(int64)
		return ok
	}, append([]string{string(edit.Kind), key}, args...)...)
}

// findBit is BITPOS in some bytes of a value, or if that number is zero, in all the rest.
func findBit(key string, bit byte, offset, bytes int) Command {
	args := []string{fmt.Sprint(bit), strconv.Itoa(offset)}
	if bytes > 0 {
		args = append(args, strconv.Itoa(offset+bytes-1))
	}
	return editing(key, history.Edit{Kind: history.FindBit, Number: bit, Offset: offset, Bytes: bytes}, args...)
}

// combine is BITOP.
func combine(operator, destination string, sources ...string) Command {
	combination := &history.Combination{Operator: operator, Sources: sources}
	c := Command{
		args: append([]string{"BITOP", operator, destination}, sources...),
		keys: []history.Access{{Key: destination, Then: history.Combine, Combination: combination}},
		read: func(_ *history.Op, reply any) (ok bool) {
			combination.Reply, ok = reply.(int64)
			return ok
		},
	}
	for _, source := range sources {
		if source != destination {
			c.keys = append(c.keys, history.Access{Key: source})
		}
	}
	return c
}

// take is a command whose first arguments are a source and a destination.
func take(ofSource history.Change, destination history.Condition, read func(*history.Op, any) bool, args ...string) Command {
	return Command{
		args: args,
		keys: []history.Access{
			{Key: args[2], If: destination, Then: history.Take, From: args[1]},
			{Key: args[1], If: history.Present, Then: ofSource},
		},
		read:     read,
		expected: map[string]history.Outcome{"ERR no such key": history.Refused},
	}
}

// sawWholeRange takes an empty range for an absent key, since no editor writes an empty value.
func sawWholeRange(reply any) (history.Sight, bool) {
	value, ok := reply.(string)
	return history.Sight{Shows: history.Value, Present: value != "", Value: value}, ok
}

func addFloat(key string) Command {
	return single(history.Access{Key: key, Then: history.Add, Delta: 10}, func(op *history.Op, reply any) (ok bool) {
		op.Keys[0].Value, ok = reply.(string)
		return ok
	}, "INCRBYFLOAT", key, "1e1")
}
