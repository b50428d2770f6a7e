package wire

import "testing"

func TestOnlyACommandsOwnErrorCountsAsItsAnswer(t *testing.T) {
	for code := range Codes {
		if own := code == Err || code >= Guarded; (Errorf(code, "x").Verdict() == Answered) != own {
			t.Errorf("%v has the wrong verdict, or none", code)
		}
	}
}
