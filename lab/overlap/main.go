// Command overlap measures how long a record waits to be durable, for several shapes of commit and several commits in flight.
// Records arrive evenly at 20 MB/s for each node. It writes its files in the current directory.
package main

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func aligned(n int) []byte {
	b := make([]byte, n+4096)
	return b[-uintptr(unsafe.Pointer(&b[0]))%4096:][:n]
}

func open(name string) int {
	must(os.WriteFile(name, make([]byte, 32<<20), 0o600))
	fd, err := syscall.Open(name, syscall.O_RDWR|syscall.O_DIRECT, 0)
	must(err)
	must(syscall.Fsync(fd))
	return fd
}

func write(fd int, b []byte, at int) {
	_, err := syscall.Pwrite(fd, b, int64(at))
	must(err)
}

func commit(shape string, log, echo int, b []byte, at int) {
	var other sync.WaitGroup
	switch shape {
	case "echo":
		other.Go(func() { write(echo, b, at); must(syscall.Fdatasync(echo)) })
		write(log, b, at)
	case "one-sync":
		other.Go(func() { write(log, b, at+16<<20) })
		write(log, b, at)
		other.Wait()
	case "one-write":
		write(log, b[:2*len(b)], 2*at)
	case "no-echo":
		write(log, b, at)
	}
	must(syscall.Fdatasync(log))
	other.Wait()
}

// node returns the waits of its records. Commits start evenly, and end in order.
func node(shape string, depth, log, echo int) (waits []time.Duration) {
	var mu sync.Mutex
	var usual time.Duration
	gap := func() time.Duration { mu.Lock(); defer mu.Unlock(); return usual / time.Duration(depth) }
	buffers := make(chan []byte, depth)
	for range depth {
		buffers <- aligned(1 << 20)
	}
	last, before, next := time.Now(), make(chan struct{}), 0
	close(before)
	for end := last.Add(time.Second); last.Before(end); {
		b := <-buffers
		for depth > 1 && time.Since(last) < gap() {
		}
		from, to := last, time.Now()
		size := min((int(to.Sub(from).Microseconds())*20/4096+1)*4096, 256<<10)
		earlier, done, at := before, make(chan struct{}), next
		last, before, next = to, done, (next+size)%(7<<20)
		go func() {
			commit(shape, log, echo, b[:size], at)
			took := time.Since(to)
			<-earlier
			now := time.Now()
			mu.Lock()
			usual = (7*usual + took) / 8
			for t := from; t.Before(to); t = t.Add(17 * time.Microsecond) {
				waits = append(waits, now.Sub(t))
			}
			mu.Unlock()
			close(done)
			buffers <- b
		}()
	}
	<-before
	return waits
}

func main() {
	var logs, echoes [5]int
	for i := range logs {
		logs[i], echoes[i] = open(fmt.Sprint("log", i)), open(fmt.Sprint("echo", i))
	}
	for _, nodes := range []int{1, 5} {
		for _, shape := range []string{"echo", "one-sync", "one-write", "no-echo"} {
			fmt.Printf("%d %-9s", nodes, shape)
			for _, depth := range []int{1, 2, 4} {
				each := make([][]time.Duration, nodes)
				var all sync.WaitGroup
				for n := range each {
					all.Go(func() { each[n] = node(shape, depth, logs[n], echoes[n]) })
				}
				all.Wait()
				waits := slices.Concat(each...)
				slices.Sort(waits)
				fmt.Printf(" | %d: %4d %5d", depth, waits[len(waits)/2].Microseconds(), waits[len(waits)*99/100].Microseconds())
			}
			fmt.Println()
		}
	}
}
