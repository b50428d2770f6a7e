package resp

import (
	"bytes"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
)

// granting makes a user of each password that has a role.
func granting(roleOf func(user, password string) auth.Role) func(user, password string) *auth.Grant {
	return func(user, password string) *auth.Grant {
		if role := roleOf(user, password); role != auth.None {
			return auth.NewGrant(auth.Rights{User: password, Role: role})
		}
		return nil
	}
}

func onePassword(_, password string) auth.Role {
	if password == "right" {
		return auth.Write
	}
	return auth.None
}

func TestNothingAStrangerSendsProlongsItsTime(t *testing.T) {
	// Were each to renew the time, the requests would run out only after far longer than the test waits.
	const patience, pause = 300 * time.Millisecond, 100 * time.Millisecond
	c := start(t, Config{Patience: patience, Authenticate: granting(onePassword)}).connect()
	for range 5 * patience / pause {
		c.send("RESET")
		if c.reply() != "RESET" {
			return
		}
		time.Sleep(pause)
	}
	t.Error("RESET renews the time to authenticate")
}

func TestAMemberThatResetsMustAuthenticateAgain(t *testing.T) {
	f := start(t, Config{Patience: time.Second, Authenticate: granting(onePassword)})
	member, reset := f.connect(), f.connect()
	member.script("AUTH right => OK")
	reset.script("AUTH right => OK\nRESET => RESET")
	reset.expect("NOAUTH Authentication took too long.", "closed")
	member.script("PING => PONG")
}

func TestAStrangerMaySendOnlyALittle(t *testing.T) {
	f := start(t, Config{Patience: time.Hour, Authenticate: granting(onePassword)})
	requests, blanks := f.connect(), f.connect()
	requests.send(slices.Repeat([]string{"PING"}, maxStrangerRequests+10)...)
	requests.expect(append(slices.Repeat([]string{"NOAUTH ..."}, maxStrangerRequests+1), "closed")...)
	blanks.Write(bytes.Repeat([]byte("\n"), maxStrangerBytes+1))
	blanks.expect("NOAUTH ...", "closed")
}

type lockedLog struct {
	sync.Mutex
	text strings.Builder
}

func (l *lockedLog) Write(b []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.text.Write(b)
}

func TestGuessesAreBoundedAndLogged(t *testing.T) {
	var guesses atomic.Int64
	var log lockedLog
	f := start(t, Config{Log: slog.New(slog.NewTextHandler(&log, nil)), Authenticate: granting(func(user, password string) auth.Role {
		guesses.Add(1)
		return onePassword(user, password)
	})})
	const connections = 6
	began := time.Now()
	for range connections {
		c := f.connect()
		// Neither a right password nor RESET gives the connection more guesses.
		go io.WriteString(c, strings.Repeat("AUTH hunter2\r\nAUTH right\r\nRESET\r\n", 100))
		c.expect(slices.Repeat([]string{"WRONGPASS ...", "OK", "RESET"}, maxWrongPasswords-1)...)
		c.expect("WRONGPASS ...", "closed")
	}
	if n := guesses.Load(); n != connections*(2*maxWrongPasswords-1) {
		t.Errorf("%d passwords were checked", n)
	}
	if took := time.Since(began); took < 300*time.Millisecond {
		t.Errorf("new connections were not slowed down: all the guesses took %v", took)
	}
	log.Lock()
	defer log.Unlock()
	if text := log.text.String(); !strings.Contains(text, "wrong passwords") || strings.Contains(text, "hunter2") {
		t.Errorf("the log is %q", text)
	}
}

func TestStrangersCannotKeepMembersOut(t *testing.T) {
	const places = 4
	f := start(t, Config{MaxConnections: places, Patience: time.Hour, Authenticate: granting(onePassword)})
	var strangers, members []*testClient
	for range 2 * places {
		strangers = append(strangers, f.connect())
	}
	for range places {
		c := f.connect()
		c.script("AUTH right => OK")
		members = append(members, c)
	}
	for _, c := range strangers {
		c.expect("closed")
	}
	f.connect().expect("ERR max number of clients reached")
	for _, c := range members {
		c.script("PING => PONG")
	}
}
