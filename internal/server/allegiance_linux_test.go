package server

import (
	"fmt"
	"os"
	"testing"
)

func TestEmptiedNodesFoundAgainOnlyAClusterThatCanHaveSoldNothing(t *testing.T) {
	t.Parallel()
	at, data := spareAddrs(t), []string{newData(t), newData(t)}
	var kills []func()
	restart := func(emptied bool) {
		for _, kill := range kills {
			kill()
		}
		for i, dir := range data {
			if emptied {
				must(t, os.RemoveAll(dir))
			}
			kills = append(kills, background(t, serveArgs(fmt.Sprint("n", i), dir, at[i])...))
		}
	}
	initOn := func(hosts string, more ...string) error {
		return tutti(t, append([]string{"init", "--ensembles", "1", "--peers", "1", "--addr", hosts}, more...)...)
	}
	both := at[0] + "," + at[1]
	restart(true)
	must(t, initOn(both))
	waitForNodes(t, 2, both)
	restart(true)
	wantError(t, initOn(at[0]), "has been in cluster")
	must(t, initOn(both))

	// A node that has joined may have served clients of which no founder knows.
	kills = append(kills, background(t, serveArgs("n2", newData(t), at[2], "--join", at[1])...))
	grown := waitForNodes(t, 3, both).Cluster
	restart(true)
	wantError(t, initOn(both), "has been in cluster "+grown)
	must(t, initOn(both, "--replace", grown))

	waitForNodes(t, 2, both)
	sellSeats(t, both)
	restart(false)
	used := waitForNodes(t, 2, both).Cluster
	restart(true)
	wantError(t, initOn(both), "has been in cluster "+used)
}
