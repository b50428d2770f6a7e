package clients

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"testing"

	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/workload"
)

// rawConn speaks the protocol with no library in between.
type rawConn struct {
	net.Conn
	replies *bufio.Reader
}

func dialRaw(t *testing.T, addr string) rawConn {
	t.Helper()
	deadline, _ := devtest.Context(t).Deadline() // This may first wait for the test's turn on the machine.
	c, err := workload.Dial(t.Context(), "tcp", addr)
	devtest.Must(t, err)
	t.Cleanup(func() { c.Close() })
	c.SetDeadline(deadline)
	return rawConn{c, bufio.NewReaderSize(c, 256)}
}

func encode(words ...string) []byte {
	b := fmt.Appendf(nil, "*%d\r\n", len(words))
	for _, word := range words {
		b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(word), word)
	}
	return b
}

// reply reads one reply, flattened into its elements. Each starts with its type's character.
func (c rawConn) reply(t *testing.T) (elements []string) {
	t.Helper()
	for missing := 1; missing > 0; missing-- {
		line, err := c.replies.ReadString('\n')
		devtest.Must(t, err)
		line = strings.TrimSuffix(line, "\r\n")
		if n, _ := strconv.Atoi(line[1:]); (line[0] == '$' || line[0] == '=') && n >= 0 {
			body := make([]byte, n+2)
			_, err = io.ReadFull(c.replies, body)
			devtest.Must(t, err)
			line = line[:1] + strconv.Quote(string(body[:n]))
		}
		missing += parts(line)
		elements = append(elements, line)
	}
	return elements
}

func (c rawConn) do(t *testing.T, words ...string) []string {
	t.Helper()
	c.Write(encode(words...))
	return c.reply(t)
}

// parts returns how many replies make up the one that begins with a line.
func parts(line string) int {
	n, _ := strconv.Atoi(line[1:])
	return max(n, 0) * map[byte]int{'*': 1, '~': 1, '>': 1, '%': 2}[line[0]]
}
