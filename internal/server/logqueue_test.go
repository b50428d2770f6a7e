package server

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogThatNobodyReadsIsBoundedAndSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		var q *LogQueue
		q = NewLogQueue(w, func(dropped int) { fmt.Fprintf(q, "dropped %d\n", dropped) })
		const lineBytes, kept, extra = 1 << 10, maxQueuedLog >> 10, 7
		for i := range kept + extra {
			fmt.Fprintf(q, "%*d\n", lineBytes-1, i)
		}
		began := time.Now()
		if q.Flush(time.Second); time.Since(began) != time.Second {
			t.Errorf("with a stalled reader, Flush took %v", time.Since(began))
		}
		go func() {
			q.Flush(time.Hour)
			w.Close()
		}()
		read := 0
		for lines := bufio.NewScanner(r); lines.Scan(); read++ {
			want := fmt.Sprint(read)
			if read == kept {
				want = fmt.Sprint("dropped ", extra)
			}
			if got := strings.TrimSpace(lines.Text()); got != want {
				t.Errorf("line %d is %q, want %q", read, got, want)
			}
		}
		if read != kept+1 {
			t.Errorf("%d lines were read, want %d", read, kept+1)
		}
	})
}
