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
		"an edit is lost":           {inTurn(hold(0), edit(Edit{Kind: Append, Text: "y", Reply: 2}), see("a", "x")), false},
		"an edit saw another value": {inTurn(hold(0), edit(Edit{Kind: Append, Text: "y", Reply: 3})), false},
	} {
		if err := Check(test.ops, Options{}).Err(); (err == nil) != test.right {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
