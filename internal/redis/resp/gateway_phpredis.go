package resp

import (
	"net"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// phpredis misreads some replies, and may then take each later one for the next command's. But it throws when its connection
// closes, and connects again. So a gateway closes the connection where a client that may be phpredis would lose its place.
// Other libraries are as silent as it is, and may then send again what they have not heard of. So a close that the gateway
// could avoid comes only while the client waits for a single request, which is safe to repeat or has had its answer.

const (
	// lateAfter is when a client's own timeout may have come. That is past the time that a gateway promises, so only one that has stalled is so late.
	lateAfter = 1900 * time.Millisecond
	// impatientAfter is the shortest wait after which more input is taken for a sign that the client has given up.
	impatientAfter = 400 * time.Millisecond
	// closePause lets phpredis begin to read. If it finds the connection closed before, it waits for its reply on a new one.
	closePause = 100 * time.Millisecond
	// execPatience is for how long after a failed EXEC the client may show that it has understood, by sending more.
	execPatience = 1400 * time.Millisecond
)

const loneMulti = "*1\r\n$5\r\nMULTI\r\n"

// awaited is the request for whose reply a client that may be phpredis is waiting. It is the first, if there are several.
type awaited struct {
	// since is when it may have been sent. It is zero if there is none, or if it may rightly take any time.
	since time.Time
	// The rest is set only if it is alone on its connection.
	repeatable bool
	misread    misreading
}

// misreading is what phpredis makes of an error.
type misreading uint8

const (
	readsWell misreading = iota
	// takesForNothing is that of MGET and SCAN, which seem to have found no keys. SCAN also leaves the error's text to be read later.
	takesForNothing
	// waitsForMore is that of EXEC, after which it expects a reply to each queued command.
	waitsForMore
)

// noteRequests is told of the first requests of each input of a silent client. It reports whether they may run.
func (c *conn) noteRequests(first *parsed, alone bool) bool {
	r, now := &c.replies, time.Now()
	next := c.awaiting(first, alone, now)
	r.mu.Lock()
	last := r.awaited
	if r.inputs++; r.first == nil && r.ready == nil {
		r.awaited = next
	} else {
		r.awaited = awaited{since: last.since}
	}
	r.mu.Unlock()
	if last.repeatable && !r.writing.Load() && now.Sub(last.since) > impatientAfter {
		c.closeForPhpredis("it has sent more, long after a request that is still unanswered")
		return false
	}
	return true
}

func (c *conn) awaiting(p *parsed, alone bool, now time.Time) (a awaited) {
	spec := p.call.Spec
	if inline := c.input[0] != '*'; inline || spec == nil || c.signs.listedCommands || len(c.subscriptions) > 0 {
		return a
	}
	switch spec.Name {
	case "hello", "auth", "client", "cas.wait", "xreadgroup", "flushall", "flushdb":
		return a
	}
	stalled := c.server.Gateway.Stalled(now)
	if socket, isTCP := tcp.Underlying(c.socket).(*net.TCPConn); stalled > 0 && alone && isTCP {
		if age, known := tcp.Silence(socket); known {
			stalled = min(stalled, age) // It may have been sent after the stall.
		}
	}
	if a.since = now.Add(-stalled); !alone {
		return a
	}
	a.repeatable = spec.Keys.First > 0 && !spec.Writes || spec.NamesItself() || strings.HasPrefix(spec.Name, "cas.")
	switch word := string(p.args[0]); { // phpredis writes these in capitals. redis-rb does not, and sends even a pipeline in pieces.
	case word == "EXEC" && c.inMulti() && c.multi.stepwise:
		a.misread = waitsForMore
	case (word == "MGET" || word == "SCAN") && !c.inMulti():
		a.misread = takesForNothing
	}
	return a
}

// vet reports whether the awaited reply, with which out begins, may be sent. inputs is the count at which it was awaited.
func (r *replies) vet(a awaited, inputs int, out *wire.Output) bool {
	stillWaits := func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.inputs == inputs
	}
	c, failure := r.conn, ""
	if a.misread != readsWell {
		failure = out.FirstError()
	}
	switch {
	case time.Since(a.since) > lateAfter:
		c.closeForPhpredis("its reply is late")
		return false
	case failure == "":
	case a.misread == waitsForMore:
		time.AfterFunc(max(time.Until(a.since.Add(execPatience)), closePause), func() {
			if stillWaits() {
				c.closeForPhpredis("it has sent nothing since an EXEC failed")
			}
		})
	default:
		if time.Sleep(closePause); stillWaits() {
			word, _, _ := strings.Cut(failure, " ")
			c.closeForPhpredis("its MGET or SCAN has failed with " + word)
			return false
		}
	}
	return true
}

func (c *conn) closeForPhpredis(reason string) {
	c.adviseOnce("a connection is closed, because its client may be phpredis and " + reason + "; other clients should send HELLO")
	c.cutOff()
}
