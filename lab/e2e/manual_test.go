package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

var (
	// shellCommand is a call of redis-cli after a prompt, perhaps on several lines, and then the line of its reply.
	shellCommand  = regexp.MustCompile(`(?m)^\$ (?:send|redis-cli --json) ((?:.*\\\n)*.*)\n(.*)$`)
	shellVariable = regexp.MustCompile(`(?m)^\$ ([A-Z]+)="(.*)"$`)
	shellWord     = regexp.MustCompile(`"[^"]*"|[^\s\\]+`)
)

// exchange is a command of the manual, and the reply that the page shows.
type exchange struct {
	words []string
	reply string
}

func exchangesOf(t *testing.T, page string) (all []exchange) {
	file, err := os.ReadFile("../../" + page)
	devtest.Must(t, err)
	text := string(file)
	variables := map[string]string{}
	for _, match := range shellVariable.FindAllStringSubmatch(text, -1) {
		variables[match[1]] = match[2]
	}
	for _, match := range shellCommand.FindAllStringSubmatch(text, -1) {
		e := exchange{reply: match[2]}
		for _, word := range shellWord.FindAllString(match[1], -1) {
			e.words = append(e.words, os.Expand(strings.Trim(word, `"`), func(name string) string { return variables[name] }))
		}
		all = append(all, e)
	}
	if prompts := strings.Count(text, "\n$ "); len(all) == 0 || len(all)+len(variables) != prompts {
		t.Fatalf("%s has %d prompts, but only %d commands and %d variables are understood", page, prompts, len(all), len(variables))
	}
	return all
}

// agrees reports whether a reply is the one on the page, where an error may be cut short and the versions of a CAS.DO may differ.
func (e exchange) agrees(reply string) bool {
	if start, isCut := strings.CutSuffix(e.reply, `..."`); isCut {
		return strings.HasPrefix(reply, start)
	}
	if e.words[0] != "CAS.DO" || !strings.HasPrefix(e.reply, "[1,") || slices.Contains(e.words, "INCRBY") {
		return reply == e.reply
	}
	version := regexp.MustCompile(`,[1-9][0-9]*`)
	return version.ReplaceAllString(reply, ",v") == version.ReplaceAllString(e.reply, ",v")
}

// send returns a command's reply as redis-cli --json prints it.
func (e exchange) send(ctx context.Context, gateway *redis.Client) string {
	var args []any
	for _, word := range e.words {
		args = append(args, word)
	}
	reply, err := gateway.Do(ctx, args...).Result()
	prefix := ""
	if err != nil && !errors.Is(err, redis.Nil) {
		prefix, reply = "error:", err.Error()
	}
	text, _ := json.Marshal(reply) // Every reply is made of strings, numbers and lists.
	return prefix + string(text)
}

// contents returns what a read, such as GET, gives for every key but those of requests.
func contents(ctx context.Context, t *testing.T, gateway *redis.Client, read string) map[string]string {
	all := map[string]string{}
	keys := gateway.Scan(ctx, 0, "*", 1000).Iterator()
	for key := range keys.Vals(ctx) {
		if !strings.HasPrefix(key, "req:") {
			all[key] = exchange{words: []string{read, key}}.send(ctx, gateway)
		}
	}
	devtest.Must(t, keys.Err())
	return all
}

func startForReader(t *testing.T, cfg devcluster.Config) (context.Context, *redis.Client) {
	t.Parallel()
	addr := devtest.Gateway(t, devtest.Start(t, cfg)).Addr
	gateway := redis.NewClient(&redis.Options{Addr: addr, Protocol: 2, ReadTimeout: devtest.Patience})
	t.Cleanup(func() { gateway.Close() })
	return devtest.Context(t), gateway
}

// follow does what a reader of the pages does, through a gateway. It also sends each named request again: at once, as
// a library would, and after all the others, as a late copy. Neither may get another answer, or change a key.
func follow(t *testing.T, cfg devcluster.Config, pages ...string) {
	ctx, gateway := startForReader(t, cfg)
	resend := func(answered exchange) {
		if again := answered.send(ctx, gateway); again != answered.reply {
			t.Errorf("%s gave %s, but its copy gives %s", answered.words, answered.reply, again)
		}
	}
	var named []exchange
	for _, page := range pages {
		for _, e := range exchangesOf(t, page) {
			reply := e.send(ctx, gateway)
			for slices.Contains(e.words, "APPROX") && !e.agrees(reply) && ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond) // Such a read may lack a request that has only just been answered.
				reply = e.send(ctx, gateway)
			}
			if !e.agrees(reply) {
				t.Fatalf("%s says that %s gives %s, but it gives %s", page, e.words, e.reply, reply)
			}
			if e.words[0] == "CAS.DO" || e.words[0] == "ONCE" {
				named = append(named, exchange{e.words, reply})
				resend(exchange{e.words, reply})
			}
		}
	}
	before := contents(ctx, t, gateway, "CAS.GET")
	for _, answered := range named {
		resend(answered)
	}
	if after := contents(ctx, t, gateway, "CAS.GET"); !maps.Equal(before, after) {
		t.Errorf("late copies have changed the keys from\n%v\nto\n%v", before, after)
	}
}

// A reader goes through both on one cluster. Versions are counted by ensemble, so it has as many as that of tutti dev.
func TestTheCommandsOfTheTutorialAndTheREADMEGiveTheirReplies(t *testing.T) {
	follow(t, devcluster.Config{Nodes: 1, Ensembles: admin.DefaultEnsembles}, "README.md", "docs/tutorial.md")
}

func TestTheRecipesGiveTheirReplies(t *testing.T) {
	follow(t, devcluster.Config{Nodes: 3, Lease: 2 * time.Second}, "docs/keys.md")
}

// Before each hold that wins, another fan makes the same one, with a short timer, and walks away.
func TestARecipesHoldThatRunsOutLeavesEverythingAsItWas(t *testing.T) {
	ctx, gateway := startForReader(t, devcluster.Config{Nodes: 1, Lease: 2 * time.Second})
	holds := 0
	for _, e := range exchangesOf(t, "docs/keys.md") {
		if slices.Contains(e.words, "600000") && strings.HasPrefix(e.reply, "[1,") {
			holds++
			brief := exchange{strings.Fields(strings.ReplaceAll(strings.Join(e.words, " "), "600000", "1500")), e.reply}
			brief.words[1] += "-abandoned"
			before := contents(ctx, t, gateway, "GET")
			if reply := brief.send(ctx, gateway); !brief.agrees(reply) {
				t.Fatalf("%s gives %s", brief.words, reply)
			}
			devtest.Must(t, devcluster.Until(ctx, 100*time.Millisecond, func() error {
				if after := contents(ctx, t, gateway, "GET"); !maps.Equal(before, after) {
					return fmt.Errorf("%s has changed the keys from\n%v\nto\n%v", brief.words, before, after)
				}
				return nil
			}))
		}
		e.send(ctx, gateway)
	}
	if holds < 5 {
		t.Errorf("only %d holds were found on the page", holds)
	}
}

func TestTheCommandsOfTheReferenceGiveTheirReplies(t *testing.T) {
	follow(t, devcluster.Config{Nodes: 1, Ensembles: admin.DefaultEnsembles}, "docs/commands.md", "docs/baskets.md", "docs/scripts.md")
}
