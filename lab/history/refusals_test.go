package history

import "testing"

func TestARefusalNeedsAReason(t *testing.T) {
	blind, checked := Access{Key: "a", Then: Set}, Access{Key: "a", If: VersionIs, IfVersion: 1, Then: Set}
	other := Access{Key: "b", Then: Set}
	sale := Op{Guards: true, Keys: []Access{blind}}
	barred := func(guards bool, keys ...Access) Op {
		return Op{Start: 2, End: 3, Outcome: NotApplied, Barred: true, Guards: guards, Keys: keys}
	}
	cancelled := Op{Start: 2, End: 3, Outcome: NotApplied, Cancelled: true, Request: "r"}
	for name, c := range map[string]struct {
		reason, refused Op
		fair            bool
	}{
		"a blind write of a sale":         {sale, barred(false, blind), true},
		"a transaction with one":          {sale, barred(false, blind, Access{Key: "b", If: ValueIs, Then: Set}), true},
		"a conditional write":             {sale, barred(false, checked), false},
		"a basket that checks another":    {sale, barred(true, blind, Access{Key: "b", If: ValueIs, Then: Set}), true},
		"a conditional basket":            {sale, barred(true, checked, other), false},
		"a claim in a conditional basket": {Op{Guards: true, Keys: []Access{{Key: "a", Then: Claim}}}, barred(true, blind, Access{Key: "b", If: ValueIs, Then: Set}), false},
		"a hold of a free seat":           {sale, barred(true, Access{Key: "a", If: VersionIs, Then: Set}), false},
		"another key":                     {sale, barred(false, other), false},
		"a key of a plain write":          {Op{Keys: []Access{blind}}, barred(false, blind), false},
		"a sale that failed":              {Op{Guards: true, Outcome: Refused, Keys: []Access{blind}}, barred(false, blind), false},
		"a later sale":                    {Op{Start: 4, Guards: true, Keys: []Access{blind}}, barred(false, blind), false},
		"a request that was cancelled":    {Op{Cancels: true, Request: "r"}, cancelled, true},
		"a cancel of another request":     {Op{Cancels: true, Request: "s"}, cancelled, false},
		"a cancel that comes afterwards":  {Op{Start: 4, Cancels: true, Request: "r"}, cancelled, false},
	} {
		if err := (Verdicts{checkRefusals([]*Op{&c.reason, &c.refused}, 0)}).Err(); (err == nil) != c.fair {
			t.Errorf("%s: %v", name, err)
		}
	}
}
