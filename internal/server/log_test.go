package server

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHundredElectionsTakeAFewLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		log := slog.New(Throttle(slog.NewTextHandler(&out, nil)))
		for i := range 100 {
			log.With("ensemble", i).Info("elected")
		}
		log.Warn("disk stalled")
		time.Sleep(2 * logWindow)
		synctest.Wait()
		log.Info("elected", "ensemble", "later")
		text := out.String()
		if lines := strings.Count(text, "\n"); lines != logBurst+3 {
			t.Errorf("%d lines:\n%s", lines, text)
		}
		for _, want := range []string{"more_like_this=95", "disk stalled", "later"} {
			if !strings.Contains(text, want) {
				t.Errorf("no %q in:\n%s", want, text)
			}
		}
	})
}
