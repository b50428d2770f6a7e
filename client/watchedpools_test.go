package client

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// In a message, p5 sets the key at write 5, - deletes it, s5 has its sums as of write 5, and g says that it is no pool.
func TestEachItemOfAMessageHasTheSumsOfItsOwnWrite(t *testing.T) {
	for messages, want := range map[string]string{
		"p5 s5 - g":          "held 5, deleted",
		"p5 s5 | p6 - g":     "held 5, held 5, deleted",
		"p5 s5 | s6":         "held 5, held 6",
		"p5 s5 | p6 g":       "held 5, plain",
		"p4 p5 s5":           "plain, held 5",
		"p4 s5 p6":           "plain, held 5",
		"p3 s3 p4 g p5 s5":   "held 3, plain, held 5",
		"s4 | p5 s6 | s7 s8": "held 6, held 8",
	} {
		pools, got := watchedPools{}, []string{}
		for message := range strings.SplitSeq(messages, "|") {
			var items []Change
			var news []poolSums
			for word := range strings.FieldsSeq(message) {
				write := Version(word[len(word)-1] - '0')
				if word[0] == 'p' || word[0] == '-' {
					items = append(items, Change{Key: "k", Value: []byte("9"), Version: write, Deleted: word == "-"})
				} else {
					news = append(news, poolSums{"k", frame.Sums{IsPool: word != "g", Held: int64(write)}, write, len(items)})
				}
			}
			for _, item := range pools.join(items, news) {
				switch {
				case item.Deleted:
					got = append(got, "deleted")
				case item.Pool == nil:
					got = append(got, "plain")
				default:
					got = append(got, fmt.Sprint("held ", item.Pool.Held))
				}
			}
		}
		if strings.Join(got, ", ") != want {
			t.Errorf("%s gives %q, not %s", messages, got, want)
		}
	}
}
