package store

import (
	"errors"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastPrefix = "BALLAST"
	// maxPieceBytes is as much ballast as an empty store wants.
	maxPieceBytes = 2 << 20
	// firstPause is how long the ballast is left alone after some was given up in vain.
	firstPause = 100 * time.Millisecond
)

// ballast is numbered pieces, each an empty file with blocks allocated to it. Blocks that it gives up
// go to whichever program writes next, and the one that has filled the disk may still be writing. So
// it never gives up more than one write needs, and keeps its pieces through a restart.
type ballast struct {
	fs         vfs.FS
	dir        string
	pieceBytes int64

	mu     sync.Mutex
	pieces int
	bytes  atomic.Int64
	// Nothing is spent before pausedUntil. The pause doubles each time that spending does not help,
	// until spending helps or the ballast grows again.
	pause       time.Duration
	pausedUntil time.Time
}

func pieceName(number int) string { return ballastPrefix + "-" + strconv.Itoa(number) }

// load takes over the pieces of the last process, as far as their numbers have no gap.
func (b *ballast) load() {
	names, _ := b.fs.List(b.dir)
	b.setPieces(0)
	strays := make(map[string]bool)
	for _, name := range names {
		if strings.HasPrefix(name, ballastPrefix) {
			strays[name] = true
		}
	}
	for strays[pieceName(b.pieces)] {
		delete(strays, pieceName(b.pieces))
		// A copy of a piece has no blocks. A failure means little, since some filesystems refuse
		// this when they are full, even for a file that has them all.
		_ = b.allocate(b.pieces)
		b.setPieces(b.pieces + 1)
	}
	for name := range strays {
		_ = b.fs.Remove(b.fs.PathJoin(b.dir, name))
	}
}

// grow adds as many whole pieces as the size allows. It does its best: a store works without ballast.
func (b *ballast) grow(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.bytes.Load()+b.pieceBytes <= bytes {
		if err := b.allocate(b.pieces); err != nil {
			_ = b.fs.Remove(b.path(b.pieces))
			return
		}
		b.setPieces(b.pieces + 1)
		// There was room for a piece, so nobody is taking every free byte any more.
		b.pause = 0
		b.pausedUntil = time.Time{}
	}
}

func (b *ballast) shrink(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.removeAbove(bytes)
}

// spend gives up some bytes, and reports whether it did.
func (b *ballast) spend(bytes int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.pieces == 0 || time.Now().Before(b.pausedUntil) {
		return false
	}
	b.removeAbove(b.bytes.Load() - bytes)
	return true
}

// noteOutcome is told whether the write for which bytes were spent still found no room.
func (b *ballast) noteOutcome(inVain bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if inVain {
		b.pause = max(2*b.pause, firstPause)
	} else {
		b.pause = 0
	}
	b.pausedUntil = time.Now().Add(b.pause)
}

func (b *ballast) removeAbove(bytes int64) {
	for b.pieces > 0 && b.bytes.Load() > bytes {
		b.setPieces(b.pieces - 1)
		_ = b.fs.Remove(b.path(b.pieces))
	}
}

func (b *ballast) allocate(number int) error {
	file, err := b.fs.OpenReadWrite(b.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, b.pieceBytes), file.Close())
}

func (b *ballast) setPieces(pieces int) {
	b.pieces = pieces
	b.bytes.Store(int64(pieces) * b.pieceBytes)
}

func (b *ballast) path(number int) string { return b.fs.PathJoin(b.dir, pieceName(number)) }
