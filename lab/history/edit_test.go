package history

import (
	"testing"
	"time"
)

// inTurn makes a history of requests that are ten milliseconds apart.
func inTurn(requests ...[]Access) (ops []*Op) {
	for i, keys := range requests {
		start := time.Duration(10*i) * time.Millisecond
		ops = append(ops, &Op{Start: start, End: start + time.Millisecond, Keys: keys})
	}
	return ops
}

func TestEditsAndMoves(t *testing.T) {
	hold := func(ttl time.Duration) []Access {
		return []Access{{Key: "a", Then: Set, Value: "x", TTL: ttl}, {Key: "b", Then: Set, Value: "x", TTL: ttl}}
	}
	rename := []Access{{Key: "c", Then: Take, From: "a"}, {Key: "a", If: Present, Then: Delete}}
	see := func(key, value string) []Access {
		return []Access{{Key: key, Saw: Sight{Shows: Value, Present: value != "", Value: value}}}
	}
	edit := func(e Edit) []Access { return []Access{{Key: "a", Then: Rewrite, Edit: &e}} }
	combine := func(operator string, length int64, sources ...string) []Access {
		keys := []Access{{Key: "a", Then: Combine, Combination: &Combination{operator, sources, length}}}
		for _, key := range sources {
			if key != "a" {
				keys = append(keys, Access{Key: key})
			}
		}
		return keys
	}
	find := func(bit byte, reply int64) []Access {
		return []Access{{Key: "a", Edit: &Edit{Kind: FindBit, Number: bit, Reply: reply}}}
	}
	const brief = 5 * time.Millisecond
	for name, test := range map[string]struct {
		ops   []*Op
		right bool
	}{
		"a moved key ends with its group": {inTurn(hold(brief), rename, see("c", ""), see("b", "")), true},
		"a moved key ends alone":          {inTurn(hold(brief), rename, see("c", ""), see("b", "x")), false},
		"a moved key outlasts its group":  {inTurn(hold(brief), rename, see("b", ""), see("c", "x")), false},
		"a moved key ends early":          {inTurn(hold(time.Hour), rename, see("c", "")), false},
		"edits add up": {inTurn(hold(0), edit(Edit{Kind: Append, Text: "y", Reply: 2}),
			edit(Edit{Kind: SetBit, Offset: 6, Number: 1}), see("a", "zy")), true},
		"an edit is lost":                    {inTurn(hold(0), edit(Edit{Kind: Append, Text: "y", Reply: 2}), see("a", "x")), false},
		"an edit saw another value":          {inTurn(hold(0), edit(Edit{Kind: Append, Text: "y", Reply: 3})), false},
		"bits are combined":                  {inTurn(hold(0), combine("XOR", 1, "a", "b"), see("a", "\x00"), find(1, -1)), true},
		"a combination is lost":              {inTurn(hold(0), combine("XOR", 1, "a", "b"), see("a", "x")), false},
		"a combination has the wrong length": {inTurn(hold(0), combine("OR", 2, "b", "c")), false},
		"a combination of nothing deletes":   {inTurn(hold(0), combine("NOT", 0, "c"), see("a", "")), true},
		"a combination outlasts its source":  {inTurn(hold(3*brief), combine("OR", 1, "b"), see("b", ""), see("a", "x")), true},
		"a combination keeps a timer":        {inTurn(hold(3*brief), combine("OR", 1, "b"), see("a", "")), false},
		"a bit is found in an old value":     {inTurn(hold(0), combine("NOT", 1, "a"), find(1, 1)), false},
	} {
		if err := Check(test.ops, Options{}).Err(); (err == nil) != test.right {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// The answers are those of Redis 7.
func TestBitCommands(t *testing.T) {
	for _, test := range []struct {
		value         string
		bit           byte
		offset, bytes int
		want          int64
	}{
		{"", 0, 3, 0, 0}, {"", 1, 0, 0, -1}, {"\xff\xf0", 0, 0, 0, 12}, {"\x80\x01", 1, 1, 0, 15}, {"\x00", 1, 0, 0, -1},
		{"\xff", 0, 0, 0, 8}, {"\xff", 0, 0, 5, -1}, {"\xff", 0, 1, 0, -1}, {"\x00\x01", 1, 0, 1, -1},
	} {
		edit := Edit{Kind: FindBit, Number: test.bit, Offset: test.offset, Bytes: test.bytes}
		if _, got := edit.apply(test.value); got != test.want {
			t.Errorf("%#v: got %d", test, got)
		}
	}
	for operator, want := range map[string]string{"AND": "\x01\x00", "OR": "\x07\xff", "XOR": "\x06\xff"} {
		if got := (&Combination{Operator: operator}).apply([]string{"\x03\xff", "\x05"}); got != want {
			t.Errorf("%s gives %q", operator, got)
		}
	}
}
