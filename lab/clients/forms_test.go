//go:build clients

package clients

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// These replies tell of the server, so only their forms can be the same.
func TestRepliesAboutTheServerHaveTheFormsOfRedis(t *testing.T) {
	t.Parallel()
	gateway, redisAddr := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1})), startRedis(t)
	for _, protocol := range []string{"2", "3"} {
		tutti, redis := dialRaw(t, gateway), dialRaw(t, redisAddr)
		both := func(command string) (ours, theirs []string) {
			return tutti.do(t, strings.Fields(command)...), redis.do(t, strings.Fields(command)...)
		}
		both("HELLO " + protocol)
		for _, command := range []string{"INFO", "INFO server", "CLIENT INFO", "CLIENT LIST"} {
			ours, theirs := both(command)
			if ours[0][0] != theirs[0][0] || strings.HasPrefix(ours[0], `="txt:`) != strings.HasPrefix(theirs[0], `="txt:`) {
				t.Errorf("%s begins with %.20s, and in Redis with %.20s", command, ours[0], theirs[0])
			}
		}
		for _, command := range []string{"PUNSUBSCRIBE", "PUNSUBSCRIBE a*", "SUNSUBSCRIBE", "SUNSUBSCRIBE a", "UNSUBSCRIBE"} {
			if ours, theirs := both(command); !slices.Equal(ours, theirs) {
				t.Errorf("%s gives %v, and in Redis %v", command, ours, theirs)
			}
		}
		for _, name := range tutti.do(t, "COMMAND", "LIST")[1:] {
			name, _ = strconv.Unquote(name[1:])
			if ours, theirs := both("COMMAND INFO " + name); len(theirs) > 2 {
				compareDescriptions(t, name, elementsOf(ours[1:]), elementsOf(theirs[1:]))
			}
		}
	}
}

// elementsOf splits an array or a set that rawConn has flattened.
func elementsOf(flat []string) (elements [][]string) {
	for rest := flat[1:]; len(rest) > 0; {
		length := 0
		for missing := 1; missing > 0; length++ {
			missing += parts(rest[length]) - 1
		}
		elements, rest = append(elements, rest[:length]), rest[length:]
	}
	return elements
}

func compareDescriptions(t *testing.T, name string, ours, theirs [][]string) {
	const flags, tips, keySpecs = 2, 7, 8
	differ := func(what string) { t.Errorf("the %s of %s differ:\n%v\n%v", what, name, ours, theirs) }
	for i := range theirs {
		if len(ours) != len(theirs) || ours[i][0][0] != theirs[i][0][0] && len(ours[i]) > 1 && len(theirs[i]) > 1 {
			differ("types")
			return
		}
	}
	for _, flag := range []string{"+write", "+readonly", "+movablekeys"} {
		if slices.Contains(ours[flags], flag) != slices.Contains(theirs[flags], flag) {
			differ("flags")
		}
	}
	if !slices.Contains(theirs[tips], `$"request_policy:multi_shard"`) && !slices.Equal(ours[tips][1:], theirs[tips][1:]) {
		differ("tips")
	}
	// Where Redis has several specifications, Tutti has one for all the keys.
	search := func(specs []string) []string { return specs[max(slices.Index(specs, `$"begin_search"`), 1):] }
	if len(elementsOf(theirs[keySpecs])) <= 1 && !slices.Contains(theirs[keySpecs], "+not_key") && !slices.Equal(search(ours[keySpecs]), search(theirs[keySpecs])) {
		differ("key specifications")
	}
}
