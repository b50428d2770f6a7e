package resp

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// phpredis misreads some replies, and may then take each later one for the next command's. But it throws when its connection
// closes, and connects again. So a gateway closes the connection where a client that may be phpredis would lose its place.
// Other libraries are as silent as it is, and may then send again what they have not heard of. So the close comes only if
// a single request is unanswered, and that has not run or is safe to repeat. In a pipeline, phpredis itself would wait out its
// timeout for each reply that is left.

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
	// blocks is set if it may rightly take any time.
	blocks  bool
	misread misreading
}

// misreading is what phpredis makes of an error.
type misreading uint8

const (
	readsWell misreading = iota
	// takesForNothing is that of MGET and SCAN, which seem to have found no keys. Any kind of scan also leaves the error's text
	// to be read later, as do two of ACL's subcommands.
	takesForNothing
	// waitsForMore is that of EXEC, after which it expects a reply to each queued command.
	waitsForMore
)

// noteRequests is told of the first requests of each input of a silent client, and whether they are all of it. It reports whether the input may run.
func (c *conn) noteRequests(requests []parsed, whole bool) bool {
	r, now, first := &c.replies, time.Now(), &requests[0]
	var next awaited
	var stalled time.Duration
	if inline := c.input[0] != '*'; !inline && !c.signs.listedCommands && len(c.subscriptions) == 0 {
		spec := first.call.Spec
		isOwn := spec != nil && (spec.NamesItself() || strings.Contains(spec.Name, "."))
		c.signs.smallLetters = c.signs.smallLetters || spec != nil && !isOwn && first.args[0][0] >= 'a'
		if whole && len(requests) == 1 {
			stalled = c.stalled(now)
			next = c.awaiting(first, now.Add(-stalled))
		} else if len(requests) > 1 && isOwn && slices.EqualFunc(first.args, requests[1].args, bytes.Equal) && !c.cameAtOnce(now) {
			stalled = c.server.Gateway.Stalled(now) // It has been sent again.
		}
	}
	r.mu.Lock()
	last, idle, reason := r.awaited, r.first == nil && r.ready == nil, ""
	if r.inputs++; !idle {
		next = awaited{}
	}
	switch r.awaited = next; {
	case idle && stalled > lateAfter && !c.signs.smallLetters && !wire.Is(first.args[0], "hello"):
		reason = "its request has waited through a stall"
	case last.repeatable && !r.writing.Load() && now.Sub(last.since) > impatientAfter:
		reason, r.broken = "it has sent more, long after a request that is still unanswered", true
	}
	r.mu.Unlock()
	if reason != "" {
		time.Sleep(closePause)
		c.closeForPhpredis(reason)
	}
	return reason == ""
}

// cameAtOnce reports whether all the input had come just after the last reply, so that no timeout can lie between its requests.
func (c *conn) cameAtOnce(now time.Time) bool {
	age, _ := c.silence()
	return (now.Sub(c.replies.lastSent()) - age).Abs() < closePause
}

// silence returns how long ago the last input came, if the kernel tells.
func (c *conn) silence() (age time.Duration, known bool) {
	if socket, isTCP := tcp.Underlying(c.socket).(*net.TCPConn); isTCP {
		return tcp.Silence(socket)
	}
	return 0, false
}

// stalled returns for how long the request that has just been read has waited in the socket.
func (c *conn) stalled(now time.Time) time.Duration {
	stalled := c.server.Gateway.Stalled(now)
	if stalled == 0 {
		return 0
	}
	if age, known := c.silence(); known {
		return min(stalled, age)
	}
	// A connection that has just been accepted may have waited in the listener's queue, so its own age says nothing.
	return min(stalled, now.Sub(c.replies.lastSent()))
}

func (c *conn) awaiting(p *parsed, since time.Time) awaited {
	a := awaited{since: since}
	if spec := p.call.Spec; spec != nil && !c.signs.smallLetters {
		// CAS.SET and CAS.DEL save no reply, so a second copy would be refused because of the first.
		a.blocks = spec.Name == "cas.wait"
		a.repeatable = spec.Keys.First > 0 && !spec.Writes || spec.Name == "scan" || a.blocks || spec.NamesItself()
	}
	switch word := string(p.args[0]); {
	case c.inMulti():
		if word == "EXEC" && c.multi.stepwise {
			a.misread = waitsForMore
		}
	case word == "MGET" && len(p.args) > 1, word == "SCAN", word == "HSCAN", word == "SSCAN", word == "ZSCAN",
		word == "ACL" && len(p.args) > 1 && (wire.Is(p.args[1], "getuser") || wire.Is(p.args[1], "log")):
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
	case a.repeatable && time.Since(a.since) > lateAfter && (!a.blocks || c.server.Gateway.Stalled(time.Now()) > lateAfter):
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
			c.closeForPhpredis("its MGET or scan has failed with " + word)
			return false
		}
	}
	return true
}

func (c *conn) closeForPhpredis(reason string) {
	c.adviseOnce("a connection is closed, because its client may be phpredis and " + reason + "; other clients should send HELLO")
	c.cutOff()
}
