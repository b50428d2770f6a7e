package resp

import (
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

func TestOnlyNoticesTravelInBulk(t *testing.T) {
	t.Parallel()
	c := start(t, Config{}).dial()
	c.script(`
		SET {a}1 kept => OK
		TUTTI.TELL TUTTI.FORGET {a}1 malformed => OK
		TUTTI.TELL DEL {a}1 {a}2 => ERR tutti.tell takes up to 64...
		TUTTI.TELL TUTTI.APPLY {a}1 x => ERR tutti.tell takes...
		TUTTI.TELL NOSUCH {a}1 x => ERR tutti.tell takes...
		TUTTI.TELL TUTTI.FORGET {a}1 x TUTTI.FORGET => ERR tutti.tell takes...
		GET {a}1 => kept`)
	c.script("TUTTI.TELL" + strings.Repeat(" TUTTI.FORGET {a}1 x", basket.MostNotices+1) + " => ERR tutti.tell takes...")
}
