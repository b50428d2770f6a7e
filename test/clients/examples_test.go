//go:build clients

package clients

import (
	"testing"

	"github.com/brightgate/tutti/internal/devcluster"
	"github.com/brightgate/tutti/internal/devcluster/devtest"
)

// These tell the story of the Go example's TestAReusedOrderBuysOnlyWhatItHolds.
const (
	reusedOrderInPython = `
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "../../examples/python")
from box_office import BoxOffice
office = BoxOffice(sys.argv[1], "{python}", 1, 2)
one, two = office.seat(1, 1), office.seat(1, 2)
pair = office.hold_best("ann", 2)
office.release(pair)
released = office.hold("ann", [one])
office.release(released)
single = office.hold("ann", [one])
office.hold("bob", [two])
answers = [office.hold("ann", [one, two]), *map(office.confirm, [single, single, pair, released])]
more = [office.seat(2, 1), office.seat(2, 2)]
answers += map(office.confirm, [office.hold("cat", more), office.hold("cat", more[:1])])
print(*("yes" if answer else "no" for answer in answers))
try:
    print(office.hold_best("ann", 2))
except Exception as error:
    print(str(error).split()[0])
`
	reusedOrderInJavaScript = `
import { BoxOffice } from "../../examples/javascript/box-office.js";
const office = new BoxOffice(process.argv[1], "{javascript}", 1, 2);
const [one, two] = [office.seat(1, 1), office.seat(1, 2)];
const pair = await office.holdBest("ann", 2);
await office.release(pair);
const released = await office.hold("ann", [one]);
await office.release(released);
const single = await office.hold("ann", [one]);
await office.hold("bob", [two]);
const answers = [await office.hold("ann", [one, two])];
for (const hold of [single, single, pair, released]) answers.push(await office.confirm(hold));
const more = [office.seat(2, 1), office.seat(2, 2)];
for (const hold of [await office.hold("cat", more), await office.hold("cat", [more[0]])]) answers.push(await office.confirm(hold));
console.log(answers.map((answer) => (answer ? "yes" : "no")).join(" "));
console.log(await office.holdBest("ann", 2).catch((error) => error.message.split(" ")[0]));
office.tutti.disconnect();
`
)

func TestAReusedOrderBuysOnlyWhatItHolds(t *testing.T) {
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1}))
	for _, argv := range [][]string{
		{python, "-c", reusedOrderInPython, gateway},
		{"node", "--input-type=module", "-e", reusedOrderInJavaScript, gateway},
	} {
		if out := run(t, argv...); out != "no yes yes no no yes no\nORDERUSED\n" {
			t.Errorf("%s printed:\n%s", argv[0], out)
		}
	}
}
