//go:build clients

package clients

import (
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// endKeys is a quoted script that stands for the end of some keys' timers. They are guarded, so DEL cannot.
const endKeys = `"for _, k in ipairs(KEYS) do local v = redis.call('CAS.GET', k)[1][2] if v > 0 then redis.call('CAS.DEL', k, v) end end"`

// These tell the story of the Go example's TestAReusedOrderBuysOnlyWhatItHolds. An id can be used again once
// its order's key has ended, which reuse brings about.
const (
	reusedOrderInPython = `
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "../../examples/python")
from box_office import BoxOffice
office = BoxOffice(sys.argv[1], "{python}", 1, 2)
one, two = office.seat(1, 1), office.seat(1, 2)
def reuse(order, seats):
    office.tutti.eval(` + endKeys + `, 1, "order:{python}:" + order)
    return office.hold(order, seats)
pair = office.hold_best("ann", 2)
office.release(pair)
released = reuse("ann", [one])
office.release(released)
single = reuse("ann", [one])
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
async function reuse(order, seats) {
  await office.tutti.eval(` + endKeys + `, 1, "order:{javascript}:" + order);
  return office.hold(order, seats);
}
const pair = await office.holdBest("ann", 2);
await office.release(pair);
const released = await reuse("ann", [one]);
await office.release(released);
const single = await reuse("ann", [one]);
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
	t.Parallel()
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

// In these, a second call with the same arguments stands for a copy of the first that arrives late.
const (
	lateCopiesInPython = `
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "../../examples/python")
from box_office import BoxOffice
office = BoxOffice(sys.argv[1], "{python}", 1, 1)
seats = [office.seat(1, 1)]
office.release(office.hold("ann", seats))
answers = [office.hold("ann", seats)]
bob = office.hold("bob", seats)
answers += [bob, office.hold("cy", seats), office.hold_best("di", 1)]
office.release(bob)
answers += [office.hold("cy", seats), office.hold_best("di", 1), office.hold("ed", seats)]
print(*("yes" if answer else "no" for answer in answers))
`
	lateCopiesInJavaScript = `
import { BoxOffice } from "../../examples/javascript/box-office.js";
const office = new BoxOffice(process.argv[1], "{javascript}", 1, 1);
const seats = [office.seat(1, 1)];
await office.release(await office.hold("ann", seats));
const answers = [await office.hold("ann", seats)];
const bob = await office.hold("bob", seats);
answers.push(bob, await office.hold("cy", seats), await office.holdBest("di", 1));
await office.release(bob);
answers.push(await office.hold("cy", seats), await office.holdBest("di", 1), await office.hold("ed", seats));
console.log(answers.map((answer) => (answer ? "yes" : "no")).join(" "));
office.tutti.disconnect();
`
)

func TestALateCopyOfAHoldTakesNoSeat(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1}))
	for _, argv := range [][]string{
		{python, "-c", lateCopiesInPython, gateway},
		{"node", "--input-type=module", "-e", lateCopiesInJavaScript, gateway},
	} {
		if out := run(t, argv...); out != "no yes no no no no yes\n" {
			t.Errorf("%s printed:\n%s", argv[0], out)
		}
	}
}

// These record every command of four holds: one that is released, one that is refused, and one of each with
// best.lua. Then the orders' keys end, and all the commands arrive again, close together and then far apart.
const (
	veryLateCopiesInPython = `
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "../../examples/python")
from box_office import BoxOffice
office = BoxOffice(sys.argv[1], "{python}", 1, 1)
seat, send, sent = office.seat(1, 1), office.tutti.execute_command, []
def record(*command, **options):
    sent.append(command)
    return send(*command, **options)
office.tutti.execute_command = record
office.release(office.hold_best("ann", 1))
bob = office.hold("bob", [seat])
assert not office.hold("cy", [seat]) and not office.hold_best("di", 1)
office.release(bob)
def end_orders():
    send("EVAL", ` + endKeys + `, 4, *("order:{python}:" + order for order in ("ann", "bob", "cy", "di")))
for ends_again in (False, True):
    end_orders()
    for command in sent:
        try:
            send(*command)
        except Exception as error:
            assert str(error).startswith("ORDERUSED"), error
        if send("EXISTS", seat):
            sys.exit(f"{command} took the seat")
        if ends_again:
            end_orders()
print("free")
`
	veryLateCopiesInJavaScript = `
import assert from "node:assert";
import { BoxOffice } from "../../examples/javascript/box-office.js";
const office = new BoxOffice(process.argv[1], "{javascript}", 1, 1);
const { tutti } = office;
await tutti.ping();
const [seat, send, sent] = [office.seat(1, 1), tutti.sendCommand, []];
tutti.sendCommand = (command, ...rest) => {
  sent.push(command);
  return send.call(tutti, command, ...rest);
};
await office.release(await office.holdBest("ann", 1));
const bob = await office.hold("bob", [seat]);
assert(!(await office.hold("cy", [seat])) && !(await office.holdBest("di", 1)));
await office.release(bob);
tutti.sendCommand = send;
const endOrders = () => tutti.eval(` + endKeys + `, 4, ["ann", "bob", "cy", "di"].map((order) => "order:{javascript}:" + order));
for (const endsAgain of [false, true]) {
  await endOrders();
  for (const { name, args } of sent) {
    await tutti.call(name, ...args).catch((error) => assert.match(error.message, /^ORDERUSED/));
    assert(!(await tutti.exists(seat)), name + " took the seat");
    if (endsAgain) await endOrders();
  }
}
console.log("free");
tutti.disconnect();
`
)

func TestACopyThatIsLaterThanAHoldIsLongTakesNoSeat(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1}))
	for language, argv := range map[string][]string{
		"Python":     {python, "-c", veryLateCopiesInPython, gateway},
		"JavaScript": {"node", "--input-type=module", "-e", veryLateCopiesInJavaScript, gateway},
	} {
		t.Run(language, func(t *testing.T) {
			if out := run(t, argv...); out != "free\n" {
				t.Errorf("it printed:\n%s", out)
			}
		})
	}
}

// In these a hold is answered OOM, as its repeat is on a full cluster, while the first copy is on its way. That
// copy arrives afterwards, or just before.
const (
	failedHoldsInPython = `
import contextlib, sys, redis
sys.dont_write_bytecode = True
sys.path.insert(0, "../../examples/python")
from box_office import BoxOffice
office = BoxOffice(sys.argv[1], "{python}", 1, 1)
seat, send = office.seat(1, 1), office.tutti.execute_command
office.release(office.hold_best("loads the script", 1))
for early in (False, True):
    for name, hold in (("chosen", lambda order: office.hold(order, [seat])), ("best", lambda order: office.hold_best(order, 1))):
        order, late = f"{name}{early}", []
        def fail_once(*command, **options):
            if late or f"hold:{order}" not in command:
                return send(*command, **options)
            late.append(command)
            if early:
                send(*command)
            raise redis.ResponseError("OOM no room")
        office.tutti.execute_command = fail_once
        try:
            office.release(hold(order))
            print("held")
        except redis.ResponseError:
            with contextlib.suppress(redis.ResponseError):  # The script refuses it with ORDERUSED.
                send(*late[0])
            print("stranded" if send("DEL", seat) else "free")
            office.release(hold(order))  # A repeat of the step finds the seat free.
`
	failedHoldsInJavaScript = `
import { BoxOffice } from "../../examples/javascript/box-office.js";
import { createRequire } from "node:module";
const { ReplyError } = createRequire(process.cwd() + "/../../examples/javascript/")("ioredis");
const office = new BoxOffice(process.argv[1], "{javascript}", 1, 1);
const { tutti } = office;
await office.release(await office.holdBest("loads the script", 1));
const [seat, send] = [office.seat(1, 1), tutti.sendCommand];
for (const early of [false, true]) {
  for (const [name, hold] of [["chosen", (order) => office.hold(order, [seat])], ["best", (order) => office.holdBest(order, 1)]]) {
    const order = name + early;
    let late;
    tutti.sendCommand = (command, ...rest) => {
      if (late || !command.args.includes("hold:" + order)) return send.call(tutti, command, ...rest);
      late = [command.name, ...command.args];
      return Promise.resolve(early && tutti.call(...late)).then(() => Promise.reject(new ReplyError("OOM no room")));
    };
    try {
      await office.release(await hold(order));
      console.log("held");
    } catch {
      await tutti.call(...late).catch(() => {}); // The script refuses it with ORDERUSED.
      console.log((await tutti.del(seat)) ? "stranded" : "free");
      await office.release(await hold(order)); // A repeat of the step finds the seat free.
    }
  }
}
tutti.disconnect();
`
)

func TestAHoldThatEndsInAnErrorWithdrawsItsOrder(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1}))
	for _, argv := range [][]string{
		{python, "-c", failedHoldsInPython, gateway},
		{"node", "--input-type=module", "-e", failedHoldsInJavaScript, gateway},
	} {
		if out := run(t, argv...); out != "free\nfree\nheld\nheld\n" {
			t.Errorf("%s printed:\n%s", argv[0], out)
		}
	}
}

// These tell the story of the Go example's TestAnExtendedHoldCanBeReleasedAndConfirmed.
const (
	extensionsInPython = `
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "../../examples/python")
from box_office import BoxOffice
office, hour = BoxOffice(sys.argv[1], "{python}", 1, 2), 3600000
ann = office.hold_best("ann", 2)
answers = [office.extend(ann, hour), office.extend(ann, 2 * hour), office.tutti.pttl(ann.seats[1]) > hour]
office.release(ann)
bob = office.hold("bob", ann.seats)
answers += [office.extend(bob), office.extend(ann), office.confirm(ann), office.confirm(bob), office.confirm(bob), office.extend(bob)]
print(*("yes" if answer else "no" for answer in answers), office.tutti.pttl(bob.seats[1]))
`
	extensionsInJavaScript = `
import { BoxOffice } from "../../examples/javascript/box-office.js";
const [office, hour] = [new BoxOffice(process.argv[1], "{javascript}", 1, 2), 3600000];
const ann = await office.holdBest("ann", 2);
const answers = [await office.extend(ann, hour), await office.extend(ann, 2 * hour), (await office.tutti.pttl(ann.seats[1])) > hour];
await office.release(ann);
const bob = await office.hold("bob", ann.seats);
answers.push(await office.extend(bob), await office.extend(ann), await office.confirm(ann));
answers.push(await office.confirm(bob), await office.confirm(bob), await office.extend(bob));
console.log(answers.map((answer) => (answer ? "yes" : "no")).join(" "), await office.tutti.pttl(bob.seats[1]));
office.tutti.disconnect();
`
)

func TestAnExtendedHoldCanBeReleasedAndConfirmed(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1}))
	for _, argv := range [][]string{
		{python, "-c", extensionsInPython, gateway},
		{"node", "--input-type=module", "-e", extensionsInJavaScript, gateway},
	} {
		if out := run(t, argv...); out != "yes yes yes yes no no yes yes no -1\n" {
			t.Errorf("%s printed:\n%s", argv[0], out)
		}
	}
}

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
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1}))
	for _, argv := range [][]string{{python, "-c", lossyPython, gateway}, {"node", "-e", lossyJavaScript, gateway}} {
		if out := run(t, argv...); out != story {
			t.Errorf("%s printed:\n%s", argv[0], out)
		}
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

// In these a confirm applies, and is answered as a second copy of it might be.
const (
	resentConfirmInPython = `
import sys, redis
sys.dont_write_bytecode = True
sys.path.insert(0, "../../examples/python")
from box_office import BoxOffice
office = BoxOffice(sys.argv[1], "{python}", 1, 1)
hold, send = office.hold_best("ann", 1), office.tutti.execute_command
def resent(*command: object) -> None:
    send(*command)
    raise redis.ResponseError("NOTAPPLIED too few peers")
office.tutti.execute_command = resent
try:
    office.confirm(hold)
except redis.RedisError as error:
    print(error)
`
	resentConfirmInJavaScript = `
import { BoxOffice } from "../../examples/javascript/box-office.js";
const office = new BoxOffice(process.argv[1], "{javascript}", 1, 1);
const [hold, send] = [await office.holdBest("ann", 1), office.tutti.call.bind(office.tutti)];
office.tutti.call = (...command) => send(...command).then(() => Promise.reject(new Error("NOTAPPLIED too few peers")));
console.log(await office.confirm(hold).catch((error) => error.message));
office.tutti.disconnect();
`
)

func TestAConfirmThatFailsDoesNotDenyTheSale(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1}))
	for _, argv := range [][]string{{python, "-c", resentConfirmInPython, gateway}, {"node", "--input-type=module", "-e", resentConfirmInJavaScript, gateway}} {
		if out := run(t, argv...); out != "the seats may have been sold, so repeat the step\n" {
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
