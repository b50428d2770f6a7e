package e2e

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// exchange is a command after a prompt, and the lines of its reply.
var exchange = regexp.MustCompile("(?m)^> (.*)\n((?:[^>`].*\n)+)")

func TestTheCommandsOfTheTutorialAndTheREADMEGiveTheirReplies(t *testing.T) {
	t.Parallel()
	// A reader goes through both on one cluster. Versions are counted by ensemble, so it has as many as that of tutti dev.
	ctx := devtest.Context(t)
	gateway, err := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: admin.DefaultEnsembles}).AddGateway(ctx)
	devtest.Must(t, err)
	client := redis.NewClient(&redis.Options{Addr: gateway.Addr, Protocol: 2, ReadTimeout: devtest.Patience})
	defer client.Close()
	for _, page := range []string{"../../README.md", "../../docs/tutorial.md"} {
		text, err := os.ReadFile(page)
		devtest.Must(t, err)
		exchanges := exchange.FindAllStringSubmatch(string(text), -1)
		if len(exchanges) < 3 {
			t.Fatalf("%s has only %d commands", page, len(exchanges))
		}
		for _, e := range exchanges {
			var args []any
			for arg := range strings.FieldsSeq(e[1]) {
				args = append(args, arg)
			}
			reply, err := client.Do(ctx, args...).Result()
			if err != redis.Nil {
				devtest.Must(t, err)
			}
			if got := asInRedisCLI(reply, ""); got != e[2] {
				t.Errorf("%s says that %s gives\n%sbut it gives\n%s", page, e[1], e[2], got)
			}
		}
	}
}

func asInRedisCLI(reply any, indent string) (text string) {
	switch reply := reply.(type) {
	case nil:
		return "(nil)\n"
	case int64:
		return fmt.Sprintln("(integer)", reply)
	case []any:
		for i, item := range reply {
			if i > 0 {
				text += indent
			}
			text += fmt.Sprintf("%d) %s", i+1, asInRedisCLI(item, indent+"   "))
		}
		return text
	}
	return fmt.Sprintf("%q\n", reply)
}
