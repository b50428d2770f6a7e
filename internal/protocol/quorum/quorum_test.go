package quorum

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/codec/codectest"
)

func drawList(t *rapid.T) List {
	return rapid.SliceOfNDistinct(rapid.Map(rapid.Uint64Range(1, 9), func(n uint64) NodeID { return NodeID(n) }),
		1, 6, rapid.ID).Draw(t, "list")
}

// drawView returns a founding, stable, learning or joint view.
func drawView(t *rapid.T) View {
	v := View{Generation: rapid.Uint32().Draw(t, "generation")}.Begin(drawList(t))
	steps := rapid.IntRange(0, 2).Draw(t, "steps")
	if steps > 0 {
		v = rapid.SampledFrom([]View{v.Finish(), v.FinishEarly()}).Draw(t, "stable")
	}
	if steps > 1 {
		next := drawList(t)
		v = rapid.SampledFrom([]View{v.Begin(next), v.AddLearners(next)}).Draw(t, "changing")
	}
	return v
}

func everyone(v View) Set { return 1<<len(v.Members()) - 1 }

func drawSet(t *rapid.T, of Set, name string) Set { return of &^ Set(rapid.Uint32().Draw(t, name)) }

func nodesOf(v View, s Set) (nodes List) {
	for i, id := range v.Members() {
		if s.Has(i) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

func setOf(v View, nodes List) (s Set) {
	for i, id := range v.Members() {
		if nodes.Has(id) {
			s = s.With(i)
		}
	}
	return s
}

func TestMetIsAMajorityOfEveryList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		v := drawView(t)
		for s := range everyone(v) + 1 {
			want := true
			lists := []List{v.Old, v.New}
			if v.Learning {
				lists = lists[:1]
			}
			for _, list := range lists {
				missing := slices.DeleteFunc(slices.Clone(list), nodesOf(v, s).Has)
				want = want && (list == nil || len(missing) < len(list)-len(missing))
			}
			if v.Rule().Met(s) != want {
				t.Fatalf("%+v: Met(%b) is not %v", v, s, want)
			}
		}
	})
}

func TestSparesIsAQuorumWithoutAnyOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		v := drawView(t)
		for s := range everyone(v) + 1 {
			want := true
			for i := range v.Members() {
				want = want && v.Rule().Met(s&^Set(0).With(i))
			}
			if v.Rule().Spares(s) != want {
				t.Fatalf("%+v: Spares(%b) is not %v", v, s, want)
			}
		}
	})
}

func TestQuorumsOfNeighbouringViewsIntersect(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stable := View{Version: 1, Old: drawList(t)}
		joint := stable.Begin(drawList(t))
		for s := range everyone(joint) + 1 {
			for _, other := range []View{stable, stable.AddLearners(joint.New), joint, joint.Finish(), joint.Abort()} {
				if rest := setOf(other, nodesOf(joint, ^s)); joint.Rule().Met(s) && other.Rule().Met(rest) {
					t.Fatalf("%b of %+v and %b of %+v are disjoint quorums", s, joint, rest, other)
				}
			}
		}
	})
}

// A write is on a majority. Some disks then go back in time or are lost, but at most a minority.
// Whoever is elected must have heard from a peer that still has the write.
func TestAnElectionFindsEveryCommittedWrite(t *testing.T) {
	for size := 1; size <= 5; size++ {
		v := View{Version: 1, Old: List{1, 2, 3, 4, 5}[:size]}
		rule, all := v.Rule(), everyone(v)
		for n := range Set(1) << (4 * size) {
			wrote, stale, given, lost := n&all, n>>size&all, n>>(2*size)&all, n>>(3*size)
			if !rule.Met(wrote) || !rule.Met(all&^stale) || lost&^stale != 0 {
				continue
			}
			for _, proven := range []Set{0, all &^ stale} {
				votes := Votes{Given: given, Proven: proven, Marked: all, Lost: lost}
				if rule.Elects(votes) && given&wrote&^stale == 0 {
					t.Fatalf("%+v elects, with the write on %b and %b stale", votes, wrote, stale)
				}
			}
		}
	}
}

// The same, when a peer may be excused: it then counts as one of the minority.
func TestAnElectionWithoutOnePeerFindsEveryCommittedWrite(t *testing.T) {
	for size := 1; size <= 7; size++ {
		v := View{Version: 1, Old: List{1, 2, 3, 4, 5, 6, 7}[:size]}
		rule, all := v.Rule(), everyone(v)
		for n := range Set(1) << (3 * size) {
			wrote, stale, excused := n&all, n>>size&all, n>>(2*size)
			votes := Votes{Given: all &^ excused, Marked: all, Excusing: all &^ excused}
			if excused == 0 || !rule.Met(wrote) {
				continue
			}
			if rule.Elects(votes) != (size >= 5 && excused.size() == 1) {
				t.Fatalf("of %d peers, Elects(%+v) is %t", size, votes, rule.Elects(votes))
			}
			if rule.Elects(votes) && rule.Met(all&^stale&^excused) && votes.Given&wrote&^stale == 0 {
				t.Fatalf("%+v elects, with the write on %b and %b stale", votes, wrote, stale)
			}
		}
	}
}

// A majority that trusts its disks is safe however many are old, if all of those are known.
func TestATrustingElectionFindsEveryCommittedWrite(t *testing.T) {
	for size := 1; size <= 6; size++ {
		v := View{Version: 1, Old: List{1, 2, 3, 4, 5, 6}[:size]}
		rule, all := v.Rule(), everyone(v)
		for n := range Set(1) << (3 * size) {
			wrote, old, given := n&all, n>>size&all, n>>(2*size)
			votes := Votes{Given: given, Marked: all, Trusting: given, Excusing: given, Old: old}
			if given == all || !rule.Met(wrote) {
				continue
			}
			if elects := rule.Elects(votes); elects != rule.Met(given&^old) || elects && given&wrote&^old == 0 {
				t.Fatalf("with the write on %b, Elects(%+v) is %t", wrote, votes, elects)
			}
		}
	}
}

func TestWhoMayBeExcused(t *testing.T) {
	five := View{Version: 1, Old: List{1, 2, 3, 4, 5}}
	for name, c := range map[string]struct {
		view  View
		votes Votes
		want  bool
	}{
		"two of five, by trust":            {five, Votes{Given: 0b00111, Marked: 0b00111, Trusting: 0b00111}, true},
		"not unless all three trust":       {five, Votes{Given: 0b00111, Proven: 0b00100, Marked: 0b00111, Trusting: 0b00011}, false},
		"no trust in an empty disk":        {five, Votes{Given: 0b00111, Marked: 0b00011, Trusting: 0b00111}, false},
		"no trust in a lost one":           {five, Votes{Given: 0b00111, Marked: 0b00111, Lost: 0b00001, Trusting: 0b00111}, false},
		"no trust among founders":          {View{}.Begin(five.Old), Votes{Given: 0b00111, Marked: 0b00111, Trusting: 0b00111}, false},
		"trust needs both lists":           {five.Begin(List{3, 6, 7}), Votes{Given: 0b0000111, Marked: 0b0000111, Trusting: 0b0000111}, false},
		"one beside a known old disk":      {five, Votes{Given: 0b01111, Marked: 0b01111, Excusing: 0b01111, Old: 0b00001}, true},
		"all five, of which two are old":   {five, Votes{Given: 0b11111, Marked: 0b11111, Old: 0b00011}, true},
		"not if three are":                 {five, Votes{Given: 0b11111, Marked: 0b11111, Old: 0b00111}, false},
		"nor one beside two that are lost": {five, Votes{Given: 0b00111, Marked: 0b00111, Lost: 0b11000, Old: 0b00001}, false},
		"nor most of a new list":           {five.Begin(List{1, 2, 3, 4, 6}), Votes{Given: 0b111111, Marked: 0b111111, Old: 0b100011}, false},
		"not beside two":                   {five, Votes{Given: 0b01111, Marked: 0b01111, Excusing: 0b01111, Old: 0b00011}, false},
		"one of five":                      {five, Votes{Given: 0b01111, Marked: 0b01111, Excusing: 0b01111}, true},
		"not unless every voter agrees":    {five, Votes{Given: 0b01111, Marked: 0b01111, Excusing: 0b00111}, false},
		"nor by the missing one's word":    {five, Votes{Given: 0b01111, Marked: 0b01111, Excusing: 0b10111}, false},
		"whatever a learner says":          {five.AddLearners(List{1, 2, 3, 4, 6}), Votes{Given: 0b101111, Marked: 0b001111, Excusing: 0b001111}, true},
		"but a learner is no voter":        {five.AddLearners(List{1, 2, 3, 4, 6}), Votes{Given: 0b100111, Marked: 0b100111, Excusing: 0b100111}, false},
		"not beside a lost one":            {five, Votes{Given: 0b00111, Marked: 0b00111, Lost: 0b01000, Excusing: 0b00111}, false},
		"not beside two empty ones":        {five, Votes{Given: 0b01111, Marked: 0b00011, Excusing: 0b01111}, false},
		"not a founder":                    {View{}.Begin(five.Old), Votes{Given: 0b01111, Excusing: 0b01111}, false},
		"one of two long lists":            {five.Begin(List{1, 2, 3, 4, 6}), Votes{Given: 0b111110, Marked: 0b011110, Excusing: 0b111110}, true},
		"not one of each":                  {five.Begin(List{1, 2, 3, 4, 6}), Votes{Given: 0b001111, Marked: 0b001111, Excusing: 0b001111}, false},
		"not one of a short new list":      {five.Begin(List{1, 2, 3}), Votes{Given: 0b11110, Marked: 0b11110, Excusing: 0b11110}, false},
	} {
		if c.view.Rule().Elects(c.votes) != c.want {
			t.Errorf("%s: Elects is not %v", name, c.want)
		}
	}
}

func TestElections(t *testing.T) {
	stable := View{Version: 1, Old: List{1, 2, 3}}
	founding, joint := View{}.Begin(stable.Old), stable.Begin(List{3, 4, 5})
	early := founding.FinishEarly()
	moved := early.Begin(List{4, 5, 3}).Finish()
	for name, c := range map[string]struct {
		view  View
		votes Votes
		want  bool
	}{
		"a proven majority":              {stable, Votes{Given: 0b011, Proven: 0b011}, true},
		"proof without a vote":           {stable, Votes{Given: 0b001, Proven: 0b011}, false},
		"a restarted majority":           {stable, Votes{Given: 0b011, Marked: 0b111}, false},
		"everyone, restarted":            {stable, Votes{Given: 0b111, Marked: 0b011}, true},
		"everyone, mostly empty":         {stable, Votes{Given: 0b111, Marked: 0b001}, false},
		"everyone who is left":           {stable, Votes{Given: 0b011, Marked: 0b011, Lost: 0b100}, true},
		"the only one left":              {stable, Votes{Given: 0b001, Proven: 0b001, Marked: 0b111, Lost: 0b110}, false},
		"one never sealed, one lost":     {early, Votes{Given: 0b110, Marked: 0b010, Lost: 0b001}, true},
		"the same, after an abort":       {early.Begin(List{4}).Abort(), Votes{Given: 0b110, Marked: 0b010, Lost: 0b001}, true},
		"nobody has the data":            {early, Votes{Given: 0b111}, false},
		"a founder that stayed is empty": {moved, Votes{Given: 0b110, Marked: 0b010, Lost: 0b001}, true},
		"a peer that was added is empty": {moved, Votes{Given: 0b011, Marked: 0b010, Lost: 0b100}, false},
		"all founders":                   {founding, Votes{Given: 0b111}, true},
		"most founders":                  {founding, Votes{Given: 0b011}, false},
		"the old list alone":             {joint, Votes{Given: 0b00111, Proven: 0b00111}, false},
		"the new list alone":             {joint, Votes{Given: 0b11100, Proven: 0b11100}, false},
		"old proven, new all but empty":  {joint, Votes{Given: 0b11110, Proven: 0b00110}, true},
		"no view, however many the vote": {View{}, Votes{Given: 0b111, Proven: 0b111}, false},
	} {
		if c.view.Rule().Elects(c.votes) != c.want {
			t.Errorf("%s: Elects is not %v", name, c.want)
		}
	}
}

func TestMoreVotesNeverHurt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		v := drawView(t)
		all := everyone(v)
		more := Votes{drawSet(t, all, "given"), drawSet(t, all, "proven"), drawSet(t, all, "marked"), drawSet(t, all, "lost"),
			drawSet(t, all, "excusing"), drawSet(t, all, "trusting"), drawSet(t, all, "old")}
		for given := range all + 1 {
			fewer := more
			if fewer.Given &= given; v.Rule().Elects(fewer) && !v.Rule().Elects(more) {
				t.Fatalf("%+v elects but %+v does not", fewer, more)
			}
		}
	})
}

func TestInstalledNeedsAQuorumAndEveryAddedPeer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		v := drawView(t)
		added := everyone(v) &^ setOf(v, v.Old)
		for proven := range everyone(v) + 1 {
			want := v.Changing() && v.Rule().Met(proven) && proven&added == added
			if v.Rule().Installed(proven) != want {
				t.Fatalf("%+v: Installed(%b) is not %v", v, proven, want)
			}
		}
	})
}

func TestMembersAreEachNodeOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		v := drawView(t)
		v.Old = slices.Grow(v.Old, 1)
		want := slices.Compact(slices.Sorted(slices.Values(slices.Concat(v.Old, v.New))))
		if got := slices.Sorted(slices.Values(v.Members())); !reflect.DeepEqual(got, want) {
			t.Fatalf("%+v has members %v", v, got)
		}
		if v.Old[:len(v.Old)+1][len(v.Old)] != 0 {
			t.Fatal("Members wrote to the shared list")
		}
	})
}

func TestEpochsAreTotallyOrdered(t *testing.T) {
	var ordered []Epoch
	for i := range uint64(27) {
		ordered = append(ordered, Epoch{i / 9, NodeID(i / 3 % 3), Boot(i % 3)})
	}
	for i, a := range ordered {
		for j, b := range ordered {
			if a.Less(b) != (i < j) || a.IsZero() != (i == 0) {
				t.Fatalf("%v and %v are out of order", a, b)
			}
		}
	}
}

func TestCodecs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		codectest.RoundTrip(t, drawView(t), View.Append, ReadView)
		codectest.RoundTrip(t, rapid.Make[Epoch]().Draw(t, "epoch"), Epoch.Append, ReadEpoch)
	})
	for _, bad := range []View{
		{Version: 1}, {Old: List{1}}, {Version: 1, Old: List{0}}, {Version: 1, New: List{1, 1}},
		{Version: 1, Old: List{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}}, {Version: 1, Old: List{1}, Unsealed: 0b10},
	} {
		r := codec.NewReader(bad.Append(nil))
		if ReadView(&r); r.Err() == nil {
			t.Errorf("%+v was accepted", bad)
		}
	}
}

func FuzzReadView(f *testing.F) {
	f.Add(View{Version: 3, Old: List{1, 2, 3}, New: List{3, 4}}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if v, ok := codectest.Decode(t, b, View.Append, ReadView); ok && !v.Rule().Met(everyone(v)) {
			t.Errorf("%+v has no quorum", v)
		}
	})
}

func TestAGenerationOutOfRangeIsRefused(t *testing.T) {
	for generation, valid := range map[uint64]bool{1<<32 - 1: true, 1 << 32: false} {
		r := codec.NewReader(codec.AppendUint(nil, generation))
		ReadGeneration(&r)
		if err := r.Finish(); (err == nil) != valid {
			t.Errorf("generation %d: %v", generation, err)
		}
	}
}
