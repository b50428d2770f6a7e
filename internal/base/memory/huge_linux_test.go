package memory

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// mebibytes returns one of the kernel's figures for this process.
func mebibytes(t *testing.T, name string) int {
	rollup, err := os.ReadFile("/proc/self/smaps_rollup")
	_, rest, _ := strings.Cut(string(rollup), "\n"+name+":")
	var kibibytes int
	if _, scanErr := fmt.Sscan(rest, &kibibytes); err != nil || scanErr != nil {
		t.Skipf("the kernel does not give %s: %v, %v", name, err, scanErr)
	}
	return kibibytes >> 10
}

func touched(bytes, stride int) []byte {
	b := make([]byte, bytes)
	for i := 0; i < bytes; i += stride {
		b[i] = 1
	}
	return b
}

func TestOnlyMemoryInUseMovesToHugePages(t *testing.T) {
	probe, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	probe[0], probe[hugePageBytes], probe[len(probe)-1] = 1, 1, 1
	refusal := unix.Madvise(probe, unix.MADV_COLLAPSE)
	if unix.Munmap(probe); refusal != nil {
		t.Skipf("the kernel gives no huge pages: %v", refusal)
	}
	dense, sparse := touched(16<<20, 4<<10), touched(64<<20, 1<<20)
	before := mebibytes(t, "Rss")
	atLastRest := mebibytes(t, "AnonHugePages")
	HugePages{}.Gather(128<<20, func(time.Duration) bool {
		huge := mebibytes(t, "AnonHugePages")
		if huge-atLastRest > 4 {
			t.Errorf("%d MiB were copied without a rest", huge-atLastRest)
		}
		atLastRest = huge
		return true
	})
	if huge := mebibytes(t, "AnonHugePages"); huge < 8 {
		t.Errorf("%d MiB are in huge pages", huge)
	}
	if grown := mebibytes(t, "Rss") - before; grown > 8 {
		t.Errorf("the process has grown by %d MiB", grown)
	}
	runtime.KeepAlive(dense)
	runtime.KeepAlive(sparse)
}
