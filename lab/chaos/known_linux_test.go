//go:build long

package chaos

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Seven copies of one part of TestSlice share a core, each with its cluster and its clients.
func TestKnownT4ServiceGoesOnWhenEveryProcessIsStarved(t *testing.T) {
	const copies = 7
	var allowed unix.CPUSet
	devtest.Must(t, unix.SchedGetaffinity(0, &allowed))
	core := 0
	for !allowed.IsSet(core) {
		core++
	}
	devtest.Binary(t) // The copies then find it in Go's cache.
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	outputs := make(chan []byte)
	for range copies {
		cmd := exec.CommandContext(ctx, "taskset", "-c", fmt.Sprint(core), os.Args[0], "-test.run", "TestSlice$/lags")
		cmd.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
		cmd.WaitDelay = time.Second
		go func() {
			out, _ := cmd.CombinedOutput()
			outputs <- out
		}()
	}
	var failure error
	for range copies {
		if outage := regexp.MustCompile(`an ensemble took no write for \S+`).Find(<-outputs); outage != nil {
			failure = fmt.Errorf("%s", outage)
			cancel()
		}
	}
	knownbug.Allow(t, "T4", failure)
}
