package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	// layoutFile exists once the cluster does. A data directory is bound to its address, so a
	// resumed cluster must have the same ports.
	layoutFile = "layout.json"
	// nodesFile tells other programs about the running nodes.
	nodesFile = "nodes.json"
)

// nodeSpec is what stays the same through a node's restarts.
type nodeSpec struct {
	Name  string   `json:"name"`
	Port  int      `json:"port"`
	Zone  string   `json:"zone,omitempty"`
	Seeds []string `json:"seeds,omitempty"`
}

// Unfinished reports whether nodes have started in dir, but no cluster has become ready there.
func Unfinished(dir string) bool {
	_, errNode := os.Stat(filepath.Join(dir, "n0"))
	_, errLayout := os.Stat(filepath.Join(dir, layoutFile))
	return errNode == nil && errors.Is(errLayout, fs.ErrNotExist)
}

func (c *Cluster) save() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var specs []nodeSpec
	for _, n := range c.nodes {
		specs = append(specs, n.spec)
	}
	return writeJSON(filepath.Join(c.cfg.Dir, layoutFile), specs)
}

func (c *Cluster) load() error {
	path := filepath.Join(c.cfg.Dir, layoutFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var specs []nodeSpec
	if err := json.Unmarshal(data, &specs); err != nil || len(specs) == 0 {
		return fmt.Errorf("%s is damaged: start a new cluster in another directory", path)
	}
	for i, spec := range specs {
		c.nodes = append(c.nodes, c.newNode(i, spec))
	}
	c.resumed = true
	if c.cfg.Port != 0 {
		c.cfg.Port = specs[0].Port
	}
	if err := each(c.nodes, (*Node).portsFree); err != nil {
		return err
	}
	// The old file names processes that are gone, and its readers take it to mean "ready".
	return os.RemoveAll(filepath.Join(c.cfg.Dir, nodesFile))
}

// Publish writes nodes.json, which says how to reach, signal and restart each node.
func (c *Cluster) Publish() error {
	type entry struct {
		Name string   `json:"name"`
		PID  int      `json:"pid"`
		Addr string   `json:"addr"`
		Data string   `json:"data"`
		Argv []string `json:"argv"`
		Log  string   `json:"log"`
	}
	var entries []entry
	for _, n := range c.Nodes() {
		entries = append(entries, entry{n.Name, n.PID(), n.Addr, n.Data, n.Argv(), n.Log})
	}
	return writeJSON(filepath.Join(c.cfg.Dir, nodesFile), entries)
}

// writeJSON replaces a file in one step, so that nobody reads half of it.
func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(data, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
