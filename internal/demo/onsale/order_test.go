package onsale

import (
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/client"
)

type fakePool struct {
	capacity, leaked int64
	claims           []string
}

func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

func (s *fakeStore) sums() (held, sold int64) {
	s.pool.claims = slices.DeleteFunc(s.pool.claims, func(key string) bool {
		e := s.get(key, time.Now())
		switch amount := number(string(e.Value)); {
		case e.Version == 0 && s.slips(leaks):
			s.pool.leaked++
		case e.expiry.IsZero():
			sold += amount
		default:
			held += amount
		}
		return e.Version == 0
	})
	return held + s.pool.leaked, sold
}

// command knows only the commands that a sale sends.
func (s *fakeStore) command(op *Op) any {
	if op.Command[0] == "PTTL" {
		return s.timeLeft(op.Command[1])
	}
	held, sold := s.sums()
	left := s.pool.capacity - held - sold
	switch words := op.Command; words[0] {
	case "POOL.SET":
		s.pool.capacity = number(words[2])
		return "OK"
	case "POOL.GET":
		return []any{s.pool.capacity, held, sold}
	case "CAS.SET":
		if reply := s.clauses([]string{"IFVER", words[1], words[2], "PERSIST", words[1]}, 0, left); reply[0] == int64(1) {
			return reply[1]
		}
		return nil
	case "CAS.DEL":
		return s.clauses([]string{"IFVER", words[1], words[2], "DEL", words[1]}, 0, left)[0]
	case "EVAL":
		return s.clauses([]string{"DEL", words[3]}, 0, left)[0]
	case "CAS.DO":
		return s.clauses(words[2:], op.TTL, left)
	case "POOL.TAKE":
		if reply := s.clauses(words, op.TTL, left); reply[0] == int64(1) {
			return []any{reply[1], max(left-number(words[3]), 0)}
		}
		return nil
	}
	panic("a sale does not send " + op.Command[0])
}

func (s *fakeStore) clauses(words []string, ttl time.Duration, left int64) []any {
	s.version++
	reply, changes, alone := []any{int64(1)}, map[string]fakeEntry{}, len(words) == 2
	for clause := int64(1); len(words) > 0; clause++ {
		verb := words[0]
		if verb == "TAKE" || verb == "POOL.TAKE" {
			verb, words = "TAKE", words[1:]
		}
		key, length := words[1], 2
		old := s.get(key, time.Now())
		e, fails := fakeEntry{Item: client.Item{Value: old.Value, Version: s.version}}, false
		switch verb {
		case "IFVER":
			length, fails = 3, int64(old.Version) != number(words[2])
		case "DEL":
			e, fails = fakeEntry{}, alone && old.Version == 0
		case "PERSIST":
			if fails = old.Version == 0; s.slips(losesClaims) {
				e.expiry = old.expiry
			}
		default:
			if e.Value, length = []byte(words[2]), 3; len(words) > 3 && words[3] == "PX" {
				e.expiry, length = time.Now().Add(ttl), 5
			}
			fails = verb == "TAKE" && (number(words[2]) > left && !s.slips(oversells) || s.slips(refusesTakes))
		}
		if words = words[length:]; fails {
			return []any{int64(0), clause}
		} else if verb != "IFVER" {
			changes[key], reply = e, append(reply, int64(e.Version))
		}
	}
	for key, e := range changes {
		if len(changes) > 1 && s.slips(tearsBaskets) {
			continue
		}
		if s.entries[key] = e; number(string(e.Value)) > 0 && !slices.Contains(s.pool.claims, key) {
			s.pool.claims = append(s.pool.claims, key)
		}
	}
	return reply
}

func saleWithPool(f flaw, basket, capacity int) Config {
	store := newFakeStore(f)
	// Requests in doubt would blur the sums by more than a flaw does.
	store.quiet = f != flawless
	c := smallSale(store)
	c.Basket, c.Standing, c.Pool, c.Claims, c.Concurrency, c.Duration = basket, 0.5, capacity, 0, 16, 3*time.Second
	return c
}

func TestACorrectStorePassesWithAPool(t *testing.T) {
	for _, basket := range []int{0, 3} {
		for _, capacity := range []int{100, 1_000_000} {
			synctest.Test(t, func(t *testing.T) {
				r := run(t, saleWithPool(flawless, basket, capacity))
				if s := r.Summary; r.Err() != nil || s.Standing.Count == 0 || s.Standing.Count == s.Holds.Count {
					t.Errorf("baskets of %d, and a pool of %d: %v, %+v", basket, capacity, r.Err(), s)
				}
			})
		}
	}
}

func TestEarlierClaimsAreThereThroughoutASale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFakeStore(flawless)
		c := smallSale(store)
		store.quiet, c.Standing, c.Claims, c.Writes = true, 1, 3000, 0
		if r := run(t, c); r.Err() != nil || r.Audit.Pool.Held != 3000 || r.Summary.Holds.Count != 0 {
			t.Errorf("got %v, %+v and %+v", r.Err(), r.Audit.Pool, r.Summary)
		}
	})
}

func TestEveryFlawOfPoolsAndBasketsIsCaught(t *testing.T) {
	for name, test := range map[string]struct {
		flaw             flaw
		basket, capacity int
		fault            Fault
	}{
		"oversale":            {oversells, 0, 100, Oversale},
		"oversale in baskets": {oversells, 3, 100, Oversale},
		"leak":                {leaks, 0, 1_000_000, WrongSum},
		"leak in baskets":     {leaks, 3, 1_000_000, WrongSum},
		"too few":             {refusesTakes, 3, 1_000_000, FalseRefusal},
		"sold claim ends":     {losesClaims, 0, 1_000_000, LostHold},
		"torn basket":         {tearsBaskets, 3, 1_000_000, LostHold},
	} {
		synctest.Test(t, func(t *testing.T) {
			if r := run(t, saleWithPool(test.flaw, test.basket, test.capacity)); r.Verdict.Wrong[test.fault] == 0 {
				t.Errorf("%s: found %v, but no %s", name, r.Verdict.Wrong, test.fault)
			}
		})
	}
}
