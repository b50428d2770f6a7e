package core

import (
	"slices"
	"sync/atomic"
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
	return elapsed.Waypoint{Oscillator: cfg.Oscillator, Awake: awake}
}

// A Logbook shows that this very machine has saved a disk's last batch, and so that the disk's waypoint is of its oscillator.
// It is in memory that outlives the process but not the machine. A clone of the machine lacks every batch from after it was
// made, and its oscillator is as good as the original's for those before.
//
// Unlike a Token, it never takes over the stamp of a disk that it does not know.
type Logbook struct {
	// These are as in Token.
	synced, syncing atomic.Uint64
}

// resumeOdometer counts the time since the disk's last batch, if it is sure of that.
func resumeOdometer(cfg *Config, image *Image) elapsed.Odometer {
	book, now := cfg.Logbook, cfg.waypoint()
	if image.stamp != book.synced.Load() && image.stamp != book.syncing.Load() {
		return elapsed.Resume(image.mileage, now.Awake)
	}
	book.synced.Store(image.stamp) // The next batch may not reach the disk either.
	return elapsed.Resume(image.mileage, now.Awake-now.Since(image.waypoint))
}
