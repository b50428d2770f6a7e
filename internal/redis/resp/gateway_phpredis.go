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
// Other libraries are as silent as it is, and may then send again what they have not heard of. So the close comes only if
// nothing that is unanswered has run, or if that is a single request which is safe to repeat.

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

// awaited is the lone request for whose reply a client that may be phpredis is waiting, or zero.
type awaited struct {
	// since is when it may have been sent.
	since time.Time
	// repeatable is set if the connection may be closed when the client may have given up.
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

// noteRequests is told of the first request of each input of a silent client. It reports whether the input may run.
func (c *conn) noteRequests(first *parsed, alone bool) bool {
	r, now, spec := &c.replies, time.Now(), first.call.Spec
	var next awaited
	var stalled time.Duration
	if inline := c.input[0] != '*'; !inline && spec != nil && !c.signs.listedCommands && len(c.subscriptions) == 0 {
		isOwn := spec.NamesItself() || strings.Contains(spec.Name, ".")
		if c.signs.smallLetters = c.signs.smallLetters || !isOwn && first.args[0][0] >= 'a'; !c.signs.smallLetters && spec.Name != "hello" {
			stalled = c.stalled(now, alone)
		}
		if alone {
			next = c.awaiting(first, now.Add(-stalled))
		}
	}
	r.mu.Lock()
	last, idle := r.awaited, r.first == nil && r.ready == nil
	if r.inputs++; !idle {
		next = awaited{}
	}
	r.awaited = next
	r.mu.Unlock()
	switch {
	case idle && stalled > lateAfter:
		c.closeForPhpredis("its request has waited through a stall")
	case last.repeatable && !r.writing.Load() && now.Sub(last.since) > impatientAfter:
		c.closeForPhpredis("it has sent more, long after a request that is still unanswered")
	default:
		return true
	}
	return false
}

// stalled returns for how long the input may have waited in the socket.
func (c *conn) stalled(now time.Time, oneRequest bool) time.Duration {
	stalled := c.server.Gateway.Stalled(now)
	if socket, isTCP := tcp.Underlying(c.socket).(*net.TCPConn); stalled > 0 && oneRequest && isTCP {
		if age, known := tcp.Silence(socket); known {
			return min(stalled, age) // It may have been sent after the stall.
		}
	}
	return stalled
}

func (c *conn) awaiting(p *parsed, since time.Time) awaited {
	spec, a := p.call.Spec, awaited{since: since}
	a.repeatable = !c.signs.smallLetters && spec.Name != "cas.wait" && // That may rightly take any time.
		(spec.Keys.First > 0 && !spec.Writes || spec.Name == "scan" || spec.NamesItself() || strings.HasPrefix(spec.Name, "cas."))
	switch word := string(p.args[0]); {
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
	case a.repeatable && time.Since(a.since) > lateAfter:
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
