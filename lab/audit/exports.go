//go:build audit

package main

// A story of a show with pools: its export from a follower's cut in mid-sale, its delete, and imports that must be refused.

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// export returns the lines of a backup's keys that have a prefix.
func export(backup, prefix string, flags ...string) ([]string, error) {
	out, err := exec.Command(*bin, append([]string{"export", backup, "--prefix", prefix}, flags...)...).Output()
	return slices.Collect(strings.Lines(string(out))), err
}

func exports(s *story) {
	s.open(scenario{nodes: 5, ens: 32})
	c := dialogue{s.gates[0], "P170"}
	c.says("OK", "POOL.SET show:{floor} 10")
	c.says("OK", "POOL.SET {parking} 5")
	c.says("[1 ...", "CAS.DO order1 TAKE show:{floor} show:{floor}:ann 3 TAKE {parking} show:{parking}:ann 2")
	c.says("[1 ...", "CAS.DO order2 TAKE show:{floor} {floor}:bob 4 PX 600000")
	s.exportInMidSale()

	backup := filepath.Join(s.home, "backup")
	s.require("backup", backup)
	lines, err := export(backup, "show:")
	need(err == nil, "the export failed: %v", err)
	s.require("delete", "--prefix", "show:", "--yes")
	c.ids = "P174"
	c.says("0", "EXISTS show:{floor} show:{floor}:ann {floor}:bob show:{parking}:ann")
	c.says("[5 0 0]", "POOL.GET {parking}")
	c.says("[1 ...", "CAS.DO order2 TAKE show:{floor} {floor}:bob 4 PX 600000")
	c.says("0", "EXISTS {floor}:bob")

	importOf := func(lines []string) (string, int) {
		file := filepath.Join(s.home, "show.jsonl")
		must(os.WriteFile(file, []byte(strings.Join(lines, "")), 0o644))
		return s.cli(patience, "import", file)
	}
	refused := func(what string, lines []string, says string) {
		out, code := importOf(lines)
		expect("P173", code > 0 && strings.Contains(out, says), "in %s, an import of %s exits %d: %s", s.name, what, code, oneLine(out))
		dialogue{c.Proc, "P173"}.says("0", "EXISTS show:{floor} show:{parking}:ann %s", strings.Join(seats("show:seat", 50), " "))
	}
	last := len(lines) - 1
	refused("a bad line", slices.Replace(slices.Clone(lines), last-1, last, "{\"type\":\"string\",\"key\":\n"), itoa(last))
	refused("a file without its end", lines[:last], "")
	c.ids = "P170"
	c.says("[...", "POOL.TAKE {parking} {parking}:cat 4")
	refused("more claims than a pool has left", lines, "")
	c.says("OK", "POOL.SET {parking} 6")
	out, code := importOf(lines)
	expect("P170", code == 0, "in %s, the import exits %d: %s", s.name, code, oneLine(out))
	s.require("open", "--prefix", "show:")
	c.says("[10 4 3]", "POOL.GET show:{floor}")
	c.says("[6 0 6]", "POOL.GET {parking}")
	s.settle("P170", c.Proc, "after the import")
}

// exportInMidSale compares the export of a follower's cut with the times at which seats were sold.
func (s *story) exportInMidSale() {
	g, dir := s.gates[0], filepath.Join(s.home, "live")
	var mu sync.Mutex
	sent, acknowledged := map[string]int64{}, map[string]int64{}
	stopSale := every(d(5), func(i int) {
		seat, began := "show:seat"+itoa(i), now()
		won := s.sell(at(g, 0), []string{seat, "other:seat" + itoa(i)}, "fan"+itoa(i)) == 2
		mu.Lock()
		defer mu.Unlock()
		if sent[seat] = began; won {
			acknowledged[seat] = now()
		}
	})
	defer stopSale()
	stopFollower := launch("backup", dir, "--follow", "--addr", s.address(s.addrs()))
	defer stopFollower()
	need(until(patience, func() bool { _, code := tutti(patience, "restore", "--check", dir); return code == 0 }), "no cut was saved")
	time.Sleep(5 * time.Second)
	asked := now()
	time.Sleep(3 * time.Second)
	stopFollower()
	stopSale()

	cut := cutAt(dir, asked)
	lines, err := export(dir, "show:seat", atFlag(asked)...)
	expect("P146", err == nil, "in %s, the export failed: %v", s.name, err)
	exported := map[string]bool{}
	for _, line := range lines {
		var l struct{ Type, Key, Value string }
		err := json.Unmarshal([]byte(line), &l)
		if err != nil || l.Type != "export" && l.Type != "end" {
			began, known := sent[l.Key]
			right := known && !exported[l.Key] && l.Value == "fan"+strings.TrimPrefix(l.Key, "show:seat") && began <= cut+clockError
			expect("P146", right, "in %s, the export of %.3f s has %s", s.name, secs(cut), line)
			exported[l.Key] = true
		}
	}
	for seat, t := range acknowledged {
		if t < cut-1000*ms {
			expect("P131 P146", exported[seat], "in %s, the export of %.3f s lacks %s, which was sold at %.3f s", s.name, secs(cut), seat, secs(t))
		}
	}
}
