package ensemble

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestWhichWritesAFullNodeRefuses(t *testing.T) {
	entry := func(key string, valueBytes int, expiry table.Timer) table.Entry {
		return table.Entry{Key: []byte(key), Value: make([]byte, valueBytes), Version: 1, Expiry: expiry}
	}
	var p Peer
	p.Keys.Apply(entry("held", 100, 1000))
	p.Keys.Apply(entry("sold", 100, 0))
	p.Keys.Apply(entry("counter", 1, 0))
	p.Keys.Apply(entry("long", 150, 0))
	unreserved := func(e table.Entry) table.Entry { e.ForgoConfirmAllowance(); return e }
	p.Keys.Apply(unreserved(entry("late", 100, 1000)))
	for name, c := range map[string]struct {
		changes []table.Entry
		want    room.Level
	}{
		"a new key":                {[]table.Entry{entry("new", 0, 0)}, room.Full},
		"a longer value":           {[]table.Entry{entry("sold", 101, 0)}, room.Full},
		"a longer hold":            {[]table.Entry{entry("held", 101, 2000)}, room.Full},
		"a much longer confirm":    {[]table.Entry{entry("held", 101+table.ConfirmBytes, 0)}, room.Full},
		"a confirm with a new key": {[]table.Entry{entry("held", 100, 0), entry("order", 1, 0)}, room.Full},
		"an overwrite":             {[]table.Entry{entry("sold", 100, 0)}, room.Exhausted},
		"another digit":            {[]table.Entry{entry("counter", 2, 0)}, room.Exhausted},
		"a new key for an old":     {[]table.Entry{{Key: []byte("sold")}, entry("new", 50, 0)}, room.Exhausted},
		"a confirm":                {[]table.Entry{entry("held", 100+table.ConfirmBytes, 0)}, room.None},
		"a delete":                 {[]table.Entry{{Key: []byte("sold")}}, room.None},

		"a timer that reserves":              {[]table.Entry{entry("sold", 100, 1000)}, room.Full},
		"a timer that does not":              {[]table.Entry{unreserved(entry("sold", 100, 1000))}, room.Exhausted},
		"two keys for one as long as both":   {[]table.Entry{{Key: []byte("long")}, entry("a", 64, 0), entry("b", 64, 0)}, room.Full},
		"a later timer":                      {[]table.Entry{entry("held", 100, 2000)}, room.Exhausted},
		"a new hold for an old":              {[]table.Entry{{Key: []byte("held")}, entry("next", 100, 1000)}, room.Exhausted},
		"a confirm that pays for a timer":    {[]table.Entry{entry("held", 100+table.ConfirmBytes, 0), entry("sold", 100, 1000)}, room.Full},
		"a confirm with nothing reserved":    {[]table.Entry{entry("late", 100, 0)}, room.None},
		"a longer one with none reserved":    {[]table.Entry{entry("late", 101, 0)}, room.Full},
		"short keys that may outgrow an old": {[]table.Entry{{Key: []byte("sold")}, entry("a", 0, 0), entry("b", 0, 0)}, room.Full},
	} {
		if got := p.refusedAt(c.changes); got != c.want {
			t.Errorf("%s is first refused at level %d, want %d", name, got, c.want)
		}
	}
}
