package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/snapshot"
	"github.com/brightgate/tutti/internal/store"
)

// NewConverter returns what a store needs to open the data of an earlier release. Nothing is changed
// unless permit, which is shown the metadata and how much memory the keys need, returns nil.
func NewConverter(permit func(_ *meta.State, memory int64) error) store.Converter {
	return &converter{permit: permit}
}

type converter struct {
	core.OldImage
	permit func(*meta.State, int64) error
}

func (c *converter) Converted(save func(partition int, record []byte)) (store.Source, error) {
	memory, _ := c.Needs()
	return c.OldImage.Converted(diskFunc(save), func(state *meta.State) error { return c.permit(state, memory) })
}

func (c *converter) MayGrowTo() int64 {
	_, disk := c.Needs()
	return disk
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
	disk.OnProgress(n.core.Syncs.Progressed)
	catchUp := time.NewTimer(0)
	defer catchUp.Stop()
	for {
		select {
		case <-n.sync:
		case <-catchUp.C:
		case <-n.closing.Done():
			return
		}
		if err := disk.Err(); err != nil {
			n.fail(err)
			return
		}
		n.batching.awaitSync(n.clock)
		if batch, saving := n.cut(); batch != nil {
			n.batching.beginSync(n.clock.Now(), batch.Len())
			// After a failed sync nothing is known of the disk, and a retry could falsely succeed.
			if err := n.commit(batch); err != nil {
				n.fail(fmt.Errorf("cannot write to the disk: %w", err))
				return
			}
			n.judgeDisk()
			n.core.Syncs.Done()
			n.lanes.visit(saving, func(_ int, l *lane) { l.core.Synced() })
			n.batching.endSync(n.clock.Now(), n.lanes.unsaved())
			n.syncIfNeeded()
		}
		n.sendFrames()
		if wait, behind := disk.CatchUpIn(); behind {
			catchUp.Reset(wait)
		}
	}
}

// cut makes a batch of what is due of the snapshot, and of the lanes' open batches. It also returns the lanes
// that had anything. The batch is nil if there is nothing to save.
func (n *Node) cut() (batch *store.Batch, saving laneSet) {
	disk, syncs := n.cfg.Store, &n.core.Syncs
	n.judgeDisk()
	batch = disk.NewBatch()
	batch.Awaited = n.lanes.unsaved()
	source := func(from snapshot.Cursor, bytes int) snapshot.Cursor { return syncs.Snapshot(batch, from, bytes) }
	for disk.Snapshot(batch, source) {
		batch.Awaited = n.lanes.unsaved()
	}
	// Whoever has called for a sync so far gets this one.
	select {
	case <-n.sync:
	default:
	}
	n.lanes.visit(n.lanes.all(), func(i int, l *lane) {
		if l.core.Cut() {
			batch.Join(l.batch)
			l.batch = disk.NewBatch()
			l.unsaved.Store(0)
			saving |= 1 << i
		}
	})
	if saving == 0 && batch.Discard() {
		return nil, 0
	}
	end := disk.NewBatch()
	syncs.Stamp(end)
	batch.Join(end)
	return batch, saving
}

// judgeDisk tells the store how large the data is, and the core what the disk has room for.
func (n *Node) judgeDisk() {
	disk := n.cfg.Store
	n.judging.Lock()
	defer n.judging.Unlock()
	disk.Expect(n.core.DiskHolds(), n.core.DiskNeeds())
	// Peers learn of it with the next tick, and a small disk can fill before that is due.
	signalIf(n.core.SetDiskRoom(disk.Room()), n.heartbeats.tickNow)
	n.core.SetDiskCapacity(disk.Capacity())
	n.core.SetDiskBrim(disk.Brim())
	n.core.SetDiskCredit(disk.Credit(n.core.TakeWantedCredit()))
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
