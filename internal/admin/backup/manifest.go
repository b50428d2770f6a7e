package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/brightgate/tutti/internal/base/durable"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/table"
)

const (
	manifestName = "manifest.json"
	// claimName is the manifest's name while the backup is being made.
	claimName = "unfinished"
	// Format 1 lacks only the settings and the timers that are durations, so it is read as it is.
	// Format 3 adds only the closed slots. Format 4 adds guards, cancellations, reserves, feeds and the notes of version 3's baskets.
	// Format 5 adds the forms of version 4.
	format = 5
)

// Manifest describes a backup. It is written last, so a directory without one is incomplete.
type Manifest struct {
	Format int `json:"format"`
	// Cluster, Ensembles and Peers are those of the cluster that was copied.
	Cluster   string `json:"cluster"`
	Ensembles int    `json:"ensembles"`
	Peers     int    `json:"peers"`
	// Settings is nil in format 1.
	Settings *Settings `json:"settings,omitempty"`
	Users    []User    `json:"users,omitempty"`
	// Feeds has their terms, which the ensembles may not have taken up yet. Their entries and groups are in the files.
	Feeds []meta.Feed `json:"feeds,omitempty"`
	// Every ensemble was captured at one instant, which is Started, by the cluster's clocks. In format 1,
	// each was captured at an instant of its own, from Started to Finished.
	Started  time.Time `json:"started"`
	Finished time.Time `json:"finished"`
	// Closed has the slots that were waiting for `tutti open` when the backup began. They may lack writes from long before Started.
	Closed slot.Runs `json:"closed_slots,omitempty"`
	// Files has one for each ensemble that had keys or feeds.
	Files []File `json:"files"`
	// SHA256 covers the rest of the manifest.
	SHA256 string `json:"sha256"`
}

// Settings is the rest of what a restore takes over from the cluster that was copied; see meta.Cluster.
type Settings struct {
	Lease              time.Duration `json:"lease_ns"`
	HealAfter          time.Duration `json:"heal_after_ns"`
	ResumeAfter        time.Duration `json:"resume_after_ns"`
	ResumeWithMajority bool          `json:"resume_with_majority,omitzero"`
	meta.Zoning
	// Version is the least at which a cluster can hold the keys.
	Version compat.Version `json:"cluster_version,omitzero"`
	// Generation is that of the cluster's name, and so zero unless it has given up data.
	Generation uint32 `json:"generation,omitzero"`
}

// User is a named user without its passwords. A reader may make a backup, and must get no hash; and a restore must not
// bring back a password that has since been revoked.
type User struct {
	Name      string   `json:"name"`
	Role      string   `json:"role"`
	Prefixes  []string `json:"prefixes,omitempty"`
	MaxMemory int64    `json:"max_memory,omitzero"`
	MaxWrites int64    `json:"max_writes,omitzero"`
}

// File describes the keys of one ensemble.
type File struct {
	Ensemble int `json:"ensemble"`
	Keys     int `json:"keys"`
	// Bytes is the size of the keys and values, and Newest their highest version.
	Bytes  int       `json:"bytes"`
	Newest table.Seq `json:"newest_version"`
	// FeedBytes is the size of the feeds' entries and groups, which are no keys.
	FeedBytes int `json:"feed_bytes,omitzero"`
	// HasJobs is set if it has the list of imports and deletes, which is no key either.
	HasJobs bool   `json:"has_jobs,omitzero"`
	SHA256  string `json:"sha256"`
}

func (f *File) path(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("%05d.keys", f.Ensemble))
}

func (f *File) add(e table.Entry) {
	if f.Newest = max(f.Newest, e.Version); e.OfFeeds() {
		f.FeedBytes += len(e.Key) + len(e.Value)
	} else if e.Form() == table.JobsForm {
		f.HasJobs = true
	} else {
		f.Keys, f.Bytes = f.Keys+1, f.Bytes+len(e.Key)+len(e.Value)
	}
}

func (f *File) isEmpty() bool { return f.Keys == 0 && f.FeedBytes == 0 && !f.HasJobs }

// Total adds up the files.
func (m *Manifest) Total() (total File) {
	for _, f := range m.Files {
		total.Keys, total.Bytes, total.FeedBytes = total.Keys+f.Keys, total.Bytes+f.Bytes, total.FeedBytes+f.FeedBytes
		total.Newest = max(total.Newest, f.Newest)
	}
	return total
}

// leastFormat lets a cluster that goes back from an unfinished upgrade read the backups that were made meanwhile.
func (m *Manifest) leastFormat() int {
	if m.Settings == nil || m.Settings.Version <= compat.Base {
		return 4
	}
	return format
}

// ID tells backups apart. It is never zero.
func (m *Manifest) ID() uint64 { return binary.BigEndian.Uint64(m.checksum()) | 1 }

func (m *Manifest) checksum() []byte {
	rest := *m
	rest.SHA256 = ""
	encoded, _ := json.Marshal(rest)
	sum := sha256.Sum256(encoded)
	return sum[:]
}

// hasChecksum goes by a manifest's text, which may have fields that only a later release knows.
func hasChecksum(manifest []byte, sum string) bool {
	var rest bytes.Buffer
	err := json.Compact(&rest, bytes.Replace(manifest, []byte(sum), nil, 1))
	return err == nil && fmt.Sprintf("%x", sha256.Sum256(rest.Bytes())) == sum
}

// write completes a backup whose files are all synced, given the file that claimed its directory.
func (m *Manifest) write(dir string, f *os.File) error {
	m.Format = m.leastFormat()
	m.SHA256 = hex.EncodeToString(m.checksum())
	out := json.NewEncoder(f)
	out.SetIndent("", " ")
	if err := errors.Join(out.Encode(m), f.Sync(), durable.SyncDir(dir), stillOwn(f)); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), filepath.Join(dir, manifestName)); err != nil {
		return err
	}
	return errors.Join(syncDir(dir), syncParents(dir))
}

// syncDir is a variable so that a test can see what a power cut would spare.
var syncDir = durable.SyncDir

// syncParents makes the way to a directory durable. Whoever made the parents may not have synced them yet, and
// mkdir -p never does. It passes over those that cannot be synced, as ones that are read-only or closed to this user.
func syncParents(dir string) error {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	for err == nil && dir != filepath.Dir(dir) {
		dir = filepath.Dir(dir)
		err = syncDir(dir)
		if errors.Is(err, os.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
			err = nil
		}
	}
	return err
}

func readManifest(dir string) (*Manifest, error) {
	encoded, err := os.ReadFile(filepath.Join(dir, manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s: it is not a backup, or one that never finished", dir, manifestName)
	} else if err != nil {
		return nil, err
	}
	m := new(Manifest)
	switch err := json.Unmarshal(encoded, m); {
	case err != nil:
		return nil, damaged(manifestName, err)
	case m.Format > format:
		return nil, errNewer(m.Format)
	case !hasChecksum(encoded, m.SHA256):
		return nil, damaged(manifestName, errChecksum)
	}
	return m, nil
}

var (
	errChecksum = errors.New("its checksum is wrong")
	errDamaged  = errors.New("the backup is damaged")
)

func errNewer(format int) error {
	return fmt.Errorf("the backup has format %d, which needs a newer tutti", format)
}

func damaged(file string, cause error) error {
	return fmt.Errorf("%w, so use another copy: %s: %w", errDamaged, filepath.Base(file), cause)
}
