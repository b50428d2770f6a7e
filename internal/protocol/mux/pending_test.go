package mux

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEachReplyFindsItsOwnCallInAnyOrder(t *testing.T) {
	type request struct {
		id          ID
		call, index int
	}
	random := rand.New(rand.NewPCG(1, 2))
	p := Pending[int]{first: serials - 1000} // The ids soon wrap round.
	var owed []request
	for call := 1; call < 5000 || len(owed) > 0; {
		if call < 5000 && random.IntN(3) == 0 {
			requests := 1 + random.IntN(3)
			id := p.Add(call, requests)
			for i := range requests {
				owed = append(owed, request{id + ID(i), call, i})
			}
			call++
		} else if len(owed) > 0 {
			at := random.IntN(len(owed))
			r, oldest := owed[at], owed[0].call
			owed = slices.Delete(owed, at, at+1)
			last := !slices.ContainsFunc(owed, func(other request) bool { return other.call == r.call })
			if got, ok := p.Take(r.id); !ok || got != (Answer[int]{r.call, r.index, last, r.call == oldest, call - 1 - r.call}) {
				t.Fatalf("%+v is answered as %+v, %t", r, got, ok)
			}
			if last {
				if got, ok := p.Take(r.id); ok {
					t.Fatalf("%+v is answered again as %+v", r, got)
				}
			}
		}
		var want, got []int
		for _, r := range owed {
			want = append(want, r.call)
		}
		for call := range p.All() {
			got = append(got, *call)
		}
		if want = slices.Compact(want); !slices.Equal(got, want) || p.Len() != len(want) {
			t.Fatalf("%d are pending, %v, and should be %v", p.Len(), got, want)
		}
	}
}

func TestAReplyToNothingIsRefused(t *testing.T) {
	var p Pending[string]
	id := p.Add("call", 2)
	for _, wrong := range []ID{id + 2, id + MaxGroup, id - MaxGroup} {
		if a, ok := p.Take(wrong); ok {
			t.Errorf("id %d was taken for %+v", wrong, a)
		}
	}
}

func TestAChainIsBrokenOnlyAfterItsFirstRefusal(t *testing.T) {
	first := NewChain()
	second, third := first.Next(), first.Next().Next()
	third.Break()
	second.Break()
	third.Break()
	if first.IsBroken() || second.IsBroken() || !third.IsBroken() {
		t.Errorf("broken: %t, %t, %t", first.IsBroken(), second.IsBroken(), third.IsBroken())
	}
}
