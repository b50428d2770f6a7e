package basket

import (
	"bytes"
	"testing"
	"time"
)

func TestOnlyATakeFromAPoolThatHasJustHadPlentyGoesUnchecked(t *testing.T) {
	var plenty Plenty
	for i, story := range []struct {
		clauses string
		left    int64
		checked bool
	}{
		{"SET a 1 TAKE {p} {p}1 1", 999, true},
		{"SET a 1 TAKE {p} {p}1 1", 999, false},
		{"TAKE {p} {p}1 1 SET a 1", 999, false},
		{"SET a 1 IFVER {p}2 0 TAKE {p} {p}1 1", 999, true},
		{"SET a 1 TAKE {p} {p}1 1", TooFew, false},
		{"SET a 1 TAKE {p} {p}1 1", 9, true},
		{"SET a 1 TAKE {p} {p}1 1", TooFew, true},
	} {
		r, err := Parse(bytes.Fields([]byte("CAS.DO r " + story.clauses)))
		if err != nil {
			t.Fatal(err)
		}
		r.Plenty = &plenty
		r.Ensembles = 1
		c, checked := NewCoordinator(r, [16]byte{}, time.Second), false
		for steps := c.Start(); len(steps) > 0; {
			s, reply := steps[0], Reply{}
			switch s.Command {
			case CheckCommand, PrepareCommand:
				var vote Vote
				atPool := bytes.HasPrefix(s.Args[1], []byte("{p}"))
				if atPool {
					vote.Left = []int64{story.left}
				}
				if atPool && story.left == TooFew {
					vote.Failed = 1
				}
				reply.Body, checked = vote.Append(nil), checked || atPool && s.Command == CheckCommand
			case OpenCommand:
				reply.Body = (&Ruling{Standing: Begun}).Append(nil)
			case DecideCommand:
				reply.Body = (&Ruling{Standing: Accepted}).Append(nil)
			}
			steps = append(steps[1:], c.Handle(s, reply, 0)...)
		}
		result, fate, known := c.Outcome()
		if !known || fate != Answered || result.Applied() == (story.left == TooFew) || checked != story.checked {
			t.Errorf("request %d: the fate is %v, the result %+v, and checked is %v", i, fate, result, checked)
		}
	}
}
