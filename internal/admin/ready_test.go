package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestANodeThatCannotBeCountedOnIsNotReady(t *testing.T) {
	state, _ := layOut("aabbc", 5)
	for name, test := range map[string]struct {
		status core.Status
		want   string
	}{
		"lost":          {core.Status{Lost: quorum.List{1}}, "declared lost"},
		"stalled":       {core.Status{DiskStalled: true}, "stalled"},
		"set aside":     {core.Status{Aside: "slow"}, "set aside"},
		"in a minority": {core.Status{Heard: quorum.List{2}, Silent: quorum.List{3, 4, 5}}, "cannot hear"},
		"in a majority": {core.Status{Heard: quorum.List{2, 3}, Silent: quorum.List{4, 5}}, "<nil>"},
		"a survivor":    {core.Status{Heard: quorum.List{2}, Silent: quorum.List{3, 4, 5}, Lost: quorum.List{3, 4, 5}}, "<nil>"},
		"well again":    {core.Status{Aside: "slow", Probation: true}, "<nil>"},
		"full":          {core.Status{Full: true}, "<nil>"},
	} {
		if err := whyUnfit(1, state, test.status); !strings.Contains(fmt.Sprint(err), test.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
