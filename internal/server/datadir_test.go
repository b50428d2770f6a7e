package server

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/store"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestWrongDirectoriesAreRefused(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 3})
	other := devtest.Start(t, devcluster.Config{Nodes: 1})
	n, elsewhere := c.Node("n2"), spareAddrs(t)[0]

	wantExit(t, 1, "in use by another process", serveArgs(n.Name, n.Data, elsewhere)...)
	copied, err := n.Snapshot()
	must(t, err)
	wantRefusal(t, "may not run at another address", serveArgs(n.Name, string(copied), elsewhere)...)
	wantRefusal(t, "belongs to node n2", serveArgs("n9", string(copied), elsewhere)...)
	devcluster.Kill(c.Nodes()...) // Killing the whole cluster would give its ports up to other tests.
	wantRefusal(t, "belongs to another cluster", serveArgs(n.Name, n.Data, n.Addr, "--join", other.Addrs()[0])...)
}

func TestAnIdleNodeStopsWhenItsFilesAreRemoved(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 4})
	for i, name := range []string{identityFile, lockFile, storeDir} {
		must(t, os.Rename(filepath.Join(c.Nodes()[i].Data, name), filepath.Join(c.Nodes()[i].Data, "aside")))
	}
	// The last node gets a sound identity that is another's.
	must(t, os.Rename(filepath.Join(c.Nodes()[0].Data, "aside"), filepath.Join(c.Nodes()[3].Data, identityFile)))
	must(t, devcluster.Until(devtest.Context(t), 20*time.Millisecond, func() error {
		if live := c.Live(); len(live) > 0 {
			return fmt.Errorf("%v are still running", live)
		}
		return nil
	}))
}

func TestDamageIsNeverTakenForEmptiness(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 3})
	other := devtest.Start(t, devcluster.Config{Nodes: 1})
	other.Kill()
	sellSeats(t, c.Addrs()...)
	n := c.Node("n1")
	n.Kill()
	intact, err := n.Snapshot()
	must(t, err)
	identity, store := filepath.Join(n.Data, identityFile), filepath.Join(n.Data, storeDir)
	replaceStore := func(from string) {
		must(t, os.RemoveAll(store))
		must(t, os.CopyFS(store, os.DirFS(from)))
	}
	for name, damage := range map[string]func(){
		"no identity": func() { must(t, os.Remove(identity)) },
		"identity changed": func() {
			text, _ := os.ReadFile(identity)
			must(t, os.WriteFile(identity, bytes.Replace(text, []byte(`"id":"`), []byte(`"id":"1`), 1), 0o600))
		},
		"no store":                func() { must(t, os.RemoveAll(store)) },
		"empty store":             func() { replaceStore(t.TempDir()) },
		"another cluster's store": func() { replaceStore(filepath.Join(other.Node("n0").Data, storeDir)) },
		"no logs": func() {
			logs, _ := filepath.Glob(filepath.Join(store, "segment-*"))
			for _, log := range logs {
				must(t, os.Remove(log))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			must(t, n.Restore(intact))
			damage()
			for range 2 { // the first refusal must not make the damage look like a new directory
				wantRefusal(t, "move the directory aside", n.Argv()[1:]...)
			}
		})
	}

	must(t, n.Wipe())
	must(t, n.Start(devtest.Context(t)))
	waitForNodes(t, 3, n.Addr)
	wantSeatsSold(t, n.Addr)
}

func TestRemovedNodeStopsAndCannotComeBack(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 4, Peers: 3})
	sellSeats(t, c.Addrs()...)
	n := c.Node("n0")
	old, err := n.Snapshot()
	must(t, err)
	must(t, tutti(t, "remove", n.Name, "--addr", c.AddressOf(n)))
	wantError(t, n.Wait(devtest.Context(t)), "exit status 78")
	wantRefusal(t, "has been removed", n.Argv()[1:]...)
	must(t, n.Restore(old))
	wantRefusal(t, "has been removed", n.Argv()[1:]...)
	waitForNodes(t, 3, c.Addrs()...)
	wantSeatsSold(t, c.Addrs()...)
}

func TestAStartOutwaitsTheLockOfADyingProcess(t *testing.T) {
	dir := t.TempDir()
	dying, err := lockDir(dir, "data", "--data")
	must(t, err)
	time.AfterFunc(50*time.Millisecond, func() { dying.Close() })
	lock, err := lockDir(dir, "data", "--data")
	must(t, err)
	must(t, lock.Close())
}

// A service manager tries again after any exit status but 78.
func TestRecordsThatCannotBeReadAreRefusedForGood(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 1})
	n := c.Node("n0")
	n.Kill() // Killing the whole cluster would give its ports up to other tests.
	for _, change := range []struct {
		partition      int
		record, phrase string
	}{
		{1, "z: no such record", "is damaged"},
		{0, "a\x01", "run the release that wrote it"},
	} {
		s, err := store.Open(filepath.Join(n.Data, storeDir), store.Options{})
		must(t, err)
		batch := s.NewBatch()
		batch.Save(change.partition, []byte(change.record))
		must(t, errors.Join(s.Commit(batch), s.Close()))
		wantRefusal(t, change.phrase, n.Argv()[1:]...)
	}
}
