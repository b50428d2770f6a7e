package chaos

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/devtest"
)

func TestThroughGateways(t *testing.T) {
	t.Parallel()
	cfg := Config{
		Binary: devtest.Binary(t), Dir: filepath.Join(t.TempDir(), "gateways"), Nodes: 5, Ensembles: 8, Gateways: 2,
		Lease: 500 * time.Millisecond, SaleRate: 100, Patience: devtest.Patience,
		Progress: func(line string) { t.Log(line) },
	}
	for i, names := range []string{"gateway-freeze", "stutter gateway-kill", "freeze gateway-freeze", "restart gateway-restart", "blackout"} {
		kinds, err := KindsNamed(strings.Fields(names)...)
		devtest.Must(t, err)
		e := Episode{Hold: 1500 * time.Millisecond}
		for _, k := range kinds {
			e.Faults = append(e.Faults, Fault{Kind: k, Aim: AtLeader, Count: 1, After: 100 * time.Millisecond, Seed: uint64(i)})
		}
		cfg.Schedule = append(cfg.Schedule, e)
	}
	result, err := Run(t.Context(), cfg)
	devtest.Must(t, err)
	devtest.Must(t, result.Verdicts.Err())
}
