package history

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

func (op *Op) named(request, reply string) *Op {
	op.Request, op.Reply = request, reply
	return op
}

func swap(key, old, value string) Access {
	return Access{Key: key, If: ValueIs, IfValue: old, Then: Set, Value: value}
}

func (a Access) blamed() Access {
	a.Blamed = true
	return a
}

func (a Access) got(version uint64) Access {
	a.Got = version
	return a
}

func (a Access) of(capacity int64) Access {
	a.Taking.Of = capacity
	return a
}

func (a Access) leaving(left int64) Access {
	a.Taking.Left, a.Taking.TellsLeft = left, true
	return a
}

var pool = Access{Key: "pool"}

func stock(capacity int) Access {
	return Access{Key: "pool", Then: Stock, Value: strconv.Itoa(capacity)}
}

func claim(key string, amount int, ttl time.Duration) Access {
	return Access{Key: key, If: Absent, Then: Claim, Value: strconv.Itoa(amount), TTL: ttl * ms, Taking: Taking{Pool: "pool"}}
}

func persist(key string) Access { return Access{Key: key, If: Present, Then: Expire} }

func sawSums(capacity, held, sold int64) Access {
	return Access{Key: "pool", Saw: Sight{Shows: Value | Sums, Present: capacity > 0, Value: strconv.FormatInt(capacity, 10), Held: held, Sold: sold}}
}

func everyKey(string) bool { return true }

func brokenPromises(verdicts Verdicts) (broken []string) {
	for _, v := range verdicts {
		if v.Broken > 0 {
			broken = append(broken, v.Promise)
		}
	}
	return broken
}

// Each history is judged twice, with a search and without. Both must agree on whether it is sound, and the
// second must name the given promise.
func TestBasketsAndPools(t *testing.T) {
	opening := func() *Op { return op(0, 1, Done, set("a", "0").got(1), set("b", "0").got(1)) }
	stocked := func() *Op { return op(0, 1, Done, stock(5)) }
	for name, c := range map[string]struct {
		broken string
		ops    []*Op
	}{
		"two baskets in turn": {"", []*Op{opening(),
			op(2, 9, Done, swap("a", "0", "x"), swap("b", "0", "x")), op(2, 9, Done, swap("b", "x", "y")), op(10, 11, Done, saw("a", "x"), saw("b", "y")),
		}},
		"write skew": {Serializable, []*Op{opening(),
			op(2, 9, Done, swap("a", "0", "x"), Access{Key: "b", If: ValueIs, IfValue: "0"}),
			op(2, 9, Done, swap("b", "0", "y"), Access{Key: "a", If: VersionIs, IfVersion: 1}),
		}},
		"a lost update": {Serializable, []*Op{opening(), op(2, 9, Done, swap("a", "0", "x")), op(2, 9, Done, swap("a", "0", "y"))}},
		"slots that disagree on an order": {Serializable, []*Op{
			op(0, 9, Done, set("a", "x").got(1), set("b", "x").got(2)), op(0, 9, Done, set("a", "y").got(2), set("b", "y").got(1)),
		}},
		"half a basket in one read": {Serializable, []*Op{opening(),
			op(2, 9, Abandoned, set("a", "x"), set("b", "x")), op(3, 4, Done, saw("a", "x"), saw("b", "0")),
		}},
		"half a hold in one read": {Serializable, []*Op{
			op(2, 9, Done, hold("a", "x", 900), hold("b", "x", 900)), op(3, 4, Done, saw("a", "x"), saw("b", "")), op(10, 11, Done, saw("b", "x")),
		}},
		"half a basket in two reads": {Serializable, []*Op{opening(),
			op(2, 9, Done, swap("a", "0", "x"), swap("b", "0", "x")), op(3, 4, Done, saw("a", "x")), op(5, 6, Done, saw("b", "0")),
		}},
		"half of an abandoned basket for good": {Serializable, []*Op{opening(),
			op(2, 3, Abandoned, swap("a", "0", "x"), swap("b", "0", "x")), op(5, 6, Done, saw("a", "x")), op(7, 8, Done, saw("b", "0")),
		}},
		"an abandoned basket that applies late": {"", []*Op{opening(),
			op(2, 3, Abandoned, swap("a", "0", "x"), swap("b", "0", "x")), op(5, 6, Done, saw("b", "0")), op(7, 8, Done, saw("a", "x")),
		}},
		"a hold that ends while it is confirmed": {Serializable, []*Op{
			op(0, 1, Done, hold("a", "x", 5)), op(4, 20, Done, swap("a", "x", "sold")), op(8, 9, Done, saw("a", "")), op(30, 31, Done, saw("a", "sold")),
		}},
		"a refusal that blames a sound check": {Serializable, []*Op{opening(),
			op(2, 3, Refused, swap("a", "0", "x").blamed(), swap("b", "1", "x")), op(4, 5, Done, saw("a", "0")),
		}},
		"a glimpse of a refused basket": {NeverApplied, []*Op{opening(),
			op(2, 9, Refused, swap("a", "0", "x"), swap("b", "1", "x").blamed()), op(0, 5, Done, saw("a", "x")),
		}},

		"a resend": {"", []*Op{
			op(0, 1, Abandoned, hold("a", "x", 0)).named("r", ""), op(2, 3, Done, saw("a", "x")), op(4, 5, Done, del("a")),
			op(6, 7, NotApplied, hold("a", "x", 0)).named("r", ""), op(8, 9, Done, hold("a", "x", 0)).named("r", "1 4"), op(10, 11, Done, saw("a", "")),
		}},
		"a resend with another reply": {SameReply, []*Op{
			op(0, 1, Done, hold("a", "x", 0)).named("r", "1 4"), op(2, 3, Refused, hold("a", "x", 0)).named("r", "0 1"),
		}},
		"a resend that applies again": {NoLostHold, []*Op{
			op(0, 1, Done, set("a", "x")).named("r", "OK"), op(2, 3, Done, set("a", "y")),
			op(4, 5, Done, set("a", "x")).named("r", "OK"), op(6, 7, Done, saw("a", "x")),
		}},
		"a first send that applies after its resend": {NoLostHold, []*Op{
			op(0, 1, Abandoned, set("a", "x")).named("r", ""), op(2, 3, Done, set("a", "x")).named("r", "OK"),
			op(4, 5, Done, set("a", "y")), op(6, 7, Done, saw("a", "x")),
		}},

		"a pool's life": {"", []*Op{stocked(),
			op(2, 3, Done, claim("ann", 2, 100).leaving(3), pool), op(4, 5, Done, claim("bob", 3, 100).leaving(0), pool),
			op(6, 7, Refused, claim("cy", 1, 100).blamed(), pool), op(8, 9, Done, persist("ann")), op(10, 11, Done, sawSums(5, 3, 2)),
			op(5000, 5001, Done, sawSums(5, 0, 2)), op(5002, 5003, Done, del("ann")), op(5004, 5005, Done, sawSums(5, 0, 0)),
		}},
		"an oversale": {NoOversale, []*Op{stocked(), op(2, 5, Done, claim("ann", 3, 100), pool), op(2, 5, Done, claim("bob", 3, 100), pool)}},
		"an oversale by a take in doubt": {NoOversale, []*Op{stocked(),
			op(2, 5, Done, claim("ann", 3, 0), pool), op(2, 5, Abandoned, claim("bob", 3, 0), pool), op(6, 7, Done, saw("bob", "3")),
		}},
		"a confirmed claim that is given back": {NoOversale, []*Op{stocked(),
			op(2, 3, Done, claim("ann", 3, 100), pool), op(4, 5, Done, persist("ann")), op(200, 201, Done, claim("bob", 3, 100), pool),
		}},
		"a leak at an expiry": {SumsAddUp, []*Op{stocked(), op(2, 3, Done, claim("ann", 3, 100), pool), op(5000, 5001, Done, sawSums(5, 3, 0))}},
		"a claim that ends before its amount returns": {SumsAddUp, []*Op{stocked(),
			op(2, 3, Done, claim("ann", 3, 100), pool), op(110, 111, Done, saw("ann", "")), op(112, 113, Done, sawSums(5, 3, 0)),
		}},
		"a confirmed claim that counts as held": {SumsAddUp, []*Op{stocked(),
			op(2, 3, Done, claim("ann", 3, 100), pool), op(4, 5, Done, persist("ann")), op(6, 7, Done, sawSums(5, 3, 0)),
		}},
		"too much left": {SumsAddUp, []*Op{stocked(), op(2, 3, Done, claim("ann", 2, 0), pool), op(4, 5, Done, claim("bob", 1, 0).leaving(3), pool)}},
		"too few after a release": {TrulyTooFew, []*Op{stocked(),
			op(2, 3, Done, claim("ann", 3, 0), pool), op(4, 5, Done, del("ann")), op(6, 7, Refused, claim("bob", 3, 0).blamed(), pool),
		}},
		"too few because of a take that is undone": {TrulyTooFew, []*Op{stocked(),
			op(2, 9, Refused, claim("ann", 3, 0), pool, swap("a", "x", "y").blamed()), op(4, 5, Refused, claim("bob", 3, 0).blamed(), pool),
		}},
		"too few because of a take in doubt": {"", []*Op{stocked(),
			op(2, 3, Abandoned, claim("ann", 3, 0), pool), op(4, 5, Refused, claim("bob", 3, 0).blamed(), pool),
		}},
		"a pool that ends with its last claim": {"", []*Op{
			op(0, 1, Done, claim("ann", 3, 0).of(5), pool), op(2, 3, Done, sawSums(5, 0, 3)), op(4, 5, Done, del("ann")), op(6, 7, Done, sawSums(0, 0, 0)),
		}},
	} {
		if err := Check(c.ops, Options{}).Err(); (err != nil) != (c.broken != "") {
			t.Errorf("%s: with a search, got %v", name, err)
		}
		verdicts := Check(c.ops, Options{Wide: everyKey})
		if broken := brokenPromises(verdicts); !slices.Contains(broken, c.broken) && len(broken)+len(c.broken) > 0 {
			t.Errorf("%s: want %q broken, got %v", name, c.broken, verdicts.Err())
		}
	}
}

func TestASearchKnowsAPoolExactly(t *testing.T) {
	for name, ops := range map[string][]*Op{
		"a pool that outlives its last claim": {
			op(0, 1, Done, claim("ann", 3, 0).of(5), pool), op(2, 3, Done, del("ann")), op(4, 5, Done, sawSums(5, 0, 0)),
		},
		"too little left, with nothing undecided": {op(0, 1, Done, stock(5)), op(2, 3, Done, claim("ann", 1, 0).leaving(3), pool)},
		"a take beyond a lowered capacity":        {op(0, 1, Done, stock(5)), op(2, 3, Done, stock(2)), op(4, 5, Done, claim("ann", 3, 0), pool)},
		"a sum that no claims make up": {
			op(0, 1, Done, stock(5)), op(2, 9, Done, claim("ann", 2, 0), pool), op(4, 5, Done, sawSums(5, 0, 1)),
		},
	} {
		if Check(ops, Options{}).Err() == nil {
			t.Errorf("%s passes", name)
		}
	}
}
