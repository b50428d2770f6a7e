//go:build audit

package main

import (
	"fmt"
	"path/filepath"
	"regexp"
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
