package legacy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/store/witness"
)

const (
	formatVersion = 2
	// The map's keys are stored after dataPrefix. positionKey has the version, the number of the last commit
	// that the tables hold, and the salt of the logs.
	dataPrefix  = 'd'
	positionKey = "p"
	// cachedFiles is beside those that the one reader holds open, which are a table for each checkpoint.
	cachedFiles = 64
)

// Read visits every entry in the order of the keys, until visit fails, and returns the number of the last commit.
// It changes nothing. The caller has locked the directory.
func Read(disk vfs.FS, dir string, visit func(key, value []byte) error) (commits uint64, err error) {
	defer func() {
		// That is how Pebble answers some kinds of damage.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("storage engine: %v", cause)
		}
	}()
	db, err := pebble.Open(dir, &pebble.Options{FS: locked{disk}, ReadOnly: true, DisableWAL: true, DisableTableStats: true,
		MaxOpenFiles: cachedFiles, CacheSize: 1 << 20, Logger: silence{},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}})
	if err != nil {
		return 0, err
	}
	// The logs are laid over the tables in memory.
	logged := db.NewIndexedBatch()
	commits, err = readLogs(db, files{disk, dir}, logged)
	if err == nil {
		err = visitAll(logged, visit)
	}
	return commits, errors.Join(err, logged.Close(), db.Close())
}

type locked struct{ vfs.FS }

func (locked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

type silence struct{}

func (silence) Infof(string, ...any)              {}
func (silence) Errorf(string, ...any)             {}
func (silence) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

type files struct {
	disk vfs.FS
	dir  string
}

// read returns nil for a file that is missing.
func (f files) read(name string) ([]byte, error) {
	file, err := f.disk.Open(f.disk.PathJoin(f.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func readLogs(db *pebble.DB, dir files, onto *pebble.Batch) (commits uint64, err error) {
	testimony, err := dir.read(witness.Name)
	if err != nil {
		return 0, err
	}
	newest, _ := witness.Read(bytes.NewReader(testimony))
	commits, salt, found, err := readPosition(db)
	if err != nil {
		return 0, err
	}
	// The logs and the witness were made after the first checkpoint, and before the first commit.
	begun := testimony != nil
	var frames []frame
	for _, name := range logNames {
		contents, err := dir.read(name)
		if err != nil {
			return 0, err
		}
		begun = begun || contents != nil
		frames = append(frames, framesIn(contents, salt)...)
	}
	if begun && !found {
		return 0, errors.New("it has a log but no checkpoint")
	} else if !begun && commits > 0 {
		return 0, errors.New("its logs are missing")
	}

	// Frames overlap, but applying a run of commits a second time changes nothing.
	slices.SortFunc(frames, func(a, b frame) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last)) })
	for _, f := range frames {
		if newest = max(newest, f.last); f.first <= commits+1 && f.last > commits {
			if err := apply(f.changes, onto); err != nil {
				return 0, err
			}
			commits = f.last
		}
	}
	if commits < newest {
		return 0, fmt.Errorf("only %d of its %d commits are left", commits, newest)
	}
	return commits, nil
}

func readPosition(db *pebble.DB) (commits, salt uint64, found bool, err error) {
	value, closer, err := db.Get([]byte(positionKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, 0, false, nil
	} else if err != nil {
		return 0, 0, false, err
	}
	defer closer.Close()
	r := codec.NewReader(value)
	if r.Uint() != formatVersion {
		return 0, 0, false, ErrFormat
	}
	return r.Uint(), r.Uint(), true, r.Finish()
}

// A frame starts on a block:
//
//	checksum of the rest (4), length of the changes (4), salt (8), first commit (8), last commit (8), changes
type frame struct {
	first, last uint64
	changes     []byte
}

func framesIn(log []byte, salt uint64) (frames []frame) {
	const headerBytes, blockBytes = 32, 4 << 10
	le, castagnoli := binary.LittleEndian, crc32.MakeTable(crc32.Castagnoli)
	for at := 0; at+headerBytes <= len(log); at += blockBytes {
		b := log[at:]
		size := headerBytes + int(le.Uint32(b[4:]))
		if le.Uint64(b[8:]) == salt && size <= len(b) && le.Uint32(b) == crc32.Checksum(b[4:size], castagnoli) {
			frames = append(frames, frame{le.Uint64(b[16:]), le.Uint64(b[24:]), b[headerBytes:size]})
		}
	}
	return frames
}

func apply(changes []byte, onto *pebble.Batch) (err error) {
	const set, remove, removeRange = 0, 1, 2
	stored := func(key []byte) []byte { return append([]byte{dataPrefix}, key...) }
	r := codec.NewReader(changes)
	for r.More() && err == nil {
		// In a removeRange, value is the end of the range.
		switch kind, key, value := r.UintUpTo(removeRange), r.Bytes(), r.Bytes(); {
		case kind == set:
			err = onto.Set(stored(key), value, nil)
		case kind == remove:
			err = onto.Delete(stored(key), nil)
		case bytes.Compare(key, value) < 0:
			err = onto.DeleteRange(stored(key), stored(value), nil)
		}
	}
	return errors.Join(err, r.Err())
}

func visitAll(all *pebble.Batch, visit func(key, value []byte) error) error {
	it, err := all.NewIter(&pebble.IterOptions{LowerBound: []byte{dataPrefix}, UpperBound: []byte{dataPrefix + 1}})
	if err != nil {
		return err
	}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err == nil {
			err = visit(it.Key()[1:], value)
		}
	}
	return errors.Join(err, it.Close())
}
