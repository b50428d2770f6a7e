package resp

import (
	"crypto/rand"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/wire"
	"github.com/brightgate/tutti/lab/knownbug"
)

// introduced opens the connection as a library that names itself.
func (c *testClient) introduced() *testClient {
	c.t.Helper()
	c.script("CLIENT SETINFO LIB-NAME some-library => OK")
	return c
}

// refusingGateway fails every command.
type refusingGateway struct {
	fakeGateway
	refusal *wire.Error
}

func (g *refusingGateway) Open(net.Conn, *Sender, *fair.Account) Upstream { return g }

func (g *refusingGateway) Forward(requests []*Forwarded) {
	for _, f := range requests {
		f.Fail(g.refusal)
	}
}

func TestAStockClientIsNeverInvitedToSendAPipelineAgain(t *testing.T) {
	for _, outcome := range []kv.Outcome{kv.Electing, kv.Overloaded, kv.Late, kv.NoQuorum, kv.Closed, kv.Renamed} {
		c := start(t, Config{Gateway: &refusingGateway{refusal: failures[outcome]}}).dial()
		// Any caller can send a greeting through a library's pool, and the connection then goes on to carry others' pipelines.
		c.script(greeting + " => ERR this is a gateway...\nSET b 1 => NOTAPPLIED " + failures[outcome].Text)
	}
}

func TestNoRefusalOfASilentClientCanPassForAnAbsentKey(t *testing.T) {
	f := start(t, Config{Gateway: &refusingGateway{refusal: errLongReply}})
	for _, command := range []string{"GET a", "EVAL return(1) 1 a", "EXISTS a", "GETDEL a", "SET a 1 NX GET", "DEL a"} {
		f.dial().script(command + " => REFUSED ...")
		f.dial().script("HELLO 2 => [...\n" + command + " => ERR ...")
		f.dial().introduced().script(command + " => ERR ...")
	}
	f.dial().script("CAS.SET a 0 1 => ERR ...")
}

func TestTheErrorOfASilentClientsExecFitsTheBufferOfPhpredis(t *testing.T) {
	const buffer = 253
	c := start(t, Config{Gateway: &refusingGateway{refusal: wire.Errorf(wire.PrefixClosed, "%s", strings.Repeat("p", 2*buffer))}}).dial()
	c.send("MULTI", "SET a 1", "EXEC")
	c.expect("OK", "QUEUED", "PREFIXCLOSED "+strings.Repeat("p", longestExecError))
	if longest := len("-PREFIXCLOSED \r\n") + longestExecError; longest > buffer {
		t.Errorf("an error may have %d bytes", longest)
	}
}

func TestALateReplyBecomesACloseOnlyIfItsRequestIsAloneAndSafeToRepeat(t *testing.T) {
	t.Parallel()
	f := start(t, Config{Gateway: &fakeGateway{saw: func(*Forwarded) { time.Sleep(lateAfter) }}})
	replies := map[string]string{"GET a": "closed", "CAS.DO {a}r SET a 1": "closed", "CAS.GET a": "closed",
		"get a": "OK", "INCR a": "OK", "CAS.SET a 0 1": "OK", "CAS.DEL a 1": "OK"}
	callers := map[string]*testClient{}
	for command := range replies {
		callers[command] = f.dial()
		callers[command].Write(encode(strings.Fields(command)...))
	}
	for command, want := range replies {
		callers[command].expect(want)
	}
}

// wokenGateway has just come out of a long stall.
type wokenGateway struct{ fakeGateway }

func (*wokenGateway) Stalled(time.Time) time.Duration { return 2 * lateAfter }

func startWoken(t *testing.T) *fixture {
	f := start(t, Config{Gateway: &wokenGateway{fakeGateway{saw: func(*Forwarded) {}}}})
	time.Sleep(lateAfter) // No request is older than the server.
	return f
}

func TestAUnixConnectionThatIsAcceptedAfterAStallMayHaveWaitedThroughIt(t *testing.T) {
	t.Parallel()
	f, path := startWoken(t), filepath.Join(os.TempDir(), "tutti-"+rand.Text()) // The path of t.TempDir is too long for a socket.
	listener, err := net.Listen("unix", path)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go f.Serve(listener)
	for command, want := range map[string]string{"CAS.DO {a}r SET a 1": "closed", "get a": "OK"} {
		socket, err := net.Dial("unix", path)
		if err != nil {
			t.Fatal(err)
		}
		c := f.newClient(socket)
		c.Write(encode(strings.Fields(command)...))
		c.expect(want)
	}
}

func TestAPipelineOfTwoCopiesThatFollowsAReplyAtOnceIsNotTakenForAResend(t *testing.T) {
	t.Parallel()
	c := startWoken(t).dial()
	c.Write(encode("PING"))
	c.reply()
	c.Write(append(encode("CAS.GET", "a"), encode("CAS.GET", "a")...))
	if first, second := c.reply(), c.reply(); first == "closed" || second == "closed" {
		t.Error("it has lost its connection")
	}
}

// It looks like a request that phpredis has sent again. After the close, that library waits out its timeout for the second reply.
func TestKnownF20APipelineThatBeginsWithTwoCopiesIsClosedAfterAStall(t *testing.T) {
	t.Parallel()
	c := startWoken(t).dial()
	c.Write(append(encode("CAS.GET", "a"), encode("CAS.GET", "a")...))
	var failure error
	if c.reply() == "closed" {
		failure = errors.New("a fresh pipeline has lost its connection")
	}
	knownbug.Expect(t, "F20", failure)
}
