# T4: `chaos.TestSlice` sees outages on a starved machine (open)

**How it shows.** With seven copies of its part `lags` on one core, most report that an ensemble took no write for 4 to 6 s. On two cores of its own it rarely does. No answer is wrong.

**One cause, which is fixed.** A starved Go client reads a node's clock slowly, and so gives its writes deadlines that have passed already. The node refused them at once, and the client gave more time only to writes that were
refused slowly. So it sent them in vain until their end. Any refusal for lateness now doubles the time. `client.TestAWriteThatIsRefusedAtOnceAsLateGetsMoreTime` fails without that.

**What remains.** The client also takes its own pauses for the nodes', and tries other paths to all of them, which starves it further. A trial patch allowed for the lateness of its own timer, and remembered each node's refusals.
On a busy machine, 28 of 28 copies failed without either change, and 20 and 24 of 28 with both, though some of those failures had another cause. That is too little to keep a heuristic for.

**The test.** `go test -v -tags clients -run TestKnownT4 ./internal/chaos` is expected to fail.

**The cost.** A write that was refused as late may take twice as long to be given up, if its leader then fails.
