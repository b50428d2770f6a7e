package gateway

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// setsAndGets returns a pipeline whose requests and replies are both large, and those replies.
func setsAndGets(keys, valueBytes int) (commands, replies []string) {
	value := strings.Repeat("v", valueBytes)
	for i := range keys {
		commands = append(commands, fmt.Sprintf("SET k%d %s", i, value), fmt.Sprint("GET k", i))
		replies = append(replies, "OK", value)
	}
	return commands, replies
}

// Each of these is more than the sockets hold, in both directions.
func TestAPipelineThatIsWrittenWholeBeforeAnyReplyIsReadIsAnswered(t *testing.T) {
	large, echoed := strings.Repeat("l", 1<<20), strings.Repeat("e", 100)
	for name, pipeline := range map[string]func() (commands, replies []string){
		"large values": func() ([]string, []string) { return setsAndGets(250, 64_000) },
		"replies of the gateway's own": func() ([]string, []string) {
			return slices.Repeat([]string{"ECHO " + echoed}, 200_000), slices.Repeat([]string{echoed}, 200_000)
		},
		"commands that wait for earlier replies": func() ([]string, []string) {
			return slices.Repeat([]string{"GET large", "DBSIZE", "ECHO " + large}, 20), slices.Repeat([]string{large, "1", large}, 20)
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, g, c := setUp(t)
			c.script("SET large " + large + " => OK")
			commands, replies := pipeline()
			c.send(commands...)
			c.expect(replies...)
			c.Close()
			await(t, "all memory is back", func() bool { return g.front.Stats().BufferBytes == 0 })
		})
	}
}

func TestTheRestOfAPipelineThatIsTooLongIsRefusedCommandByCommand(t *testing.T) {
	const keys = 1000
	_, g, c := setUp(t)
	commands, replies := setsAndGets(keys, 100_000)
	c.send(commands...)
	ran := len(replies)
	for i, want := range replies {
		switch got := c.reply(); {
		case strings.HasPrefix(got, "NOTAPPLIED too much of this pipeline"):
			ran = min(ran, i)
		case got != want || i > ran:
			t.Fatalf("reply %d is %.100q, and the first refusal was number %d", i, got, ran)
		}
	}
	if c.expect("closed"); ran == len(replies) {
		t.Fatal("nothing was refused")
	}
	call(t, g).script(fmt.Sprint("DBSIZE => ", (ran+1)/2))
}

func TestAClientThatReadsAsItWritesHasNoLimitOnItsPipeline(t *testing.T) {
	_, _, c := setUp(t)
	value := strings.Repeat("e", 1<<20)
	const commands = 100
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() { c.send(slices.Repeat([]string{"ECHO " + value}, commands)...) })
	for range commands {
		time.Sleep(25 * time.Millisecond) // The gateway meanwhile reads ahead as far as it may.
		c.expect(value)
	}
}

func TestNoWriteThatWasReadAheadRunsAfterAHangUp(t *testing.T) {
	_, g, c := setUp(t)
	c.script("SET large " + strings.Repeat("l", 1<<20) + " => OK")
	gone := call(t, g)
	gone.send(slices.Concat(slices.Repeat([]string{"GET large"}, 100), []string{"ECHO " + strings.Repeat("e", 1<<20), "SET late 1"})...)
	gone.Conn.(*net.TCPConn).CloseWrite()
	for gone.reply() != "closed" {
	}
	c.script("EXISTS late => 0")
}
