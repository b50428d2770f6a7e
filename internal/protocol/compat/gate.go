package compat

import (
	"sync"
	"sync/atomic"
)

// Gate says which formats one node may use. Any goroutine may call it.
//
// It keeps one rule: no byte of a version's formats is in a node, in memory or on disk, before its data directory has that
// version's stamp. A node makes such bytes only once InUse allows it. It gets them only from other nodes, which put
// their own InUse on every frame, and it reads no frame before Use has accepted that.
type Gate struct {
	release Range
	save    func(stamp Version) error
	saving  sync.Mutex
	// Neither ever falls, and inUse <= stamp <= release.Newest.
	inUse, stamp atomic.Uint32
}

// NewGate is given the stamp of a node's data directory, and a function that durably replaces it.
func NewGate(release Range, stamp Version, save func(stamp Version) error) *Gate {
	g := &Gate{release: release, save: save}
	g.stamp.Store(uint32(stamp))
	g.inUse.Store(uint32(release.Oldest))
	return g
}

// BaseGate returns the Gate of a node that knows only Base.
func BaseGate() *Gate { return NewGate(Range{Base, Base}, Base, nil) }

// InUse returns the newest version whose formats the node may write and send.
func (g *Gate) InUse() Version { return Version(g.inUse.Load()) }

// Standing returns what the root is to record of the node.
func (g *Gate) Standing() Standing { return Standing{g.release, Version(g.stamp.Load())} }

// Stamp shuts the releases that do not know v out of the data directory. It fails with ErrRelease if this is one of them.
func (g *Gate) Stamp(v Version) error { return g.raise(&g.stamp, v) }

// UseIfStamped is Use as far as that needs no disk, and so cannot fail.
func (g *Gate) UseIfStamped(v Version) { _ = g.Use(min(v, g.Standing().Stamp)) }

// Use is Stamp, and then lets the node use the formats of v. It waits for the disk only if the stamp is new.
func (g *Gate) Use(v Version) error { return g.raise(&g.inUse, v) }

func (g *Gate) raise(level *atomic.Uint32, v Version) error {
	if uint32(v) <= level.Load() {
		return nil
	}
	if err := g.release.Check(v); err != nil {
		return err
	}
	g.saving.Lock()
	defer g.saving.Unlock()
	if uint32(v) > g.stamp.Load() {
		if err := g.save(v); err != nil {
			return err
		}
		g.stamp.Store(uint32(v))
	}
	level.Store(max(level.Load(), uint32(v)))
	return nil
}
