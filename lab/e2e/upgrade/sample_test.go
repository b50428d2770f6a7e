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
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/workload"
)

var (
	binary  = flag.String("binary", "", "the tutti of the release")
	release = flag.String("release", "", "its name")
	port    = flag.Int("port", 0, "the first of nine ports")
)

const (
	ensembles = 8
	// lease is also how long a leader leaves a basket's marks alone.
	lease    = 2 * time.Second
	lifetime = 100 * 365 * 24 * time.Hour
)

// TestMakeSample leaves three nodes as a crash does. Some keys are in the snapshot and some only in the log, one node
// has missed the last writes, and baskets have stopped at every step. What must become of those is what the release itself makes of them.
func TestMakeSample(t *testing.T) {
	ctx, dir := devtest.Context(t), t.TempDir()
	cfg := devcluster.Config{Binary: *binary, Dir: filepath.Join(dir, clusterDir), Nodes: 3, Ensembles: ensembles, Peers: 3, Lease: lease, Port: *port}
	foundWithUser(t, cfg)
	c, err := devcluster.Launch(ctx, cfg)
	devtest.Must(t, err)
	defer c.Kill()
	devtest.Must(t, c.WaitHealthy(ctx))

	var keys []string
	door := connect(t, c)
	do := func(command, key string, args ...any) {
		keys = append(keys, key)
		devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() error {
			return door.Do(ctx, append([]any{command, key}, args...)...).Err()
		}))
	}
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
	time.Sleep(3 * time.Second) // for the snapshot
	c.Node("n2").Kill()
	do("DEL", "{row0}:sold")
	sell(20)
	do("POOL.SET", "{floor}", 10)
	do("POOL.TAKE", "{floor}", "{floor}:sold", 2)
	do("POOL.TAKE", "{floor}", "{floor}:held", 3, "PX", lifetime.Milliseconds())
	commands := map[string][]any{
		"{floor}":         {"POOL.GET", "{floor}"},
		"{count}:request": {"ONCE", "{count}:request", "KEEP", "86400000", "INCR", "{count}"},
	}
	ask(t, door, commands["{count}:request"])
	keys = append(keys, "{floor}:sold", "{floor}:held", "{count}:request", "{count}")
	orders := stock(do)
	subscriber := door.Subscribe(ctx, "watch:{w1}", "watch:{w2}")
	defer subscriber.Close()
	subscriber.Channel()
	time.Sleep(2 * time.Second) // for the holds that lapse, and the subscriber

	// These holds are still running when the nodes stop, and have ended long before the sample is opened.
	var said sample
	for row := range 20 {
		key := fmt.Sprintf("{row%d}:running", row)
		devtest.Must(t, door.Do(ctx, "SET", key, "hold:kim", "PXAT", time.Now().Add(20*time.Second).UnixMilli()).Err())
		said.Keys = append(said.Keys, stored{Key: []byte(key)})
	}
	routes, nodes := dialNodes(t, c)
	began, applied := time.Now(), map[string]bool{}
	for i, o := range orders {
		applied[o.seat] = o.strand(t, routes, nodes, byte(i)) && !o.refused
		keys = append(keys, o.keys...)
		pool := o.keys[len(o.keys)-1]
		commands[pool] = []any{"POOL.GET", pool}
	}
	_, err = c.Admin(ctx, "backup", filepath.Join(dir, backupDir))
	devtest.Must(t, err)
	devcluster.Kill(c.Nodes()...)
	stopped := time.Now()
	if took := stopped.Sub(began); took > lease*3/4 {
		t.Fatalf("the leaders may have settled the baskets in %v", took)
	}
	files := t.TempDir()
	devtest.Must(t, os.CopyFS(files, os.DirFS(dir)))

	devtest.Must(t, errors.Join(devcluster.StartAll(ctx, c.Nodes()...), c.WaitHealthy(ctx)))
	time.Sleep(2 * lease) // for the baskets
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		s := read(t, door, key)
		if s.ExpiresAt > 0 && !strings.Contains(key, "dated") {
			s.ExpiresAt, s.Left = 0, s.ExpiresAt-stopped.UnixMilli()
		}
		if s.Command = commands[key]; s.Command != nil {
			s.Reply, s.Unsettled = ask(t, door, s.Command), strings.HasSuffix(key, "pool")
		}
		if want, ok := applied[key]; ok && want != (s.Version != 0) {
			t.Errorf("the release itself has settled the basket of %s wrongly", key)
		}
		said.Keys = append(said.Keys, s)
	}
	for _, o := range orders {
		r := resend{Line: o.line, Refused: o.refused}
		if read(t, door, o.keys[0]).Version != 0 {
			r.Saved = ask(t, door, words(o.line))
		}
		said.Baskets = append(said.Baskets, r)
	}
	said.HasUser = true
	save(t, files, said)
}

// foundWithUser needs credentials, which the data does not depend on.
func foundWithUser(t *testing.T, cfg devcluster.Config) {
	ctx, password := devtest.Context(t), filepath.Join(t.TempDir(), "password")
	cfg.Credentials = makeCredentials(t, cfg.Binary)
	c, err := devcluster.Start(ctx, cfg)
	devtest.Must(t, err)
	defer c.Kill()
	devtest.Must(t, os.WriteFile(password, []byte(userPassword), 0o600))
	_, err = c.Admin(ctx, "user", "add", userName, "--role", "read", "--prefix", "{row1}", "--new-password-file", password)
	devtest.Must(t, err)
}

// dialNodes returns a client that knows the leaders, and a connection to each node.
func dialNodes(t *testing.T, c *devcluster.Cluster) (*client.Client, map[string]*redis.Client) {
	routes, err := client.Dial(t.Context(), client.Options{Addrs: c.Address()})
	devtest.Must(t, err)
	t.Cleanup(func() { routes.Close() })
	nodes := map[string]*redis.Client{}
	for _, addr := range c.Addrs() {
		nodes[addr] = redis.NewClient(&redis.Options{Addr: c.Name() + "@" + addr, Dialer: workload.Dial})
		t.Cleanup(func() { nodes[addr].Close() })
	}
	return routes, nodes
}

func save(t *testing.T, dir string, said sample) {
	listed, err := json.Marshal(said)
	devtest.Must(t, errors.Join(err, os.WriteFile(filepath.Join(dir, sampleFile), listed, 0o600)))
	logs, _ := filepath.Glob(filepath.Join(dir, clusterDir, "*.log"))
	for _, path := range logs {
		devtest.Must(t, os.Remove(path))
	}
	out, err := os.OpenFile(filepath.Join("testdata", *release+".zip"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	devtest.Must(t, err)
	archive := zip.NewWriter(out)
	devtest.Must(t, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), out.Close()))
}
