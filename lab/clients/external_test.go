//go:build clients

package clients

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// python is Debian's, which sees python3-redis.
const python = "/usr/bin/python3"

// withRedisPy7 is the variable with which it sees that version instead.
const withRedisPy7 = "PYTHONPATH=testdata/redis-py-7"

func init() {
	libraries = append(libraries,
		library{"redis-py", driver(python, "testdata/driver.py")},
		library{"ioredis", driver("node", "testdata/driver.mjs")},
		library{"redis-cli", openRedisCLI})
	for _, kind := range []string{"", "cluster"} {
		name := func(library string) string { return strings.TrimSpace(library + " " + kind) }
		callers = append(callers,
			caller{name("redis-py"), scriptSender(kind, python, "testdata/send.py")},
			caller{name("ioredis"), scriptSender(kind, "node", "testdata/send.mjs", "ioredis")},
			caller{name("node-redis"), scriptSender(kind, "node", "testdata/send.mjs", "node-redis")})
	}
}

// scriptSender opens a client of the given kind, in a process of its own.
func scriptSender(kind, interpreter string, args ...string) func(testing.TB, string) sender {
	return func(t testing.TB, addr string) sender {
		cmd := exec.Command(interpreter, slices.Concat(args, []string{addr, kind})...)
		cmd.Stderr = os.Stderr
		requests, err := cmd.StdinPipe()
		devtest.Must(t, err)
		output, err := cmd.StdoutPipe()
		devtest.Must(t, err)
		devtest.Must(t, cmd.Start())
		t.Cleanup(func() {
			cmd.Process.Kill()
			cmd.Wait()
		})
		results := json.NewDecoder(output)
		return func(ctx context.Context, words ...string) (any, error) {
			defer context.AfterFunc(ctx, func() { cmd.Process.Kill() })()
			fmt.Fprintln(requests, strings.Join(words, " "))
			var result struct {
				Reply any
				Error string
			}
			if err := results.Decode(&result); err != nil {
				return nil, fmt.Errorf("%v gave no answer (has .ci/install-clients been run?): %w", args, err)
			}
			if result.Error != "" {
				return nil, errors.New(result.Error)
			}
			return withIntegers(result.Reply), nil
		}
	}
}

// driver opens one of the box offices in testdata/, in a process of its own.
func driver(interpreter, script string) func(testing.TB, []string, bool) office {
	return func(t testing.TB, addrs []string, tuned bool) office {
		cmd := exec.CommandContext(t.Context(), interpreter, script, strings.Join(addrs, ","), fmt.Sprint(tuned))
		cmd.Stderr = os.Stderr
		requests, err := cmd.StdinPipe()
		devtest.Must(t, err)
		output, err := cmd.StdoutPipe()
		devtest.Must(t, err)
		devtest.Must(t, cmd.Start())
		t.Cleanup(func() { cmd.Wait() })
		replies := bufio.NewReader(output)
		return func(ctx context.Context, step string, o order) (result int64, err error) {
			defer context.AfterFunc(ctx, func() { cmd.Process.Kill() })()
			fmt.Fprintln(requests, step, o.id, o.version, strings.Join(o.seats, " "))
			if _, err := fmt.Fscanln(replies, &result); err != nil {
				return 0, fmt.Errorf("%s gave no answer (has .ci/install-clients been run?): %w", script, err)
			}
			return result, nil
		}
	}
}

// openRedisCLI runs redis-cli -c for each command, as a shell script would under timeout(1).
func openRedisCLI(t testing.TB, addrs []string, tuned bool) office {
	_, err := exec.LookPath("redis-cli")
	devtest.Must(t, err)
	return sender(func(ctx context.Context, words ...string) (any, error) {
		if tuned {
			var cancel func()
			ctx, cancel = context.WithTimeout(ctx, clientTimeout)
			defer cancel()
		}
		flags := append(endpoint(addrs[rand.IntN(len(addrs))]), "-c", "--json")
		out, err := exec.CommandContext(ctx, "redis-cli", append(flags, words...)...).Output()
		if err != nil {
			return nil, err
		}
		var reply any
		if json.Unmarshal(out, &reply) != nil {
			return nil, errors.New(strings.TrimLeft(strings.TrimPrefix(string(out), "error:"), `"`))
		}
		return withIntegers(reply), nil
	}).step
}

func withIntegers(reply any) any {
	switch reply := reply.(type) {
	case float64:
		return int64(reply)
	case []any:
		for i := range reply {
			reply[i] = withIntegers(reply[i])
		}
	}
	return reply
}

func endpoint(addr string) []string {
	host, port, _ := net.SplitHostPort(addr)
	return []string{"-h", host, "-p", port}
}

func run(t *testing.T, argv ...string) string {
	t.Helper()
	out, err := exec.CommandContext(devtest.Context(t), argv[0], argv[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", argv, err, out)
	}
	return string(out)
}

func TestExamples(t *testing.T) {
	t.Parallel()
	const story = `Ann holds seats 1 and 2: yes
Bob holds seats 2 and 3: no
Ann lets go, and Bob tries again: yes
Bob gets more time: yes
Bob buys: yes
Ann buys after all: no
Cy holds the best two that are left: yes
Cy buys: yes
Di finds two together as well: no
`
	cluster := devtest.Start(t, devcluster.Config{Nodes: 3})
	gateway := startGateway(t, cluster)
	for _, argv := range [][]string{
		{"go", "run", "../../examples/go", cluster.Addrs()[0]},
		{python, "../../examples/python/box_office.py", gateway},
		{"node", "../../examples/javascript/box-office.js", gateway},
	} {
		if out := run(t, argv...); out != story {
			t.Errorf("%v printed:\n%s", argv, out)
		}
	}
}

// TestRedisTools asks the nodes for their error counts, because redis-benchmark counts an
// error reply as a success.
func TestRedisTools(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Lease: 2 * time.Second})
	first := endpoint(cluster.Addrs()[0])
	out := run(t, slices.Concat([]string{"redis-benchmark"}, first,
		strings.Fields("--cluster -q -n 5000 -c 20 -r 1000 -t ping,set,get,incr,mset"))...)
	if strings.Count(out, "requests per second") != 6 || regexp.MustCompile(`(?i)error|warning|fail`).MatchString(out) {
		t.Errorf("redis-benchmark printed:\n%s", out)
	}
	for _, addr := range cluster.Addrs() {
		info := run(t, slices.Concat([]string{"redis-cli"}, endpoint(addr), []string{"INFO", "stats"})...)
		if !strings.Contains(info, "total_error_replies:0\r") {
			t.Errorf("%s has sent errors:\n%s", addr, info)
		}
	}
	if out := run(t, "redis-cli", "--cluster", "check", cluster.Addrs()[0]); !strings.Contains(out, "All 16384 slots covered") {
		t.Errorf("redis-cli --cluster check printed:\n%s", out)
	}
}

// BenchmarkFreeze measures, for docs/clients.md, how long a hold takes that each library starts
// just as the seat's leader freezes. The node wakes when all have their seats, or after 20 s.
func BenchmarkFreeze(b *testing.B) {
	for _, tuned := range []bool{true, false} {
		b.Run(fmt.Sprint("tuned=", tuned), func(b *testing.B) {
			cluster := devtest.Start(b, devcluster.Config{Ensembles: 4096})
			waits := make([][]time.Duration, len(libraries))
			for round := int64(0); b.Loop(); round++ {
				for i, wait := range holdThroughFreeze(b, cluster, tuned, round) {
					waits[i] = append(waits[i], wait.Round(10*time.Millisecond))
				}
			}
			for i, l := range libraries {
				slices.Sort(waits[i])
				b.Log(l.name, waits[i])
			}
		})
	}
}

func holdThroughFreeze(b *testing.B, cluster *devcluster.Cluster, tuned bool, row int64) []time.Duration {
	ctx := devtest.Context(b)
	devtest.Must(b, cluster.WaitHealthy(ctx))
	time.Sleep(5 * time.Second) // for leaderships to return to the node that froze last
	var offices []office
	for i, l := range libraries {
		offices = append(offices, l.open(b, cluster.Addrs(), tuned))
		_, err := offices[i](ctx, "release", order{id: "warm-up", seats: []string{seat(row, i)}})
		devtest.Must(b, err)
	}
	place, err := cluster.Locate(ctx, seat(row, 0))
	devtest.Must(b, err)

	place.Leader.Freeze()
	defer place.Leader.Thaw()
	defer time.AfterFunc(20*time.Second, place.Leader.Thaw).Stop()
	began, waits := time.Now(), make([]time.Duration, len(libraries))
	var holds sync.WaitGroup
	for i, do := range offices {
		holds.Go(func() {
			if version, err := do(ctx, "hold", order{id: "fan", seats: []string{seat(row, i)}}); version == 0 {
				b.Errorf("%s did not get its seat: %v", libraries[i].name, err)
			}
			waits[i] = time.Since(began)
		})
	}
	holds.Wait()
	return waits
}
