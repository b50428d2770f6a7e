package root

import (
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestAListThatIsTooLongDropsTheMembersThatAreLeastNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		before  func(*model)
		dropped []int
	}{
		"all are sound": {func(*model) {}, nil},
		"two are down":  {func(m *model) { m.kill(0, 1) }, []int{0, 1}},
		"two are lost":  {func(m *model) { m.lose(0, 1) }, []int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			m := settledModel(t, 9, 3, 4)
			long := clone(m.s.Ensemble(0))
			long.View.Old, long.View.Generation = nil, 1
			for i := range 7 {
				long.View.Old = append(long.View.Old, m.node(i).ID)
			}
			c.before(m)
			m.run(4 * lease)
			long.View.Version, long.Leader, long.Preferred = 100, m.s.Ensemble(0).Leader, m.node(6).ID
			long.Revision = m.s.Revision + 1
			m.s, _ = m.s.Merge(meta.Delta{From: m.s.Revision, To: m.s.Revision + 1, Records: []meta.Record{long}})
			m.failOver()
			m.settle()

			list, zones := m.s.Ensemble(0).View.Old, map[string]quorum.List{}
			if len(list) != 5 || slices.ContainsFunc(c.dropped, func(i int) bool { return list.Has(m.node(i).ID) }) {
				t.Errorf("%v became %v", long.View.Old, list)
			}
			for _, id := range list {
				zone := m.s.Node(id).Zone
				if zones[zone] = append(zones[zone], id); len(zones[zone]) > 2 {
					t.Errorf("zone %s holds %v", zone, zones[zone])
				}
			}
		})
	}
}
