# F16: one check in a basket let it overwrite another fan's seat

An independent test found it. Ann's hold ended, and Bob bought the seat. Her payment was `IFEQ order open SET order paid SET seat sold:ann`, and succeeded. Even a check of her session's key let a basket put a timer on his seat.

## Cause

`basket.Terms.Conditional` was one flag for the whole request, and every clause got it. That [was chosen](guarded-keys.md) to stop a resend, which fails its check. It does not stop a request that is merely late, and the README read as if it did.

## The options

| Option | Verdict |
|---|---|
| Correct the README | One forgotten check still sells a seat twice. |
| Demand a check of every guarded key | Orders change claims beside their seats. A claim's value is no condition, so every program would have to keep versions. |
| Demand it only for strings without a timer | Ann's late payment would then take Bob's *hold*, which is confirmed too. |
| Demand it for every string, and leave claims as they were | **Chosen.** |

`kv.Terms` has a new level, `Accompanying`, for a request that has checked some other key that it writes. It is enough for a claim, and no longer for a string.

A key's check is always in the same part as its write, so the key's leader judges this alone. No message has changed, and gateways and Go clients of 0.5.0 get the new rule from the first node that has it. In a mixed cluster a request that omits a check applies or gets `GUARDED`, by which nodes lead its keys, and is atomic either way.
Waiting for the cluster's version would have hidden such a program until the upgrade could no longer be undone.

## What it costs

A basket that overwrote a guarded string unchecked now gets `GUARDED`. Of the recipes, the examples, the box office, the demo and `bench/shop`, only the waiting room's pass could do that, when a fan drew again while he still had one. It now checks that the pass is absent.
A counter that `CAS.DO` has `SET` is guarded, so `INCRBY` on it needs a check too. Start counters with a plain `SET`, or from absent.

Each write of a conditional request looks through the clauses of its slot for its check.

## Tests

`command.TestACheckOfAnotherKeyUnlocksNoSeat` tries four checks with six writes on holds and sales, in one slot and across slots. `sim.TestAPaymentThatChecksOnlyItsOrderTakesNobodysSeat` does so on a cluster.
The models of `lab/history`, which the simulator and the chaos tests share, and of `lab/audit` have the new rule, and their loads already sent such baskets.
