package upgrade

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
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
const clusterDir, backupDir, sampleFile = "cluster", "backup", "sample.json"

// The user of a sample may only read row 1.
const userName, userPassword = "usher", "the-password-of-a-sample"

// sample is what the release that made one said of it. Releases before 0.3.0 had no baskets, pools, saved replies or users.
type sample struct {
	Keys    []stored
	Baskets []resend `json:",omitzero"`
	HasUser bool     `json:",omitzero"`
}

// resend is a basket whose coordinator had stopped at some step.
type resend struct {
	Line    string
	Refused bool `json:",omitzero"`
	// Saved is its reply, if it had been decided.
	Saved string `json:",omitzero"`
}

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
	// Unsettled is set for a pool whose version depends on when its takes are applied.
	Unsettled bool `json:",omitzero"`
}

// A sample has its own ports, so the parts of its test take turns.
func TestDataDirectoriesOfEveryReleaseOpenWhole(t *testing.T) {
	eachSample(t, func(t *testing.T, files fs.FS, want sample) {
		t.Run("at once", func(t *testing.T) { opensAtOnce(t, files, want) })
		if needsAStop := path.Base(t.Name()) < "0.5"; needsAStop {
			t.Run("beside an older node", func(t *testing.T) { waitsForTheOthers(t, files) })
		}
		t.Run("interrupted", func(t *testing.T) { survivesAKillAtEveryStep(t, files, want) })
	})
}

func opensAtOnce(t *testing.T, files fs.FS, want sample) {
	dir := unpack(t, files, clusterDir)
	c := devtest.Start(t, devcluster.Config{Dir: dir})
	if !c.Resumed() {
		t.Fatal("the sample was not taken for a cluster")
	}
	door := connect(t, c)
	compare(t, door, want.Keys, true)

	// Whatever the first start has migrated must also survive a crash, beside new writes.
	devtest.Must(t, door.Set(t.Context(), "{row0}:new", "sold:zoe", 0).Err())
	keys := append(want.Keys, read(t, door, "{row0}:new"))
	devcluster.Kill(c.Nodes()...)
	devtest.Must(t, devcluster.StartAll(devtest.Context(t), c.Nodes()...))
	devtest.Must(t, c.WaitHealthy(devtest.Context(t)))
	compare(t, door, keys, true)
	resendAll(t, door, want.Baskets)
	if c.Kill(); want.HasUser {
		logIn(t, dir)
	}
}

func TestBackupsOfEveryReleaseAreRestoredWhole(t *testing.T) {
	eachSample(t, func(t *testing.T, files fs.FS, want sample) {
		c := devtest.Start(t, devcluster.Config{Nodes: 3, Backup: unpack(t, files, backupDir)})
		door := connect(t, c)
		compare(t, door, want.Keys, false)
		resendAll(t, door, want.Baskets)
		if want.HasUser {
			wantText(t, fmt.Sprint(c.Admin(devtest.Context(t), "user", "list")), userName, "{row1}")
		}
	})
}

// resendAll shows that each basket has kept its reply, or else has left nothing in the way of another attempt.
func resendAll(t *testing.T, door *redis.Client, baskets []resend) {
	for _, b := range baskets {
		got := ask(t, door, words(b.Line))
		if b.Saved != "" && got != b.Saved || strings.HasPrefix(got, "[0 ") != b.Refused {
			t.Errorf("%+v now gives %s", b, got)
		}
	}
}

// logIn starts a sample's nodes with credentials.
func logIn(t *testing.T, dir string) {
	ctx, credentials := devtest.Context(t), makeCredentials(t, devtest.Binary(t))
	gateway, err := devtest.Start(t, devcluster.Config{Dir: dir, Credentials: credentials}).AddGateway(ctx)
	devtest.Must(t, err)
	door := redis.NewClient(&redis.Options{Addr: gateway.Addr, Username: userName, Password: userPassword})
	defer door.Close()
	wantText(t, ask(t, door, words("GET {row1}:sold")), "sold:fan1")
	wantText(t, door.Get(ctx, "{row2}:sold").Err(), "NOPERM")
	wantText(t, door.Del(ctx, "{row1}:sold").Err(), "NOPERM")
}

func makeCredentials(t *testing.T, binary string) (dir string) {
	dir = filepath.Join(t.TempDir(), "credentials")
	devtest.Must(t, exec.CommandContext(t.Context(), binary, "certs", "--dir", dir).Run())
	return dir
}

func words(line string) (command []any) {
	for _, word := range strings.Fields(line) {
		command = append(command, word)
	}
	return command
}

func eachSample(t *testing.T, test func(t *testing.T, files fs.FS, want sample)) {
	t.Parallel()
	paths, _ := filepath.Glob("testdata/*.zip")
	if len(paths) < 4 {
		t.Fatalf("samples are missing; there are only %v", paths)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			files, want := openSample(t, path)
			test(t, files, want)
		})
	}
}

func openSample(t *testing.T, path string) (_ fs.FS, want sample) {
	files, err := zip.OpenReader(path)
	devtest.Must(t, err)
	t.Cleanup(func() { files.Close() })
	listed, err := fs.ReadFile(files, sampleFile)
	devtest.Must(t, errors.Join(err, json.Unmarshal(listed, &want)))
	return files, want
}

func unpack(t *testing.T, all fs.FS, part string) string {
	files, err := fs.Sub(all, part)
	devtest.Must(t, err)
	dir := t.TempDir()
	devtest.Must(t, os.CopyFS(dir, files))
	return dir
}

// compare requires the keys of a sample and no others. A restore gives every key a higher version.
func compare(t *testing.T, client *redis.Client, want []stored, sameVersions bool) {
	t.Helper()
	present := int64(0)
	for _, old := range want {
		got := read(t, client, string(old.Key))
		if old.Version != 0 {
			present++
			if old.Unsettled || !sameVersions && got.Version > old.Version {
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
		if got.Command, got.Unsettled = old.Command, old.Unsettled; got.Command != nil {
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

func connect(t *testing.T, c *devcluster.Cluster) *redis.Client {
	gateway, err := c.AddGateway(devtest.Context(t))
	devtest.Must(t, err)
	client := redis.NewClient(&redis.Options{Addr: gateway.Addr, ReadTimeout: devtest.Patience})
	t.Cleanup(func() { client.Close() })
	return client
}

// read outlasts the handovers that follow a start.
func read(t *testing.T, client *redis.Client, key string) stored {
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
func ask(t *testing.T, client *redis.Client, command []any) string {
	var reply any
	devtest.Must(t, devcluster.Until(devtest.Context(t), 50*time.Millisecond, func() (err error) {
		reply, err = client.Do(t.Context(), command...).Result()
		return err
	}))
	return fmt.Sprint(reply)
}
