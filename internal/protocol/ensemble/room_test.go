package ensemble

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
)

func TestWhichWritesAFullNodeRefuses(t *testing.T) {
	entry := func(key string, valueBytes int, expiry kv.Timer) kv.Entry {
		return kv.Entry{Key: []byte(key), Value: make([]byte, valueBytes), Version: 1, Expiry: expiry}
	}
	var p Peer
	p.Keys.Apply(entry("held", 100, 1000))
	p.Keys.Apply(entry("sold", 100, 0))
	p.Keys.Apply(entry("counter", 1, 0))
	p.Keys.Apply(entry("long", 150, 0))
	unreserved := func(e kv.Entry) kv.Entry { e.ForgoConfirmAllowance(); return e }
	p.Keys.Apply(unreserved(entry("late", 100, 1000)))
	for name, c := range map[string]struct {
		changes []kv.Entry
		want    room.Level
	}{
		"a new key":                {[]kv.Entry{entry("new", 0, 0)}, room.Full},
		"a longer value":           {[]kv.Entry{entry("sold", 101, 0)}, room.Full},
		"a longer hold":            {[]kv.Entry{entry("held", 101, 2000)}, room.Full},
		"a much longer confirm":    {[]kv.Entry{entry("held", 101+kv.ConfirmBytes, 0)}, room.Full},
		"a confirm with a new key": {[]kv.Entry{entry("held", 100, 0), entry("order", 1, 0)}, room.Full},
		"an overwrite":             {[]kv.Entry{entry("sold", 100, 0)}, room.Exhausted},
		"another digit":            {[]kv.Entry{entry("counter", 2, 0)}, room.Exhausted},
		"a new key for an old":     {[]kv.Entry{{Key: []byte("sold")}, entry("new", 50, 0)}, room.Exhausted},
		"a confirm":                {[]kv.Entry{entry("held", 100+kv.ConfirmBytes, 0)}, room.None},
		"a delete":                 {[]kv.Entry{{Key: []byte("sold")}}, room.None},

		"a timer that reserves":              {[]kv.Entry{entry("sold", 100, 1000)}, room.Full},
		"a timer that does not":              {[]kv.Entry{unreserved(entry("sold", 100, 1000))}, room.Exhausted},
		"two keys for one as long as both":   {[]kv.Entry{{Key: []byte("long")}, entry("a", 64, 0), entry("b", 64, 0)}, room.Full},
		"a later timer":                      {[]kv.Entry{entry("held", 100, 2000)}, room.Exhausted},
		"a new hold for an old":              {[]kv.Entry{{Key: []byte("held")}, entry("next", 100, 1000)}, room.Exhausted},
		"a confirm that pays for a timer":    {[]kv.Entry{entry("held", 100+kv.ConfirmBytes, 0), entry("sold", 100, 1000)}, room.Full},
		"a confirm with nothing reserved":    {[]kv.Entry{entry("late", 100, 0)}, room.None},
		"a longer one with none reserved":    {[]kv.Entry{entry("late", 101, 0)}, room.Full},
		"short keys that may outgrow an old": {[]kv.Entry{{Key: []byte("sold")}, entry("a", 0, 0), entry("b", 0, 0)}, room.Full},
	} {
		if got := p.refusedAt(c.changes); got != c.want {
			t.Errorf("%s is first refused at level %d, want %d", name, got, c.want)
		}
	}
}
