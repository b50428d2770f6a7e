package recent

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAnswerIsFoundOnceForAsLongAsItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var v Value[int]
		looks := 0
		for i := range 100 {
			if got := v.Get(func() (time.Duration, int) { looks++; return time.Second, looks }); got != 1+i/10 {
				t.Fatalf("after %d tenths of a second the answer is that of look %d", i, got)
			}
			time.Sleep(time.Second / 10)
		}
	})
}
