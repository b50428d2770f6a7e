package server

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/compat"
)

// cachingDisk follows what a power cut could leave as the identity file of a real directory.
type cachingDisk struct {
	vfs.FS
	t    *testing.T
	path string
	// draft is what was last synced under that name.
	draft []byte
	// candidates has the durable identity file, and then those that have replaced it since the directory was synced.
	candidates [][]byte
	// beforeSync comes before that of a file or of the directory, and may prevent it.
	beforeSync func(ofDirectory bool) error
}

func (c *cachingDisk) read(name string) []byte {
	text, _ := os.ReadFile(filepath.Join(c.path, name))
	return text
}

func (c *cachingDisk) syncDraft(*os.File) error {
	if len(c.candidates) > 0 && !slices.Equal(c.read(identityFile), c.candidates[len(c.candidates)-1]) {
		c.t.Error("the identity file has been changed in place")
	}
	c.draft = c.read(draftFile)
	return c.beforeSync(false)
}

func (c *cachingDisk) Rename(from, to string) error {
	if !slices.Equal(c.draft, c.read(draftFile)) {
		c.draft = []byte("torn")
	}
	c.candidates, c.draft = append(c.candidates, c.draft), nil
	return c.FS.Rename(from, to)
}

type cachedDirectory struct {
	vfs.File
	disk *cachingDisk
}

func (c *cachingDisk) OpenDir(path string) (vfs.File, error) {
	dir, err := c.FS.OpenDir(path)
	return cachedDirectory{dir, c}, err
}

func (d cachedDirectory) Sync() error {
	err := d.disk.beforeSync(true)
	if err == nil {
		d.disk.candidates = d.disk.candidates[len(d.disk.candidates)-1:]
	}
	return err
}

func (c *cachingDisk) start() *dataDir {
	c.beforeSync = func(bool) error { return nil }
	d := &dataDir{path: c.path, disk: c, syncDraft: c.syncDraft}
	must(c.t, d.load("n0", address.Address{Host: "127.0.0.1", ClientPort: 1, PeerPort: 2, HTTPPort: 3}))
	return d
}

func (c *cachingDisk) wantAfterPowerCut(when string, allowed ...identity) {
	c.t.Helper()
	for _, text := range c.candidates {
		if id, intact := parseIdentity(text); !intact || !slices.Contains(allowed, id) {
			c.t.Errorf("a power cut %s can leave %q", when, text)
		}
	}
}

func TestAPowerCutLeavesTheIdentityThatANodeHasGoneBy(t *testing.T) {
	disk := &cachingDisk{FS: vfs.Default, t: t, path: t.TempDir(), candidates: [][]byte{nil}}
	d := disk.start()
	disk.wantAfterPowerCut("after the first start", d.identity)

	must(t, os.MkdirAll(filepath.Join(d.storePath(), "file"), 0o700))
	before, member := d.identity, d.identity
	member.Cluster, member.Stamp = 1, compat.Base-1
	longer := member
	longer.Cluster = 1 << 60
	must(t, d.draft(longer))
	disk.beforeSync = func(bool) error { disk.wantAfterPowerCut("during a save", before, member); return nil }
	must(t, d.save(member))
	disk.wantAfterPowerCut("after a save", member)

	disk.beforeSync = func(ofDirectory bool) error { return map[bool]error{true: os.ErrProcessDone}[ofDirectory] }
	wantError(t, d.saveStamp(compat.Base), os.ErrProcessDone.Error())
	disk.wantAfterPowerCut("after a kill during a save, and a restart,", disk.start().identity)
}
