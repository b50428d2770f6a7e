# An independent review of scripts and gateways

An independent review read the Lua sandbox, the gateway, the Go client under it and the bounds on strangers, in order to break them.
Figures are from single runs of three nodes and a gateway on four cores of a machine whose load average was about 100.

## Found and fixed

| What | Before | After | Test |
|---|---|---|---|
| The compiler works out a constant expression again for each operator above it. A source under 1 KiB needed no permit, but could take 117 ms, and one of 20 KiB took 3.8 s | With 100 connections, p99 of a `GET` elsewhere 180 to 270 ms, and the node lost its lead | 7 ms. Such work is priced, needs a permit, and is bounded | now `script.TestHostileSourcesAreRefused` and `TestAShortSourceWaitsForAPermitOnlyIfItIsSlowToCompile` |
| A table was paid for only when its constructor ended. `local function f() return {[32767] = 1, f()} end f()` never gets there | 639 MiB allocated, against a limit of 8 | 7 MiB | `script.TestHostileScriptsAreStoppedAndChangeNothing` |
| Each compiled function kept the compiler's buffers | 76 MiB in the cache, counted as 16 | less than is counted | `script.TestACompiledScriptTakesNoMoreThanItsSize` |
| Slow instructions that the meter did not expect: closures with many variables, the length of a sparse list, a long key through a chain of metatables | Runs of 200 to 640 ms, against a limit of 50. With closures, the node lost its lead | 50 to 105 ms | Its test went with [that interpreter](lua.md). |
| A write at a closed gate held up the Go client's one connection for writes. A read-only script was enough | p99 of a `SET` on another ensemble 37 ms, against 7 when quiet | 8 ms. Such a write gets `TRYAGAIN` | `resp.TestAClosedGateHoldsUpNoSharedConnection` |
| One caller's pipeline of slow scripts filled the connection that all callers' large values, scans and slow scripts share | Every such command of other callers failed after 1.4 s | No errors. p99 7 ms for a large value, and 23 to 63 ms for another slow script | `gateway.TestSlowScriptsDoNotHoldUpLargeValues` |
| `CAS.WAIT` read up to 32 MiB on the connection that all reads share, and its first MiB was outside the gateway's budget | With 100 such callers, three of four small `GET`s failed after 1.4 s | No errors, p99 14 ms | `gateway.TestWaitsForLargeValuesTakeTurns` |
| A `WATCH` that was refused for lack of room left a pipelined `EXEC` unguarded | It applied | It answers null | `gateway.TestAWatchWithoutRoomStopsItsTransaction` |
| A read-only caller could flush a gateway's scripts, or push them out | `OK` | `NOPERM`. The gateway asks a node for the role | `gateway.TestACallerHasJustItsOwnRights` |
| A `SCAN` with thousands of options made a node close a shared connection | A protocol error from the node | The gateway refuses it | `gateway.TestAScanTooLargeForANodeIsNotSent` |
| Guessers at 200 addresses kept out every first login with a password at a gateway | `TRYAGAIN` after 1.4 s | 13 ms. Addresses that have failed go last | `gateway.TestAGuesserDoesNotQueueAheadOfOthers` |

A slow script's first slice is also charged for up to 4 ms now, not 0.6. Under the floods below the node kept its lead in four runs of four with that, and in two of four
without, which is too few runs to be sure of.

## Found and not fixed

- **The 5 ms are still missed under one flood.** 100 connections that speak to a node as a gateway does, and pipeline endless loops under `TUTTI.RELAY 2b`, are each turned down
  at once, and so never wait for a permit. The p99 of a `GET` elsewhere was 14 to 19 ms, against 1 to 4 when quiet, on nodes with two processors. Probably the cause is the
  interpreter that each throws away. Charging for it would also slow honest scripts through gateways; that was only reasoned about.
- One instruction can still take 5 ms, and a slice counts for only 2, so the worst run takes about twice `MaxTime`.
- Closures are not charged as memory. The time limit held them to 13 MiB.

## Tried, and not broken

These were followed through the code, and not attacked on running processes.

- Reaching a file, or changing a library or anything else that outlives a run, also through the compiler's faults with captured variables.
- Forging an error, through a script's result, a nested reply, a line break or a command's own error.
- A write by a failed script, under a read-only role or under `EVAL_RO`; a draft that applies twice, or gets two replies.
- A write through a gateway that applies twice, out of order or after a final error, also through tunnels and the backlog; a reply for the wrong caller.
- The bounds on strangers at a node's three ports.

## Suspected, and not shown

- Many callers together can still fill a gateway's connection for slow scripts, and a script that merely finds its ensemble's turn taken is sent there too.
- A `WATCH` that gets `CROSSSLOT` does not stop a pipelined `EXEC`. Redis does the same.
- The requests that a Go client queues for a node's waits have no bound but the three seconds after which it gives that node up.
- The first guess from each address still waits among honest logins at a gateway, so a flood from ever new addresses keeps first logins out.
