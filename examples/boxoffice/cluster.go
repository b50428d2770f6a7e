package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// localCluster is a run of "tutti dev": five nodes on this machine, each a process.
type localCluster struct {
	dev   *exec.Cmd
	nodes []struct {
		Addr string
		PID  int
	}
}

// buildTutti builds Tutti into dir, from the source that this module depends on.
func buildTutti(ctx context.Context, dir string) (binary string, err error) {
	source, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/brightgate/tutti").Output()
	if err != nil {
		return "", fmt.Errorf("finding Tutti's source: %w; run this in examples/boxoffice, or name a cluster with -addr", err)
	}
	binary = filepath.Join(dir, "tutti")
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-pgo=off", "-o", binary, "./cmd/tutti")
	build.Dir = strings.TrimSpace(string(source))
	output, err := build.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building Tutti: %w\n%s", err, output)
	}
	return binary, nil
}

// startCluster runs five nodes in dir.
func startCluster(binary, dir string) (*localCluster, error) {
	data := filepath.Join(dir, "cluster")
	cluster := &localCluster{dev: exec.Command(binary, "dev", "--dir", data, "--port", "0", "--ensembles", "256")}
	cluster.dev.Stderr = os.Stderr
	stdout, err := cluster.dev.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := spawn(cluster.dev); err != nil {
		return nil, err
	}
	if err := cluster.awaitReady(stdout, data); err != nil {
		cluster.stop()
		return nil, err
	}
	return cluster, nil
}

func (c *localCluster) awaitReady(stdout io.Reader, data string) error {
	lines := bufio.NewScanner(stdout)
	for lines.Scan() {
		if strings.HasPrefix(lines.Text(), "ready") {
			nodes, err := os.ReadFile(filepath.Join(data, "nodes.json"))
			if err != nil {
				return err
			}
			return json.Unmarshal(nodes, &c.nodes)
		}
	}
	return errors.New("tutti dev ended before it was ready")
}

func (c *localCluster) addrs() (addrs []string) {
	for _, node := range c.nodes {
		addrs = append(addrs, node.Addr)
	}
	return addrs
}

func (c *localCluster) stop() {
	_ = c.dev.Process.Signal(os.Interrupt)
	_ = c.dev.Wait()
}
