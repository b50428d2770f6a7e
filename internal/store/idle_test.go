//go:build unix

package store

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkIdle measures a process that has a store open and does nothing. Run it alone.
func BenchmarkIdle(b *testing.B) {
	s, err := start(vfs.Default, b.TempDir())
	must(b, err)
	defer s.Close()
	must(b, s.put("key", "value"))
	s.keeper.running.Go(s.keeper.run)
	time.Sleep(time.Second)
	var before, after syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	for b.Loop() {
		time.Sleep(20 * time.Second)
	}
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	b.ReportMetric(float64(cpu)/1000/b.Elapsed().Seconds(), "cpu-µs/s")
	b.ReportMetric(float64(after.Nvcsw-before.Nvcsw)/b.Elapsed().Seconds(), "switches/s")
	b.ReportMetric(float64(after.Maxrss), "maxrss")
}
