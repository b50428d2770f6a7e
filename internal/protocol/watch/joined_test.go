package watch

import (
	"bytes"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

func TestNoKeyIsSetAfterItsDeleteInOneMessage(t *testing.T) {
	set := func(key string, version kv.Seq) []byte {
		return kv.Entry{Key: []byte(key), Value: []byte("held"), Version: version}.Append(nil)
	}
	gone := func(key string) []byte { return kv.Entry{Key: []byte(key)}.Append(nil) }
	join := func(entries ...[]byte) []byte { return bytes.Join(entries, nil) }
	f := new(Feed)
	f.withheld.changes = join(gone("a"), gone("b"), set("a", 2), set("c", 2), gone("a"))
	got := new(Hub).release(f, join(set("a", 4), gone("c")))
	if want := join(gone("b"), set("a", 2), set("c", 2), set("a", 4), gone("c")); !bytes.Equal(got, want) {
		t.Errorf("the message is %q, and not %q", got, want)
	}
}
