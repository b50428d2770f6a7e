package scenario

import (
	"bytes"
	"encoding/xml"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// These are for correctness only: a scenario fails on a wrong answer, a view that goes
// backwards or stays pending, or nodes that disagree, and never on a missed target.
func TestSmallScenariosGiveNoWrongAnswer(t *testing.T) {
	for _, s := range All {
		edit, ok := map[string]func(*Config){
			"gossip":    func(c *Config) { c.Trials = 2 },
			"freeze":    func(c *Config) { c.Victim, c.Trials = "root", 2 },
			"cutoff":    func(c *Config) { c.Trials, c.Pause = 1, 500*time.Millisecond },
			"lag":       func(c *Config) { c.Victim, c.Trials = "node", 1 },
			"blackout":  func(c *Config) { c.Trials = 1 },
			"rebalance": func(c *Config) { c.Add, c.Faults = 2, true },
		}[s.Name]
		if !ok {
			continue
		}
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			cfg := Config{Binary: devtest.Binary(t), Dir: t.TempDir(), Progress: t.Output(), Nodes: 6, Ensembles: 32,
				Lease: 500 * time.Millisecond, Seats: 3000, Writes: 20, Quiet: time.Second, Pause: 2 * time.Second, Watch: time.Second}
			edit(&cfg)
			result, err := s.Run(t.Context(), cfg)
			result.Print(t.Output())
			devtest.Must(t, err)
			devtest.Must(t, result.Save(filepath.Join(t.TempDir(), s.Name)))
		})
	}
}

func TestChartsSurviveFlatEmptyAndZeroLines(t *testing.T) {
	charts := []Chart{{Title: "a < b"}, {LogX: true, LogY: true}, {}}
	charts[1].add("zero", 0, 0)
	charts[1].add("zero", 10, 3)
	charts[2].add("flat", 5, 0)
	image, err := draw(charts)
	devtest.Must(t, err)
	if err := xml.Unmarshal(image, new(struct{})); err != nil || bytes.Contains(image, []byte("NaN")) || bytes.Contains(image, []byte("Inf")) {
		t.Errorf("not a usable image (%v):\n%s", err, image)
	}
}
