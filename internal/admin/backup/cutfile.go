package backup

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"
)

// A cutFile is one file in a follower's directory: pieces, and then a trailer. It has either all the keys of a cut, or
// the changes since the cut before. It gets its name once it is complete and durable, and never changes afterwards.
type cutFile struct {
	// number counts the directory's cuts.
	number int
	// at is the cut's instant, rounded up to whole milliseconds.
	at time.Time
	// cluster is the cluster's full name, which changes when it gives up data.
	cluster string
	whole   bool
}

const (
	timeInName = "20060102T150405.000Z"
	// unfinishedSuffix ends the name of a file that is being written.
	unfinishedSuffix = ".unfinished"
)

var cutFileName = regexp.MustCompile(`^(\d{12})_([^_]+)_([^_]+)\.(whole|changes)$`)

// path sorts by number, and has a cut's whole file after its changes.
func (f cutFile) path(dir string) string {
	kind := "changes"
	if f.whole {
		kind = "whole"
	}
	return filepath.Join(dir, fmt.Sprintf("%012d_%s_%s.%s", f.number, f.at.Format(timeInName), f.cluster, kind))
}

// listCuts returns a directory's cut files, oldest first.
func listCuts(dir string) (files []cutFile, err error) {
	all, err := os.ReadDir(dir)
	for _, entry := range all {
		parts := cutFileName.FindStringSubmatch(entry.Name())
		if parts == nil {
			continue
		}
		f := cutFile{cluster: parts[3], whole: parts[4] == "whole"}
		f.number, _ = strconv.Atoi(parts[1]) // It is twelve digits.
		if f.at, err = time.Parse(timeInName, parts[2]); err != nil {
			return nil, damaged(entry.Name(), err)
		}
		if files = append(files, f); f.cluster != files[0].cluster {
			return nil, fmt.Errorf("%s has files of two clusters, %s and %s: move those with one of these names to another directory", dir, files[0].cluster, f.cluster)
		}
	}
	return files, err
}

// A trailer ends a cutFile. Its Manifest lists no Files.
type trailer struct {
	Manifest
	// Cut is the id that the nodes knew the cut by. Base is that of the cut before, or zero in a whole file.
	Cut  uint64 `json:"cut,string"`
	Base uint64 `json:"base,string"`
	// Pieces is the checksum of all the file's other pieces.
	Pieces uint64 `json:"pieces,string"`
}

// write makes the file from the pieces that fill writes, from any goroutines. It returns the file's size.
func (f cutFile) write(dir string, t trailer, fill func(io.Writer) error) (size int64, err error) {
	file, err := createNew(f.path(dir) + unfinishedSuffix)
	if err != nil {
		return 0, err
	}
	out := &pieceFile{buffer: bufio.NewWriterSize(file, blockBytes)}
	if err = fill(out); err == nil {
		t.Format, t.Pieces = t.leastFormat(), out.sum
		encoded, _ := json.Marshal(t)
		_ = append(beginPiece(nil, closing, 0, 0), encoded...).send(out) // Flush returns the same error.
		err = errors.Join(out.buffer.Flush(), file.Sync())
	}
	if err == nil {
		err = os.Rename(file.Name(), f.path(dir))
	}
	if err != nil {
		return 0, errors.Join(err, discard(file))
	}
	if err := errors.Join(file.Close(), syncDir(dir)); err != nil {
		// The next cut will have this one's number.
		return 0, errors.Join(err, os.Remove(f.path(dir)))
	}
	return out.size, nil
}

// pieceFile takes one whole piece in each Write.
type pieceFile struct {
	mu     sync.Mutex
	buffer *bufio.Writer
	sum    uint64
	size   int64
}

func (f *pieceFile) Write(p []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sum, f.size = piece(p).after(f.sum), f.size+int64(len(p))
	return f.buffer.Write(p)
}
