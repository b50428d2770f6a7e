package workload

import (
	"testing"
	"time"
)

func TestLocksNoticesASecondHolder(t *testing.T) {
	var locks Locks
	grant := func(Command) bool { return true }
	work := func() { time.Sleep(time.Millisecond) }
	locks.Use("a", "ann", time.Hour, work, grant)
	locks.Use("a", "bob", time.Hour, work, grant)
	if v := locks.Verdict(); v.Checked != 2 || v.Broken != 0 {
		t.Errorf("one after the other: %+v", v)
	}
	locks.Use("a", "cy", time.Hour, func() { locks.Use("a", "di", time.Hour, work, grant) }, grant)
	if v := locks.Verdict(); v.Broken != 2 {
		t.Errorf("one within the other: %+v", v)
	}
}
