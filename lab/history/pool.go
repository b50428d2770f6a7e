package history

import (
	"fmt"
	"strconv"
)

// This file is the model's part for pools. It keeps no sums: they are always counted afresh from the claims.

// Taking is the rest of a Claim.
type Taking struct {
	Pool string `json:"pool"`
	// Of, unless it is zero, is the capacity of the pool that is made if there is none.
	Of int64 `json:"of,omitempty"`
	// Left is what the answer said to be left, if it TellsLeft.
	Left      int64 `json:"left,omitempty"`
	TellsLeft bool  `json:"tellsLeft,omitempty"`
}

func (t Taking) String() string {
	s := t.Pool
	if t.Of != 0 {
		s += fmt.Sprint(" of ", t.Of)
	}
	if t.TellsLeft {
		s += fmt.Sprint(" leaving ", t.Left)
	}
	return s
}

// quantity reads the value of a pool or a claim. That of an absent one is zero.
func quantity(value string) int64 {
	n, _ := strconv.ParseInt(value, 10, 64)
	return n
}

// wants returns how much the operation asks of a pool.
func (op *Op) wants(pool string) (amount int64) {
	for _, a := range op.Keys {
		if a.Taking.Pool == pool {
			amount += quantity(a.Value)
		}
	}
	return amount
}

func (s state) sums(pool string) (held, sold int64) {
	for i := range s {
		switch c := &s[i]; {
		case c.pool != pool:
		case c.timer.setBy != nil:
			held += quantity(c.value)
		default:
			sold += quantity(c.value)
		}
	}
	return held, sold
}

// left is negative if the capacity has been lowered beneath the claims.
func (r rules) left(s state, pool string) int64 {
	held, sold := s.sums(pool)
	return quantity(s[r.index[pool]].value) - held - sold
}

// endEmptyPools is put off until somebody looks at a pool, as whoever makes a claim does.
func (r rules) endEmptyPools(s state, op *Op) {
	for _, a := range op.Keys {
		if c := &s[r.index[a.Key]]; c.transient && r.left(s, a.Key) == quantity(c.value) {
			*c = cell{version: c.version}
		}
	}
}

// showsSums reports whether the sums that an access saw, if any, are right.
func (s state) showsSums(a *Access) bool {
	if a.Saw.Shows&Sums == 0 {
		return true
	}
	held, sold := s.sums(a.Key)
	return a.Saw.Held == held && a.Saw.Sold == sold
}

// claim makes an absent key a claim, and reports whether the pool had enough.
func (r rules) claim(s state, c *cell, a *Access) bool {
	t := a.Taking
	if pool := &s[r.index[t.Pool]]; !pool.present && t.Of != 0 {
		*pool = cell{present: true, transient: true, value: strconv.FormatInt(t.Of, 10), version: pool.version + 1}
	} else if pool.exact {
		pool.version, pool.exact = pool.version+1, false
	}
	c.value, c.pool = a.Value, t.Pool
	return r.left(s, t.Pool) >= 0 && r.leaves(s, a)
}

// leaves reports whether an answer's count of what is left fits. It may be less by takes that were undecided.
func (r rules) leaves(s state, a *Access) bool {
	left := max(r.left(s, a.Taking.Pool), 0)
	return !a.Taking.TellsLeft || a.Taking.Left == left || r.spans && a.Taking.Left < left
}

// canLack reports whether an access can have been refused because too few were left.
func (r rules) canLack(s state, a *Access, op *Op) bool {
	return a.Then == Claim && !s[r.index[a.Key]].present && r.left(s, a.Taking.Pool) < op.wants(a.Taking.Pool)
}
