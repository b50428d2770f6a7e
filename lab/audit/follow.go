//go:build audit

package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// clockError is how wrong the cluster's time of day may be, and mayLag how old the last cut.
const clockError, mayLag = 250 * ms, 5000 * ms

var takenAt = regexp.MustCompile(`taken (\S+Z)`)

// atFlag has a restore go to a time of the record.
func atFlag(t int64) []string {
	return []string{"--at", born.Add(time.Duration(t)).UTC().Format(time.RFC3339Nano)}
}

// cutAt returns the time that a restore gives for the cut that it chooses, or zero.
func cutAt(dir string, t int64) int64 {
	out, _ := tutti(patience, append([]string{"restore", "--check", dir}, atFlag(t)...)...)
	said := takenAt.FindStringSubmatch(out)
	if !expect("P126", said != nil, "there is no cut for %.3f s: %s", secs(t), oneLine(out)) {
		return 0
	}
	at, err := time.Parse(time.RFC3339, said[1])
	must(err)
	return int64(at.Sub(born))
}

// follow keeps a backup following through the rest of the episode. That is then killed, and started again in a rush.
// Two of its cuts will be restored: one from after the faults, by its time, and the latest.
func follow(x *X) {
	b := backup{dir: filepath.Join(x.dir, fmt.Sprint("follow", now()/ms)), holds: x.takeLongHolds()}
	args := []string{"backup", b.dir, "--follow", "--addr", x.address(x.addrs())}
	stop := launch(args...)
	expect("P126", until(patience, func() bool { _, code := tutti(patience, "restore", "--check", b.dir); return code == 0 }), "in %s, no cut was saved", x.name)
	x.in(3000, 3000)
	x.settle()
	x.wait(8000, 10000)
	asked := now()
	x.wait(2500, 2500) // for a later cut, which the restore must pass over
	stop()
	chosen := cutAt(b.dir, asked)
	third := cutAt(b.dir, cutAt(b.dir, chosen-ms)-ms)
	running := func(from, to int64) int64 { return to - from - overlap("stall disk", "", from, to) }
	expect("P126", chosen <= asked && running(chosen, asked) <= mayLag, "the cut for %.3f s is that of %.3f s", secs(asked), secs(chosen))
	expect("P126", running(third, chosen) <= mayLag+2000*ms, "a healthy cluster had three cuts from %.3f to %.3f s", secs(third), secs(chosen))
	b.from, b.to, b.flags = chosen-clockError, chosen+clockError, atFlag(asked)
	x.backups = append(x.backups, b)

	stop, x.inner = launch(args...), nil
	for range 4 {
		rush(x)
	}
	stop()
	b.to, b.flags = now(), nil
	b.from = b.to - mayLag - overlap("stall disk", "", b.to-mayLag, b.to)
	x.backups = append(x.backups, b)
	checked("P126", "cuts to be restored, and checked under P79 and P117", 2)
}

// oneFollower gives a follower a rival, a new password, a cluster that is down, and at last another cluster.
func oneFollower(s *story) {
	keys, dir := filepath.Join(s.home, "keys"), filepath.Join(s.home, "live")
	old := useCredentials(keys)["read"]
	s.open(scenario{nodes: 5, ens: 16})
	f := s.newProc("follower", s.base+700)
	f.args = slices.Concat([]string{"backup", dir, "--follow", "--addr", s.address(s.addrs()), "--metrics", f.addr(), "--password-file", keys + "/read.password"}, gateFlags)
	start(f)
	defer kill(f)
	metric := func(name string) float64 { return parseMetrics(fetch(f, "/metrics"))["tutti_backup_"+name] }
	goesOn := func(when string) {
		before := metric("cuts_total")
		expect("P132", until(30*time.Second, func() bool { return metric("cuts_total") > before+1 }), "in %s, no cuts were saved %s", s.name, when)
	}
	lagIsTrue := func() bool {
		off := metric("lag_seconds") - secs(now()-cutAt(dir, now()))
		return max(off, -off) < 2
	}
	refuses := func(whom string) {
		out, code := s.cli(20*time.Second, "backup", dir, "--follow")
		expect("P132", code > 0 && strings.Contains(out, dir), "in %s, the directory was not refused to %s: %s", s.name, whom, oneLine(out))
	}
	goesOn("at first")
	refuses("a second follower")

	awaitLogins := func(password, code string) {
		for _, n := range s.nodes {
			need(until(patience, func() bool { return codeOf(ask(0, n, "AUTH", password)) == code }), "%s has not reloaded its passwords", n)
		}
	}
	next := fmt.Sprintf("%x", pad[:16])
	sh("echo %s >%s/read.next.password", next, keys)
	awaitLogins(next, "")
	sh("cd %s; mv read.next.password read.password", keys)
	awaitLogins(old, "WRONGPASS")
	goesOn("with the new password")

	expect("P132", until(20*time.Second, lagIsTrue), "in %s, the lag is %v s while cuts are saved", s.name, metric("lag_seconds"))
	kill(append(s.shuffled(), s.gates...)...)
	time.Sleep(5 * time.Second)
	expect("P132", until(5*time.Second, lagIsTrue), "in %s, the lag of %v s is not the age of the last cut", s.name, metric("lag_seconds"))

	kill(f)
	s.Cluster = s.machines(scenario{nodes: 5, ens: 16})
	s.found()
	refuses("another cluster")
}
