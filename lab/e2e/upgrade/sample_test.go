//go:build sample

package upgrade

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

var (
	binary  = flag.String("binary", "", "the tutti of the release")
	release = flag.String("release", "", "its name")
	port    = flag.Int("port", 0, "the first of nine ports")
)

// TestMakeSample leaves three nodes as a crash does. Some keys have been checkpointed and some are only
// in the logs, and one node has missed the last writes.
func TestMakeSample(t *testing.T) {
	ctx, dir := devtest.Context(t), t.TempDir()
	c, err := devcluster.Launch(ctx, devcluster.Config{Binary: *binary, Dir: filepath.Join(dir, clusterDir), Nodes: 3, Ensembles: 8, Peers: 3, Port: *port})
	devtest.Must(t, err)
	defer c.Kill()
	devtest.Must(t, errors.Join(c.Init(ctx), c.WaitHealthy(ctx)))

	var keys []string
	client := connect(t, c)
	do := func(command, key string, args ...any) {
		keys = append(keys, key)
		devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() error {
			return client.Do(ctx, append([]any{command, key}, args...)...).Err()
		}))
	}
	const lifetime = 100 * 365 * 24 * time.Hour
	sell := func(firstRow int) {
		for row := firstRow; row < firstRow+20; row++ {
			seat := func(name string) string { return fmt.Sprintf("{row%d}:%s", row, name) }
			do("SET", seat("sold"), fmt.Sprint("sold:fan", row))
			do("SET", seat("held"), "hold:ann", "PX", lifetime.Milliseconds())
			do("SET", seat("dated"), "hold:bob", "PXAT", time.Now().Add(lifetime).UnixMilli())
			do("SET", seat("kept"), "hold:eve", "PX", lifetime.Milliseconds())
			do("SET", seat("kept"), "paying:eve", "KEEPTTL")
			do("SET", seat("lapsed"), "hold:sam", "PX", 1)
			do("SET", seat("released"), "hold:joe")
			do("DEL", seat("released"))
		}
	}
	sell(0)
	do("SET", "\x00\xff\r\n binary", "\x00\xfe\r\n")
	do("SET", "empty", "")
	for i := range 12 {
		do("SET", "large", strings.Repeat(fmt.Sprintf("%04d", i), 1<<18))
	}
	time.Sleep(3 * time.Second) // for the checkpoint
	c.Node("n2").Kill()
	client = connect(t, c)
	do("DEL", "{row0}:sold")
	sell(20)
	do("POOL.SET", "{floor}", 10)
	do("POOL.TAKE", "{floor}", "{floor}:sold", 2)
	do("POOL.TAKE", "{floor}", "{floor}:held", 3, "PX", lifetime.Milliseconds())
	commands := map[string][]any{
		"{floor}":         {"POOL.GET", "{floor}"},
		"{count}:request": {"ONCE", "{count}:request", "KEEP", "86400000", "INCR", "{count}"},
	}
	ask(t, client, commands["{count}:request"])
	keys = append(keys, "{floor}:sold", "{floor}:held", "{count}:request", "{count}")
	time.Sleep(2 * time.Second) // for the holds that lapse

	var said []stored
	seen := map[string]bool{}
	for _, key := range keys {
		if seen[key] {
			continue
		}
		s := read(t, client, key)
		if s.ExpiresAt > 0 && !strings.HasSuffix(key, ":dated") {
			s.ExpiresAt, s.Left = 0, s.ExpiresAt-time.Now().UnixMilli()
		}
		if s.Command = commands[key]; s.Command != nil {
			s.Reply = ask(t, client, s.Command)
		}
		seen[key], said = true, append(said, s)
	}
	// These holds are still running when the nodes stop, and have ended long before the sample is opened.
	for row := range 20 {
		key := fmt.Sprintf("{row%d}:running", row)
		do("SET", key, "hold:kim", "PXAT", time.Now().Add(20*time.Second).UnixMilli())
		said = append(said, stored{Key: []byte(key)})
	}
	_, err = c.Admin(ctx, "backup", filepath.Join(dir, backupDir))
	devtest.Must(t, err)
	c.Kill()

	listed, err := json.Marshal(said)
	devtest.Must(t, errors.Join(err, os.WriteFile(filepath.Join(dir, keysFile), listed, 0o600)))
	logs, _ := filepath.Glob(filepath.Join(dir, clusterDir, "*.log"))
	for _, path := range logs {
		devtest.Must(t, os.Remove(path))
	}
	out, err := os.OpenFile(filepath.Join("testdata", *release+".zip"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	devtest.Must(t, err)
	archive := zip.NewWriter(out)
	devtest.Must(t, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), out.Close()))
}
