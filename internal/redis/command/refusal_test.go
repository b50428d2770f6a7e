package command

import "testing"

// Whoever finds the seat free and no reply saved comes before the request, which can then not be refused for that seat.
func TestARefusalIsTrueAtTheInstantThatItIsSaved(t *testing.T) {
	// The second request deletes a key, and so prepares without a check.
	for _, line := range []string{"CAS.DO r IFVER seat 0 SET seat ann", "CAS.DO r IFVER seat 0 DEL other"} {
		for _, abandoned := range []bool{false, true} {
			for run := range 24 {
				// In every other run, the check overtakes the open.
				steps, overtakes := run/2, run%2
				l := newLeader(t)
				l.say("SET seat bob")
				s := l.begin(line, 1)
				for i := 0; i < steps && len(s.steps) > 0; i++ {
					step := s.takeStep(overtakes * (len(s.steps) - 1))
					s.hear(step, l.serve(step))
				}
				if abandoned {
					l.settle()
				}
				l.expect("DEL seat => :1")
				seen := l.say("MGET seat r")
				if got := l.upTo("", s).outcome(); got[0] != '[' || seen == "_ _" && got[1] != '1' || l.Keys.Records().Marked != 0 {
					t.Errorf("%s: after %d steps MGET gives %s, and the request %s, with %+v left", line, steps, seen, got, l.Keys.Records())
				}
			}
		}
	}
}

func TestALoserLocksOnlyItsOwnKey(t *testing.T) {
	l := newLeader(t)
	l.say("SET a sold")
	s := l.begin("CAS.DO r IFVER b 0 IFVER a 0 SET a x SET b x", 1)
	for len(s.steps) > 0 {
		step := s.takeStep(0)
		s.hear(step, l.serve(step))
		l.expect("SET a sold => +OK\nSET b x => +OK\nDEL b => :1")
	}
	if s.outcome() != "[0 2]" || l.Keys.Records().Marked != 0 {
		t.Error(s.outcome(), l.Keys.Records())
	}
}
