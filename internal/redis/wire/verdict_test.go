package wire

import "testing"

func TestOnlyACommandsOwnErrorCountsAsItsAnswer(t *testing.T) {
	for code := range Codes {
		if own := code == Err || code >= Guarded; (Errorf(code, "x").Verdict() == Answered) != own {
			t.Errorf("%v has the wrong verdict, or none", code)
		}
	}
	for reply, want := range map[string]Verdict{
		"-MOVED 1 a:1\r\n":       Passing,
		"-TIMEOUT who knows\r\n": Unknown,
		"+TIMEOUT who knows\r\n": Answered,
		"*1\r\n-MOVED 1 a:1\r\n": Answered,
		"-MOVEDX 1\r\n":          Answered,
	} {
		if got := Judge([]byte(reply)); got != want {
			t.Errorf("the verdict of %q is %d, want %d", reply, got, want)
		}
	}
}
