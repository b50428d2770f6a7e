//go:build clients

package clients

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestTheExamplesOfBaskets(t *testing.T) {
	t.Parallel()
	const story = `Ann holds two rows and three places: yes
Ann goes past her limit: no, at TAKE
Cy wants one of her seats: no, at IFVER
Bob wants four places: no, at TAKE
Ann lets go: yes
Bob tries again: yes
Bob gets more time: yes
Bob buys: yes
Bob clicks on Buy again: yes
Bob lets go after all: no, at IFEQ
Places in all, held and sold: 5 0 4
`
	// These run an example as it is, but throw away the first reply to each of its requests.
	const (
		lossyPython = `
import redis, runpy
send, seen = redis.Redis.execute_command, set()
def lossy(self, *args):
    reply = send(self, *args)
    if args[0] == "CAS.DO" and args[1] not in seen:
        seen.add(args[1])
        raise redis.TimeoutError()
    return reply
redis.Redis.execute_command = lossy
runpy.run_path("../../examples/python/basket.py", run_name="__main__")
assert len(seen) == 10
`
		lossyJavaScript = `
const path = require("path").resolve("../../examples/javascript/basket.js");
const { Redis } = require("module").createRequire(path)("ioredis");
const [send, seen] = [Redis.prototype.call, new Set()];
Redis.prototype.call = async function (...args) {
  const reply = await send.apply(this, args);
  if (args[0] === "CAS.DO" && !seen.has(args[1][0]) && seen.add(args[1][0])) throw new Error("Command timed out");
  return reply;
};
process.argv.splice(1, 0, path);
import(path).then(() => require("assert").equal(seen.size, 10));
`
	)
	cluster := devtest.Start(t, devcluster.Config{Nodes: 3})
	gateway := startGateway(t, cluster)
	for _, argv := range [][]string{
		{python, "../../examples/python/basket.py", gateway},
		{python, "-c", lossyPython, gateway},
		{"node", "../../examples/javascript/basket.js", gateway},
		{"node", "-e", lossyJavaScript, gateway},
	} {
		if out := run(t, argv...); out != story {
			t.Errorf("%s printed:\n%s", argv[:2], out)
		}
	}
	// The example in Go does not name the clause that failed.
	if out := run(t, "go", "run", "../../examples/go", cluster.Address()[0]); out != regexp.MustCompile(`, at .*`).ReplaceAllString(story, "") {
		t.Errorf("go printed:\n%s", out)
	}
}

// In these the first copy of a confirm sells the seats, and is answered TIMEOUT. Later copies, and the cancel, get an error that passes,
// on a clock that runs fast, or one that lasts. Then the fan clicks again, while requests are refused for want of room.
const (
	doubtInPython = `
import itertools, sys, time, types, redis
sys.dont_write_bytecode = True
sys.path.insert(0, "../../examples/python")
import basket
basket.time = types.SimpleNamespace(sleep=time.sleep, monotonic=itertools.count(0, 10).__next__)
tutti = redis.from_url("redis://" + sys.argv[1])
send = tutti.execute_command
for word in "NOTAPPLIED", "NOPERM":
    tutti.execute_command = send
    b = basket.Basket(tutti, "python" + word, ["{python}" + word], "{floor}", 0)
    print(b.hold() or "held", b.hold() or "held", end=" ")
    errors = itertools.chain(["TIMEOUT"], itertools.repeat(word))
    def failing(*command: object, **options: object) -> object:
        reply = send(*command, **options)
        if command[0] in ("CAS.DO", "CAS.CANCEL"):
            raise redis.ResponseError(next(errors))
        return reply
    tutti.execute_command = failing
    try:
        b.confirm()
    except redis.RedisError as error:
        print(type(error).__name__, end=" ")
    errors = itertools.repeat("OOM")
    print(b.confirm() or "sold")
`
	doubtInJavaScript = `
import { Basket } from "../../examples/javascript/basket.js";
import { createRequire } from "node:module";
const { Redis, ReplyError } = createRequire(process.cwd() + "/../../examples/javascript/")("ioredis");
const tutti = new Redis(process.argv[1]);
const send = tutti.call.bind(tutti);
let now = 0;
performance.now = () => (now += 10000);
for (const word of ["NOTAPPLIED", "NOPERM"]) {
  tutti.call = send;
  const b = new Basket(tutti, "javascript" + word, ["{javascript}" + word], "{floor}", 0);
  const said = [(await b.hold()) ?? "held", (await b.hold()) ?? "held"];
  const errors = ["TIMEOUT"];
  tutti.call = (...command) => send(...command).then((reply) => (/^CAS.(DO|CANCEL)/.test(command[0]) ? Promise.reject(new ReplyError(errors.pop() ?? word)) : reply));
  said.push(await b.confirm().catch((error) => error.constructor.name));
  errors.push("OOM");
  console.log(...said, (await b.confirm()) ?? "sold");
}
tutti.disconnect();
`
)

func TestABasketNeverDeniesAStepThatItHasMade(t *testing.T) {
	t.Parallel()
	const story = "held held OutcomeUnknown sold\n"
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1}))
	for _, argv := range [][]string{{python, "-c", doubtInPython, gateway}, {"node", "--input-type=module", "-e", doubtInJavaScript, gateway}} {
		t.Run(argv[0], func(t *testing.T) {
			if out := run(t, argv...); out != story+story {
				t.Errorf("it printed:\n%s", out)
			}
		})
	}
}

// In these every copy of a hold times out, on a clock that runs fast. Ann's has arrived. Bob's does so only after he has been answered.
const (
	cancelInPython = `
import itertools, sys, time, types, redis
sys.dont_write_bytecode = True
sys.path.insert(0, "../../examples/python")
import basket
basket.time = types.SimpleNamespace(sleep=time.sleep, monotonic=itertools.count(0, 10).__next__)
tutti = redis.from_url("redis://" + sys.argv[1])
send, late = tutti.execute_command, []
def slow(*command: object, **options: object) -> object:
    if command[0] != "CAS.DO":
        return send(*command, **options)
    late[:] = command
    if fan == "ann":
        send(*command)
    raise redis.TimeoutError()
tutti.execute_command = slow
for fan in "ann", "bob":
    for step in basket.Basket(tutti, "python" + fan, ["{python}" + fan], "{floor}", 0).hold, lambda: send(*late)[0] != 1:
        try:
            print(step() or "held")
        except redis.ResponseError as error:
            print(str(error).split()[0])
`
	cancelInJavaScript = `
import { Basket } from "../../examples/javascript/basket.js";
import { createRequire } from "node:module";
const { Redis } = createRequire(process.cwd() + "/../../examples/javascript/")("ioredis");
const tutti = new Redis(process.argv[1]);
const send = tutti.call.bind(tutti);
let now = 0, late;
performance.now = () => (now += 10000);
for (const fan of ["ann", "bob"]) {
  tutti.call = async (...command) => {
    if (command[0] !== "CAS.DO") return send(...command);
    late = command;
    if (fan === "ann") await send(...command);
    throw new Error("Command timed out");
  };
  const b = new Basket(tutti, "javascript" + fan, ["{javascript}" + fan], "{floor}", 0);
  for (const step of [() => b.hold(), async () => (await send(...late))[0] !== 1]) {
    console.log(await step().then((failed) => failed || "held", (error) => error.message.split(" ")[0]));
  }
}
tutti.disconnect();
`
)

func TestABasketThatTimesOutIsSettledByACancel(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1}))
	for _, argv := range [][]string{{python, "-c", cancelInPython, gateway}, {"node", "--input-type=module", "-e", cancelInJavaScript, gateway}} {
		if out := run(t, argv...); out != "held\nheld\nCANCELLED\nCANCELLED\n" {
			t.Errorf("%s printed:\n%s", argv[0], out)
		}
	}
}

// These record every request of a hold that is released and of one that is refused. Then the seat is free, and all of them arrive again.
const (
	lateCopiesInPython = `
import sys, redis
sys.dont_write_bytecode = True
sys.path.insert(0, "../../examples/python")
from basket import Basket
tutti = redis.from_url("redis://" + sys.argv[1])
send, sent = tutti.execute_command, []
def record(*command: object, **options: object) -> object:
    sent.append(command)
    return send(*command, **options)
tutti.execute_command = record
ann, bob = (Basket(tutti, "python" + fan, ["{python}1"], "{floor}", 0) for fan in ("ann", "bob"))
assert not ann.hold() and bob.hold() and not ann.release()
for command in sent:
    send(*command)
    print(command[0], send("EXISTS", "{python}1"))
`
	lateCopiesInJavaScript = `
import assert from "node:assert";
import { Basket } from "../../examples/javascript/basket.js";
import { createRequire } from "node:module";
const { Redis } = createRequire(process.cwd() + "/../../examples/javascript/")("ioredis");
const tutti = new Redis(process.argv[1]);
const [send, sent] = [tutti.call.bind(tutti), []];
tutti.call = (...command) => sent.push(command) && send(...command);
const [ann, bob] = ["ann", "bob"].map((fan) => new Basket(tutti, "javascript" + fan, ["{javascript}1"], "{floor}", 0));
assert(!(await ann.hold()) && (await bob.hold()) && !(await ann.release()));
for (const command of sent) {
  await send(...command);
  console.log(command[0], await send("EXISTS", "{javascript}1"));
}
tutti.disconnect();
`
)

func TestALateCopyOfAHoldTakesNoSeat(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1}))
	for _, argv := range [][]string{{python, "-c", lateCopiesInPython, gateway}, {"node", "--input-type=module", "-e", lateCopiesInJavaScript, gateway}} {
		if out := run(t, argv...); strings.Count(out, "CAS.DO 0\n") != 3 || strings.Contains(out, "1") {
			t.Errorf("%s printed:\n%s", argv[0], out)
		}
	}
}

// These give a basket a client that decodes replies in another way than by default.
const (
	decodingInPython = `
import sys, redis
sys.dont_write_bytecode = True
sys.path.insert(0, "../../examples/python")
from basket import Basket
tutti = redis.from_url("redis://" + sys.argv[1], decode_responses=True)
ann, bob = (Basket(tutti, "python" + fan, ["{python}1"], "{floor}", 0) for fan in ("ann", "bob"))
print(*("no" if step() else "yes" for step in (ann.hold, ann.hold, ann.confirm, ann.confirm, bob.hold, bob.confirm)))
`
	decodingInJavaScript = `
import { Basket } from "../../examples/javascript/basket.js";
import { createRequire } from "node:module";
const { Redis } = createRequire(process.cwd() + "/../../examples/javascript/")("ioredis");
const tutti = new Redis(process.argv[1], { stringNumbers: true, keyPrefix: "shop:" });
const [ann, bob] = ["ann", "bob"].map((fan) => new Basket(tutti, "javascript" + fan, ["{javascript}1"], "{floor}", 0));
const failures = [await ann.hold(), await ann.hold(), await ann.confirm(), await ann.confirm(), await bob.hold(), await bob.confirm()];
console.log(...failures.map((failed) => (failed === null ? "yes" : "no")));
tutti.disconnect();
`
)

func TestABasketIsRightHoweverItsClientDecodesReplies(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1}))
	for _, argv := range [][]string{{python, "-c", decodingInPython, gateway}, {"node", "--input-type=module", "-e", decodingInJavaScript, gateway}} {
		if out := run(t, argv...); out != "yes yes yes yes no no\n" {
			t.Errorf("%s printed:\n%s", argv[0], out)
		}
	}
}

func TestTheManualsCommandsHoldTheBestSeatsOnce(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/clients.md")
	devtest.Must(t, err)
	commands := regexp.MustCompile("(?s)```sh\n(script=.*?)```").FindSubmatch(page)
	if commands == nil {
		t.Fatal("the page has no commands that load the script")
	}
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1}))
	// After the page's commands, the seats are released and the last command comes again.
	out := run(t, "bash", "-ec", `cd ../..; redis-cli() { command redis-cli -u redis://`+gateway+` "$@"; }
`+string(commands[1])+`for seat in 11 12 13 14; do redis-cli DELIFEQ "{gig}:1:$seat" hold:ann-1; done
`+regexp.MustCompile(`redis-cli ONCE .*\n`).FindString(string(commands[1]))+`redis-cli EXISTS '{gig}:1:11'`)
	if want := "1 11 1  1 1 1 1  1 11 1  0"; !slices.Equal(strings.Fields(out), strings.Fields(want)) {
		t.Errorf("got %q, and not %q", out, want)
	}
}
