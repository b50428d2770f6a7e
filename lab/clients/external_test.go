//go:build clients

package clients

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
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
	sellers = append(sellers, caller{"redis-cli", openRedisCLI})
	callers = append(callers,
		caller{"ioredis", scriptSender("", "node", "testdata/send.mjs", "ioredis")},
		caller{"redis-py", scriptSender("", python, "testdata/send.py")},
		caller{"node-redis", scriptSender("", "node", "testdata/send.mjs", "node-redis")})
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

// openRedisCLI runs redis-cli for each command, as a shell script would under timeout(1).
func openRedisCLI(t testing.TB, addr string) sender {
	_, err := exec.LookPath("redis-cli")
	devtest.Must(t, err)
	return func(ctx context.Context, words ...string) (any, error) {
		ctx, cancel := context.WithTimeout(ctx, clientTimeout)
		defer cancel()
		flags := append(endpoint(addr), "--json")
		out, err := exec.CommandContext(ctx, "redis-cli", append(flags, words...)...).Output()
		if err != nil {
			return nil, err
		}
		var reply any
		if json.Unmarshal(out, &reply) != nil {
			return nil, errors.New(strings.TrimLeft(strings.TrimPrefix(string(out), "error:"), `"`))
		}
		return withIntegers(reply), nil
	}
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

// TestRedisTools asks the gateway for its count of errors, because redis-benchmark counts an
// error reply as a success.
func TestRedisTools(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Lease: 2 * time.Second}))
	out := run(t, slices.Concat([]string{"redis-benchmark"}, endpoint(gateway),
		strings.Fields("-q -n 5000 -c 20 -r 1000 -t ping,set,get,incr,mset"))...)
	if strings.Count(out, "requests per second") != 6 || regexp.MustCompile(`(?i)error|warning|fail`).MatchString(out) {
		t.Errorf("redis-benchmark printed:\n%s", out)
	}
	info := run(t, slices.Concat([]string{"redis-cli"}, endpoint(gateway), []string{"INFO", "stats"})...)
	if !strings.Contains(info, "total_error_replies:0\r") {
		t.Errorf("the gateway has sent errors:\n%s", info)
	}
}
