package node

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/store"
)

// NewConverter returns what a store needs to open the data of an earlier release.
func NewConverter() store.Converter { return new(converter) }

type converter struct{ core.OldImage }

func (c *converter) Converted(save func(partition int, record []byte)) (store.Source, error) {
	return c.OldImage.Converted(diskFunc(save))
}

type diskFunc func(partition int, record []byte)

func (f diskFunc) Save(partition int, record []byte) { f(partition, record) }

func load(s *store.Store, genesis meta.Delta) (*core.Image, error) {
	image := new(core.Image)
	err := s.Replay(image.Load)
	if err != nil || !image.Empty() || len(genesis.Records) == 0 {
		return image, err
	}
	batch := s.NewBatch()
	core.Seed(diskFunc(func(partition int, record []byte) {
		batch.Save(partition, record)
		err = errors.Join(err, image.Load(partition, record))
	}), genesis)
	if err != nil {
		return nil, err
	}
	return image, s.Commit(batch)
}

// syncBatches is the group commit: while one batch is being synced, the next one fills.
func (n *Node) syncBatches() {
	disk := n.cfg.Store
	var cutAt mono.Time
	catchUp := time.NewTimer(0)
	defer catchUp.Stop()
	for {
		select {
		case <-n.sync:
		case <-catchUp.C:
		case <-n.closing.Done():
			return
		}
		n.awaitNextSync(cutAt)
		if batch := n.cut(); batch != nil {
			cutAt = n.clock.Now()
			n.holdWhileSyncing(batch.Len())
			// After a failed sync nothing is known of the disk, and a retry could falsely succeed.
			if err := n.commit(batch); err != nil {
				n.fail(fmt.Errorf("cannot write to the disk: %w", err))
				return
			}
			n.mu.Lock()
			n.judgeDisk()
			n.core.Synced()
			n.holdUntil.Store(0)
			n.unlock()
		}
		if wait, behind := disk.CatchUpIn(); behind {
			catchUp.Reset(wait)
		}
	}
}

// cut adds what is due of the snapshot to the open batch, and takes that. It returns nil if there is nothing to save.
func (n *Node) cut() *store.Batch {
	disk := n.cfg.Store
	n.mu.Lock()
	defer n.mu.Unlock()
	n.judgeDisk()
	for disk.Snapshot(n.batch, n.core.Snapshot) {
		// Heartbeats and clients have their turn between two slices.
		n.mu.Unlock()
		runtime.Gosched()
		n.mu.Lock()
	}
	if !n.core.NeedsSync() {
		return nil
	}
	n.core.Cut()
	batch := n.batch
	n.batch = disk.NewBatch()
	return batch
}

// judgeDisk tells the store how large the data is, and the core what the disk has room for. The caller holds the lock.
func (n *Node) judgeDisk() {
	disk := n.cfg.Store
	disk.Expect(n.core.DiskHolds(), n.core.DiskNeeds())
	if n.core.SetDiskRoom(disk.Room()) {
		// Peers learn of it with the next tick, and a small disk can fill before that is due.
		n.armed = n.clock.Now()
		n.timer.Reset(0)
	}
	n.core.SetDiskCapacity(disk.Capacity())
}

// commit waits for room, however long that takes. To the core and to the other nodes, the disk has
// stalled meanwhile.
func (n *Node) commit(batch *store.Batch) error {
	for {
		err := n.cfg.Store.Commit(batch)
		if !errors.Is(err, store.ErrNoRoom) {
			return err
		}
		select {
		case <-time.After(50 * time.Millisecond):
		case <-n.closing.Done():
			return ErrClosed
		}
	}
}
