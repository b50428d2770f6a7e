package upgrade

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/lab/devtest"
)

// upgradeOneNodeAlone starts n0 of a sample while a stand-in for n1 greets as the sample's release did.
// It must refuse, and leave what that release reads as it was.
func upgradeOneNodeAlone(t *testing.T, dir string) {
	identity := func(node string) (id struct {
		Address address.Address
		Cluster string
	}) {
		file, err := os.Open(filepath.Join(dir, node, "identity"))
		devtest.Must(t, err)
		defer file.Close()
		devtest.Must(t, json.NewDecoder(file).Decode(&id))
		return id
	}
	ctx, binary, other, data := devtest.Context(t), devtest.Binary(t), identity("n1"), filepath.Join(dir, "n0")
	listener, err := net.Listen("tcp", other.Address.Peer())
	devtest.Must(t, err)
	defer func() {
		listener.Close()
		// A process that another test is starting holds the port until it has run its program.
		devtest.Must(t, devcluster.Until(ctx, time.Millisecond, func() error {
			if conn, err := net.Dial("tcp", other.Address.Peer()); err == nil {
				return errors.Join(errors.New("the stand-in's port is still open"), conn.Close())
			}
			return nil
		}))
	}()
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"Node": {"Name": "n1"}, "Cluster": %s}`, other.Cluster)
	}))

	leavesAlone(t, data, func() {
		out, err := exec.CommandContext(ctx, binary, "serve", "--name", "n0", "--data", data, "--listen", identity("n0").Address.String()).CombinedOutput()
		wantText(t, fmt.Sprint(err, string(out)), "exit status 1", "node n1 still runs")
	})
}

// leavesAlone requires that no file changes but locks.
func leavesAlone(t *testing.T, dir string, do func()) {
	t.Helper()
	fingerprints := func() map[string]string {
		all := map[string]string{}
		devtest.Must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			if err != nil || info.IsDir() || strings.EqualFold(info.Name(), "lock") {
				return err
			}
			contents, err := os.ReadFile(path)
			all[path] = fmt.Sprintf("%x %v", sha256.Sum256(contents), info.ModTime())
			return err
		}))
		return all
	}
	before := fingerprints()
	do()
	if after := fingerprints(); !maps.Equal(before, after) {
		t.Errorf("the directory has changed from %v to %v", before, after)
	}
}
