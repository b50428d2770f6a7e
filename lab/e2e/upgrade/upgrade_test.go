package upgrade

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// The parts of a sample.
const clusterDir, backupDir, keysFile = "cluster", "backup", "keys.json"

// stored is what the release that made a sample said of one key. That of an absent key has only its name.
type stored struct {
	Key     []byte
	SHA256  string `json:",omitzero"`
	Version int64  `json:",omitzero"`
	// ExpiresAt is the reply to PEXPIRETIME. For a duration, which stands still while no node runs, Left has that to PTTL instead.
	ExpiresAt int64 `json:",omitzero"`
	Left      int64 `json:",omitzero"`
	// Command, if any, shows what the key's value does not, such as a pool's sums or a saved reply. It must still get Reply.
	Command []any  `json:",omitzero"`
	Reply   string `json:",omitzero"`
}

func TestDataDirectoriesOfEveryReleaseOpenWhole(t *testing.T) {
	eachSample(t, func(t *testing.T, sample fs.FS, want []stored) {
		dir := unpack(t, sample, clusterDir)
		if strings.HasSuffix(t.Name(), "0.1.0.zip") || strings.HasSuffix(t.Name(), "0.2.0.zip") {
			upgradeOneNodeAlone(t, dir)
		}
		c := devtest.Start(t, devcluster.Config{Dir: dir})
		if !c.Resumed() {
			t.Fatal("the sample was not taken for a cluster")
		}
		compare(t, c, want, true)

		// Whatever the first start has migrated must also survive a crash, beside new writes.
		devtest.Must(t, connect(t, c).Set(t.Context(), "{row0}:new", "sold:zoe", 0).Err())
		want = append(want, read(t, connect(t, c), "{row0}:new"))
		devcluster.Kill(c.Nodes()...)
		devtest.Must(t, devcluster.StartAll(devtest.Context(t), c.Nodes()...))
		devtest.Must(t, c.WaitHealthy(devtest.Context(t)))
		compare(t, c, want, true)
	})
}

func TestBackupsOfEveryReleaseAreRestoredWhole(t *testing.T) {
	eachSample(t, func(t *testing.T, sample fs.FS, want []stored) {
		compare(t, devtest.Start(t, devcluster.Config{Nodes: 3, Backup: unpack(t, sample, backupDir)}), want, false)
	})
}

func eachSample(t *testing.T, test func(t *testing.T, sample fs.FS, want []stored)) {
	t.Parallel()
	paths, _ := filepath.Glob("testdata/*.zip")
	if len(paths) < 2 {
		t.Fatalf("samples are missing; there are only %v", paths)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			sample, err := zip.OpenReader(path)
			devtest.Must(t, err)
			defer sample.Close()
			listed, err := fs.ReadFile(sample, keysFile)
			devtest.Must(t, err)
			var want []stored
			devtest.Must(t, json.Unmarshal(listed, &want))
			test(t, sample, want)
		})
	}
}

func unpack(t *testing.T, sample fs.FS, part string) string {
	files, err := fs.Sub(sample, part)
	devtest.Must(t, err)
	dir := t.TempDir()
	devtest.Must(t, os.CopyFS(dir, files))
	return dir
}

// compare requires the keys of a sample and no others. A restore gives every key a higher version.
func compare(t *testing.T, c *devcluster.Cluster, want []stored, sameVersions bool) {
	t.Helper()
	client, present := connect(t, c), int64(0)
	for _, old := range want {
		got := read(t, client, string(old.Key))
		if old.Version != 0 {
			present++
			if !sameVersions && got.Version > old.Version {
				got.Version = old.Version
			}
		}
		if old.Left != 0 {
			left, err := client.Do(t.Context(), "PTTL", old.Key).Int64()
			devtest.Must(t, err)
			// A crash may add a little, and the test takes some off.
			if got.ExpiresAt, got.Left = 0, left; left < old.Left+5000 && left > old.Left-3*devtest.Patience.Milliseconds() {
				got.Left = old.Left
			}
		}
		if got.Command = old.Command; got.Command != nil {
			got.Reply = ask(t, client, got.Command)
		}
		if fmt.Sprint(got) != fmt.Sprint(old) {
			t.Errorf("%q is %+v, and was %+v", old.Key, got, old)
		}
	}
	if count, err := client.DBSize(t.Context()).Result(); err != nil || count != present {
		t.Errorf("there are %d keys, and were %d: %v", count, present, err)
	}
}

func connect(t *testing.T, c *devcluster.Cluster) *redis.ClusterClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs(), ReadTimeout: devtest.Patience})
	t.Cleanup(func() { client.Close() })
	return client
}

// read outlasts the handovers that follow a start.
func read(t *testing.T, client *redis.ClusterClient, key string) stored {
	s := stored{Key: []byte(key)}
	devtest.Must(t, devcluster.Until(devtest.Context(t), 50*time.Millisecond, func() error {
		reply, err := client.Do(t.Context(), "CAS.GET", key).Slice()
		if err != nil {
			return err
		}
		pair := reply[0].([]any)
		if s.Version = pair[1].(int64); s.Version == 0 {
			return nil
		}
		s.SHA256 = fmt.Sprintf("%x", sha256.Sum256([]byte(pair[0].(string))))
		s.ExpiresAt, err = client.Do(t.Context(), "PEXPIRETIME", key).Int64()
		return err
	}))
	return s
}

// ask is for commands that may be repeated.
func ask(t *testing.T, client *redis.ClusterClient, command []any) string {
	var reply any
	devtest.Must(t, devcluster.Until(devtest.Context(t), 50*time.Millisecond, func() (err error) {
		reply, err = client.Do(t.Context(), command...).Result()
		return err
	}))
	return fmt.Sprint(reply)
}
