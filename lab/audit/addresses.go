//go:build audit

package main

// The cluster's name, which the operator notes from what commands print, and gives to everything that needs it.

import (
	"context"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"
)

var printedName = regexp.MustCompile(`([0-9a-f-]{16,})@`)

// noteName keeps the name in a command's output. A node that has not heard of a loss of data may still give the earlier one.
func (c *Cluster) noteName(out string) {
	found := printedName.FindStringSubmatch(out)
	c.mu.Lock()
	defer c.mu.Unlock()
	if found != nil && (!strings.HasPrefix(c.name, found[1][:16]) || found[1] > c.name) {
		c.name = found[1]
	}
}

func (c *Cluster) lookUpName(nodes string) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	out, _ := exec.CommandContext(ctx, *bin, append([]string{"status", "--addr", nodes}, operatorFlags...)...).CombinedOutput()
	c.noteName(string(out))
}

func (c *Cluster) knownName() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.name
}

// ownName looks the name up if no command has printed it, as after an init that was killed.
func (c *Cluster) ownName() string {
	if c.knownName() == "" {
		c.lookUpName(strings.Join(c.addrs(), ","))
	}
	return c.knownName()
}

// address puts the cluster's name, if it has one yet, before some of its nodes.
func (c *Cluster) address(nodes []string) string {
	return strings.TrimPrefix(c.ownName()+"@", "@") + strings.Join(nodes, ",")
}

// withName completes a command whose --addr has only nodes. The function that it returns takes the command's output.
func withName(args []string) (named []string, printed func(out string)) {
	at := slices.Index(args, "--addr") + 1
	first, _, _ := strings.Cut(args[at], ",")
	p := procAt(first)
	if at == 0 || p == nil {
		return args, func(string) {}
	}
	c := p.cluster
	if args[0] == "open" { // The command that gave the data up, and so changed the name, may have been cut short.
		c.lookUpName(args[at])
	}
	if named = slices.Clone(args); args[0] != "init" && args[0] != "restore" {
		named[at] = c.address([]string{args[at]})
	}
	return named, func(out string) {
		if slices.Contains([]string{"init", "restore", "recover", "status"}, args[0]) {
			c.noteName(out)
		}
	}
}

// greet names the cluster on a new connection to a node, as gateways and Go clients do. Other processes need no greeting.
func (c *conn) greet(p *Proc) bool {
	if p == nil {
		return true
	} else if p.name[0] != 'n' {
		return codeOf(c.call("HELLO", "2")) == "" // A gateway would close a silent client's connection in place of some replies.
	}
	return codeOf(c.call("TUTTI.HELLO", "1", "1", p.addr(), p.cluster.ownName())) == ""
}
