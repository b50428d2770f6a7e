package core

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// odometerSaveGap is the most running time that a reboot can take off the elapsed clocks of a node's peers.
const odometerSaveGap = time.Second

// odometer keeps the node's elapsed.Odometer on disk. That is one record, however many peers the node has.
type odometer struct {
	elapsed.Odometer
	core   *Core
	saveAt mono.Time
}

// tick saves the odometer of a node that has nothing else to save, unless no timer depends on it. Heartbeats
// make a tick several times in each lease.
func (o *odometer) tick() {
	c := o.core
	if c.env.Now < max(o.saveAt, c.whole.disk.cutAt.Add(odometerSaveGap)) {
		return
	}
	o.saveAt = c.env.Now.Add(odometerSaveGap)
	if slices.ContainsFunc(c.hosted, func(h *hosted) bool { return h.Keys.HasDurations() }) {
		c.home.open.saved++ // Every batch has the odometer.
	}
}

func (cfg *Config) waypoint() elapsed.Waypoint {
	_, awake := cfg.Clock.Awake()
	return elapsed.Waypoint{Oscillator: cfg.Oscillator, Awake: awake, System: int64(cfg.Clock.Read().System)}
}
