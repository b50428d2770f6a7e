package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/base/durable"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/store"
)

const (
	lockFile     = durable.LockFile
	identityFile = "identity"
	draftFile    = "identity.new"
	hostsFile    = "hosts"
	storeDir     = "store"

	// Format 1 differs only in its store, which is converted when it is opened.
	identityFormat, oldestIdentityFormat = 2, 1
)

// identity is whose data directory this is. It is one line of JSON and then its checksum.
type identity struct {
	Format int           `json:"format"`
	ID     quorum.NodeID `json:"id,string"`
	Name   string        `json:"name"`
	// Address is the advertised one. Only one process can answer there, so a copy of the
	// directory cannot vote beside the original.
	Address address.Address `json:"address"`
	// Claim is set between the two phases of an init.
	Claim claim `json:"claim,omitzero"`
	// Cluster is set once the store holds that cluster's metadata. From then on, a store
	// without it is damaged, not new.
	Cluster meta.ClusterID `json:"cluster,omitzero,string"`
	Removed bool           `json:"removed,omitzero"`
	// Stamp is compat.Standing.Stamp. It is set before the store holds anything, or else by the migration.
	Stamp compat.Version `json:"stamp,omitzero"`
}

// dataDir is a data directory that this process has locked.
type dataDir struct {
	path string
	lock io.Closer
	// disk replaces the identity file, once syncDraft has made the new one durable.
	disk      vfs.FS
	syncDraft func(*os.File) error
	identity
}

// lockDir waits a little, since a process that has just been killed holds its lock until the
// kernel has freed its memory. That can take any time, so a lock that stays held is no lasting refusal.
func lockDir(path, kind, flag string) (io.Closer, error) {
	for giveUp := time.Now().Add(2 * time.Second); time.Now().Before(giveUp); time.Sleep(20 * time.Millisecond) {
		lock, err := vfs.Default.Lock(filepath.Join(path, lockFile))
		if err == nil {
			return lock, nil
		} else if !store.IsHeld(err) {
			return nil, fmt.Errorf("locking the %s directory %s: %w", kind, path, err)
		}
	}
	return nil, fmt.Errorf("%s directory %s is in use by another process: stop that one, or give this node its own %s", kind, path, flag)
}

// openDataDir locks the directory, and makes it and its identity if it is new.
func openDataDir(disk vfs.FS, path, name string, at address.Address) (*dataDir, error) {
	if err := durable.MakeDir(path); err != nil {
		return nil, fmt.Errorf("making the data directory: %w", err)
	}
	lock, err := lockDir(path, "data", "--data")
	if err != nil {
		return nil, err
	}
	d := &dataDir{path: path, lock: lock, disk: disk, syncDraft: (*os.File).Sync}
	if err := d.load(name, at); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return d, nil
}

func (d *dataDir) load(name string, at address.Address) error {
	text, err := os.ReadFile(filepath.Join(d.path, identityFile))
	switch {
	case errors.Is(err, os.ErrNotExist) && d.hasStore():
		return d.damaged(errors.New("it has a store but no identity file"))
	case errors.Is(err, os.ErrNotExist):
		return d.save(identity{Format: identityFormat, ID: quorum.NodeID(randomID()), Name: name, Address: at})
	case err != nil:
		return err
	}
	line, intact := checkedLine(text)
	if !intact {
		return d.damaged(errors.New("its identity file fails its checksum"))
	}
	switch err := json.Unmarshal(line, &d.identity); {
	case d.Format < oldestIdentityFormat || d.Format > identityFormat:
		return refusal("data directory %s has format %d, and this binary reads format %d: run the release that wrote it", d.path, d.Format, identityFormat)
	case err != nil:
		return d.damaged(err)
	case d.Removed:
		return d.removed()
	case d.Name != name:
		return refusal("data directory %s belongs to node %s, not %s: start it with --name %[2]s, or give %[3]s its own --data", d.path, d.Name, name)
	case d.Address != at:
		return refusal("data directory %s belongs to the node at %s, and may not run at another address (%s), because a copy could vote beside the original: "+
			"start it at %[2]s, or stop the original and start with an empty directory under the same name", d.path, d.Address, at)
	case d.Cluster != 0 && !d.hasStore():
		return d.damaged(errors.New("its store is missing"))
	}
	if err := compat.Release.Check(d.stamp()); err != nil && (d.Cluster != 0 || d.Stamp != 0) {
		return d.unusable(err)
	}
	// The last process may have died after it had replaced the file, and before that was durable.
	return d.syncAfter(func() error { return nil })
}

// stamp returns the one that the directory has by the time that a node runs on it.
func (d *dataDir) stamp() compat.Version { return max(d.Stamp, compat.Base) }

// saveStamp also raises the format, which is all that releases 0.1 and 0.2 look at.
func (d *dataDir) saveStamp(stamp compat.Version) error {
	id := d.identity
	id.Format, id.Stamp = identityFormat, stamp
	return d.save(id)
}

// check fails if the next start would not find this node's identity, or if the lock no longer keeps others out. Any goroutine may call it.
func (d *dataDir) check(self quorum.NodeID) error {
	text, err := os.ReadFile(filepath.Join(d.path, identityFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if id, intact := parseIdentity(text); !intact || id.ID != self {
		return d.damaged(errors.New("its identity file has been removed or changed"))
	}
	if _, err := os.Stat(filepath.Join(d.path, lockFile)); err != nil {
		return fmt.Errorf("the data directory is no longer locked; start the node again: %w", err)
	}
	return nil
}

func (d *dataDir) storePath() string { return filepath.Join(d.path, storeDir) }

func (d *dataDir) hasStore() bool {
	entries, err := os.ReadDir(d.storePath())
	return len(entries) > 0 || err != nil && !errors.Is(err, os.ErrNotExist)
}

func (d *dataDir) damaged(cause error) error {
	return refusal("data directory %s is damaged: %v. To repair the node from its peers, move the directory aside and start again under the same name and address", d.path, cause)
}

func (d *dataDir) unusable(cause error) error {
	return refusal("cannot use data directory %s: %v", d.path, cause)
}

func (d *dataDir) removed() error {
	return refusal("node %s has been removed from its cluster, and data directory %s can never be used again: to add this machine as a new node, move the directory aside and start again. "+
		"But if the node has run from another directory since, such as the one beneath a mount point, start it on that one", d.Name, d.path)
}

// SetAsideIfRemoved renames a data directory whose node knows that it has been removed, and returns the new name.
// It deletes nothing, and leaves any other directory for the node to judge.
func SetAsideIfRemoved(path string) (aside string, err error) {
	path = filepath.Clean(path)
	text, _ := os.ReadFile(filepath.Join(path, identityFile))
	id, intact := parseIdentity(text)
	if !intact || !id.Removed {
		return "", nil
	}
	aside = fmt.Sprintf("%s.removed-%s", path, id.ID)
	if err := os.Rename(path, aside); err != nil {
		return "", err
	}
	return aside, durable.SyncDir(filepath.Dir(path))
}

// save replaces the identity, atomically and durably.
func (d *dataDir) save(id identity) error {
	err := d.draft(id)
	if err == nil {
		err = d.syncAfter(d.adoptDraft)
	}
	if err != nil {
		return fmt.Errorf("saving the node's identity: %w", err)
	}
	d.identity = id
	return nil
}

func (d *dataDir) adoptDraft() error {
	return d.disk.Rename(filepath.Join(d.path, draftFile), filepath.Join(d.path, identityFile))
}

// syncAfter opens the directory first, so that a lack of descriptors leaves no change unsynced.
func (d *dataDir) syncAfter(change func() error) error {
	dir, err := d.disk.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(change(), dir.Sync(), dir.Close())
}

// draft writes over any earlier draft in place, which therefore reserves the room for the next save.
func (d *dataDir) draft(id identity) error {
	line, err := json.Marshal(id)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(filepath.Join(d.path, draftFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	size, err := f.Write(withChecksum(line))
	return errors.Join(err, f.Truncate(int64(size)), d.syncDraft(f), f.Close())
}

func withChecksum(line []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", line, crc32.ChecksumIEEE(line))
}

func parseIdentity(text []byte) (id identity, intact bool) {
	line, intact := checkedLine(text)
	intact = intact && json.Unmarshal(line, &id) == nil
	return id, intact
}

func checkedLine(text []byte) (line []byte, intact bool) {
	line, _, _ = bytes.Cut(text, []byte("\n"))
	return line, bytes.Equal(text, withChecksum(line))
}

// randomID is never zero. The generator is ChaCha8, seeded by the operating system.
func randomID() uint64 { return max(rand.Uint64(), 1) }
