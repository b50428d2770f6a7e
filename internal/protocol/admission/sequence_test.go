package admission

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

// joining takes in a basket with some clauses.
func (s *Sequence) joining(t *testing.T, clauses string) *Place {
	t.Helper()
	r, err := basket.Parse(bytes.Fields(fmt.Appendf(nil, "CAS.DO request%d %s", s.joined, clauses)))
	if err != nil {
		t.Fatal(err)
	}
	p := new(Place)
	s.JoinSpan(p, r)
	return p
}

var (
	freely      = &basket.Precedence{}
	onlyRefusal = &basket.Precedence{OnlyRefusal: true}
	afterDelete = &basket.Precedence{AfterDelete: true}
)

// expectStart is given nil for a place that must wait.
func expectStart(t *testing.T, p *Place, want *basket.Precedence) {
	t.Helper()
	if got, starts := p.Start(); starts != (want != nil) || starts && got != *want {
		t.Fatalf("it is %t that it starts, with %+v, want %+v", starts, got, want)
	}
}

func TestHowABasketStartsBehindTwoOthers(t *testing.T) {
	for _, c := range []struct {
		earlier, later string
		want           *basket.Precedence
	}{
		{"TAKE {p} {p}a 1", "TAKE {p} {p}b 1", freely},
		{"TAKE {p} {p}a 1", "TAKE {p} {p}b 1 OF 4", nil},
		{"TAKE {p} {p}a 1", "DEL {p}b", freely},
		{"TAKE {p} {p}a 1", "DEL {p}a", nil},
		{"TAKE {p} {p}a 1", "RESIZE {p}b 2", nil},
		{"DEL {p}a", "TAKE {p} {p}b 1", freely},
		{"DEL {p}a", "TAKE {p} {p}b 1 MAX 4", afterDelete},
		{"IFEQ state open", "IFEQ state open", freely},
		{"IFEQ state open", "IFEQ state shut", nil},
		{"IFEQ state open", "IFEQ state open SET state shut", nil},
		{"IFVER seat 0 SET seat ann", "IFVER seat 0 SET seat bob", onlyRefusal},
		{"IFEQ seat free SET seat ann", "IFEQ seat free SET seat bob", onlyRefusal},
		{"IFVER seat 0 SET seat ann", "IFEQ seat ann SET seat sold", nil},
		{"IFEQ seat free SET seat free", "IFEQ seat free SET seat bob", nil},
		{"IFVER seat 0 SET seat ann DEL seat", "IFVER seat 0 SET seat bob", nil},
	} {
		t.Run(c.earlier+", then "+c.later, func(t *testing.T) {
			s := new(Sequence)
			s.joining(t, c.earlier)
			s.joining(t, c.earlier)
			expectStart(t, s.joining(t, c.later), c.want)
		})
	}
}

func TestACrowdIsTriedAgainAfterTwiceAsManyEachTime(t *testing.T) {
	s := new(Sequence)
	var crowd []*Place
	for range 100 {
		crowd = append(crowd, s.joining(t, "IFVER seat 0 SET seat mine IFVER other 0 SET other mine"))
	}
	last := crowd[len(crowd)-1]
	expectStart(t, crowd[1], nil)
	for _, leaving := range []int{1, 2, 4, 8, 16, 32, 36} {
		expectStart(t, last, onlyRefusal)
		last.Postpone()
		expectStart(t, last, nil)
		for i, rival := range crowd[:leaving] {
			if woken := slices.Contains(s.Leave(rival, 0), last); woken != (i == leaving-1) {
				t.Fatalf("it is %t that it is woken after %d of %d", woken, i+1, leaving)
			}
		}
		crowd = crowd[leaving:]
	}
	expectStart(t, last, freely)
}

func TestATakeThatWasPostponedWaitsForAllEarlierDeletes(t *testing.T) {
	s := new(Sequence)
	first, second, take := s.joining(t, "DEL {p}a"), s.joining(t, "DEL {p}b"), s.joining(t, "TAKE {p} {p}c 1 OF 4")
	s.joining(t, "DEL {p}d")
	take.Postpone()
	for _, release := range []*Place{second, first} {
		expectStart(t, take, nil)
		s.Leave(release, 7)
	}
	if expectStart(t, take, freely); take.Answered() != 7 {
		t.Errorf("its time counts from %d", take.Answered())
	}
}

func TestAnApproximateReadOfAPoolAndItsBasketsDoNotWaitForEachOther(t *testing.T) {
	for access, starts := range map[Access]bool{Glances: true, Reads: false} {
		s, read := new(Sequence), new(Place)
		s.joining(t, "TAKE {p} {p}a 1")
		s.joining(t, "DEL {p}b")
		var uses Footprint
		uses.Add(access, []byte("{p}"))
		s.Join(read, uses)
		if _, takes := s.joining(t, "TAKE {p} {p}c 1").Start(); read.MayStart() != starts || takes != starts {
			t.Errorf("with access %d, it is %t that the read starts, and %t that a later take does", access, read.MayStart(), takes)
		}
	}
}

func TestTheEndOfADeepPipelineOnOnePoolWaitsToStart(t *testing.T) {
	s := new(Sequence)
	var takes []*Place
	for i := range 1000 {
		takes = append(takes, s.joining(t, fmt.Sprintf("TAKE {p} {p}%d 1", i)))
	}
	last, ahead := takes[len(takes)-1], takes[:len(takes)-1]
	for ; len(ahead) > basket.LongestLine; ahead = ahead[1:] {
		expectStart(t, last, nil)
		s.Leave(ahead[0], 0)
	}
	expectStart(t, last, freely)
}
