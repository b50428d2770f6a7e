package core

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

// This file ties package wallclock to the rest of the node.

// ErrTimeUnknown means that the node does not know the time of day, for now.
var ErrTimeUnknown = errors.New("this node does not know the time: half of the fleet must be running, with clocks that agree")

// unknownPatience is how long a node may be without the time before its log says so.
const unknownPatience = 3 * time.Second

// clocks is what a node makes of its machine's.
type clocks struct {
	core     *Core
	wall     *wallclock.Clock
	wallNews wallNews
	// Odometer is for checkers to look at.
	Odometer odometer
}

// wallNews is what the peers and the log have been told about the time of day.
type wallNews struct {
	// told is set if there was a time at the last tick, and lapsed if some event since had none.
	told   bool
	lapsed atomic.Bool
	// unknownSince is zero while the time is known.
	unknownSince               mono.Time
	warnedUnknown, warnedWrong bool
}

// TimeOfDay returns the fleet's time, or zero if it is not known. Any goroutine may call it.
func (c *Core) TimeOfDay() table.Wall { return c.wall.At(c.cfg.Clock.Now()) }

// Timekeepers returns the nodes by whose clocks this one goes, for checkers to look at.
func (c *Core) Timekeepers() quorum.List { return c.wall.Members() }

// UnixSecond returns TimeOfDay in the unit of generations, or ErrTimeUnknown.
func (c *Core) UnixSecond() (uint32, error) {
	wall := c.TimeOfDay()
	if wall == 0 {
		return 0, ErrTimeUnknown
	}
	return uint32(wall / 1e6), nil
}

// roughTime is the time of day for display, where a guess is better than nothing.
func (c *Core) roughTime() table.Wall { return cmp.Or(c.TimeOfDay(), c.cfg.Clock.Read().System) }

// tickWall brings Env.Wall up to date, and reports whether the peers must tick because of it.
func (k *clocks) tickWall() bool {
	c := k.core
	news := &k.wallNews
	k.wall.Tick(c.cfg.Clock.Read())
	c.env.Wall = k.wall.At(c.env.Now)
	c.env.KnowsTime = k.wall.Status().Known
	told := c.env.Wall != 0
	changed := told != news.told || (told && news.lapsed.Load())
	news.told = told
	news.lapsed.Store(false)
	k.logWall()
	return changed
}

func (k *clocks) logWall() {
	c := k.core
	news, status, log := &k.wallNews, k.wall.Status(), c.cfg.Log
	if !status.Known {
		news.unknownSince = cmp.Or(news.unknownSince, c.env.Now)
		if !news.warnedUnknown && c.env.Now.Sub(news.unknownSince) >= unknownPatience {
			news.warnedUnknown = true
			log.Warn("this node does not know the time, so it refuses commands that need it, such as those on keys with EXAT or PXAT: half of the fleet must be in reach, with clocks that agree")
		}
		return
	}
	if news.warnedUnknown {
		log.Info("this node knows the time now")
	}
	news.unknownSince = 0
	news.warnedUnknown = false

	wrong := status.SystemError != 0
	if wrong && !news.warnedWrong {
		log.Warn("the system clock is wrong, so this node goes by the fleet's time: check NTP", "ahead_by", status.SystemError.Round(time.Millisecond))
	}
	if !wrong && news.warnedWrong {
		log.Info("the system clock agrees with the fleet's time again")
	}
	news.warnedWrong = wrong
}

// updateRoster must be called before the metadata that changed the roster can count as confirmed.
func (k *clocks) updateRoster() {
	c := k.core
	k.wall.SetRoster(wallclock.RosterOf(c.Meta(), c.env.Lost), c.Confirmed())
	c.env.Wall = k.wall.At(c.env.Now)
}

func isNode(rec meta.Record) bool {
	_, ok := rec.(*meta.Node)
	return ok
}

// Questions and answers travel with the heartbeats, since any wait behind data would blur them.
func (k *clocks) askTime(to quorum.NodeID, q wallclock.Question) {
	c := k.core
	c.buf = q.Append(c.start(tagTimeQuestion))
	c.transmit(to, LeaseTraffic, c.buf)
}

func (k *clocks) answerTime(to quorum.NodeID, q wallclock.Question) {
	c := k.core
	if a := k.wall.Answer(c.cfg.Clock.Read(), q); a != nil {
		c.buf = a.Append(c.start(tagTimeAnswer))
		c.transmit(to, LeaseTraffic, c.buf)
	}
}
