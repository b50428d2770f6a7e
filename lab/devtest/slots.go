package devtest

import (
	"flag"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// clustersVariable says how many tests may have a cluster at once. With 0, such tests are skipped.
const clustersVariable = "TUTTI_TEST_CLUSTERS"

// slots bounds the tests that run real processes, across all the packages that go test runs at once.
// Leases and clients count real milliseconds, so clusters that starve each other fail by chance.
//
// A slot is a loopback port that its holder listens on, which needs no cleaning up after a crash.
type slots struct {
	firstPort, count int

	// asking lets one test of the process look for a slot at a time, so that packages take turns.
	asking sync.Mutex
	// holders has the names of the tests that hold a slot. Their subtests share it.
	holders sync.Map
}

var machine = slots{firstPort: 19000}

// open must be called before the flags are parsed.
func (s *slots) open() error {
	// Two cores for each cluster; but with fewer than four clusters, a small machine outlasts go test's ten minutes.
	s.count = max(4, runtime.GOMAXPROCS(0)/2)
	if setting := os.Getenv(clustersVariable); setting != "" {
		count, err := strconv.ParseUint(setting, 10, 8)
		if err != nil {
			return fmt.Errorf("%s must be a number of clusters from 0 to 255, not %q", clustersVariable, setting)
		}
		s.count = int(count)
	}
	// Under a second limit, tests that wait for a slot could keep the subtests of its holder from running.
	return flag.Set("test.parallel", "1000")
}

// take waits until the test or one above it has a slot, which it keeps to its end.
func (s *slots) take(t testing.TB) {
	t.Helper()
	if s.count == 0 {
		t.Skip(clustersVariable, "is 0")
	}
	if s.held(t.Name()) {
		return
	}
	s.asking.Lock()
	defer s.asking.Unlock()
	for !s.held(t.Name()) { // Another goroutine of the test may have asked first.
		if slot := s.free(); slot == nil {
			time.Sleep(50 * time.Millisecond)
		} else {
			s.holders.Store(t.Name(), nil)
			t.Cleanup(func() {
				s.holders.Delete(t.Name())
				slot.Close()
			})
		}
	}
}

func (s *slots) held(test string) bool {
	if _, ok := s.holders.Load(test); ok {
		return true
	}
	slash := strings.LastIndexByte(test, '/')
	return slash >= 0 && s.held(test[:slash])
}

func (s *slots) free() net.Listener {
	for i := range s.count {
		if slot, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", s.firstPort+i)); err == nil {
			return slot
		}
	}
	return nil
}
