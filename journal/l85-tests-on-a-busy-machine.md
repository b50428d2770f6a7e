# L85, L86 and L28: tests that fail on a busy machine (partly open)

**The problem.** The known issues named six groups of tests that had failed on starved machines, and no log of those failures had been kept. So we starved them again. Each row is one run, on a machine that had other work too.

| Tests | Starved by | Failed |
|---|---|---|
| The gate's clusters, under the race detector | four clusters at once on six cores, which is half their share | 3 |
| `lab/chaos`, `lab/workload`, backups, and `lab/clients` without libraries or its two tests of abuse | 6 busy loops on three cores, and then 18 | none |
| The last three of those, under the race detector | 6 loops on four cores | none |
| The rolling restart, eight times | 6 loops on three cores | none |
| `lab/clients` with its libraries, beside the box office | 9 loops on three cores | 2; the box office's last test had not ended when we stopped |
| The two tests of L28, 180 and 30 times | twelve copies on two cores | none |

**A wrong guess.** We expected busy loops to bring the failures back. But the kernel favours a thread that has slept, and most tests mostly sleep. What hurt was the race detector, a shared disk, and a test's own neighbours in its process.

## The five failures

Two were bugs of the product that had nothing to do with load, or only with its timing. `XPENDING` lacked a flag, and a restore returned before its feeds recorded. Both have been fixed.

| Test | Cause | Now |
|---|---|---|
| `e2e.TestAScanFindsEveryKeyOnceWhileLeadersChange` | It loaded its keys with one pipeline of 6,000 writes, and sent all again if one failed. A gateway takes in about 2,000 of a connection's writes at once, and their time runs from then. With three nodes under the detector on one core, 7 such pipelines of 8 had refusals. | It loads 100 at a time. The manual had promised that a long pipeline is never refused, and now gives the limit. |
| `e2e.TestASellerAtItsMemoryLimitStillEndsItsOrders` | The disk stalled for 0.7 s, again and again. The test took a `TIMEOUT` for the refusal that it was waiting for. | It sends an undecided write again, and demands the same verdict. Its payments are still sent only once, since a refusal of those is what it looks for. |
| `clients.TestAPipelineKeepsItsOrderWhileLeadersChange` | Probably its stub, which slept before each request. Every sleep ends late on a busy machine, so the stub fell behind for good. | The stub keeps to a schedule. Its sleep of 100 µs had really taken 1.07 ms, so the pace is now 1 ms. |

Load alone did not bring the last one back. With each sleep made 15 ms late, the old stub took 36 s, and with 30 ms it failed, though with a `TIMEOUT` where we had seen `NOTAPPLIED`. The new one took 2 s for both.

## A sixth, on two cores

`fleet.TestALargeCopySurvivesInterruptions` failed in one `go test` of two, and the system was wrong. The node that `tutti prefer` had named was still set aside, so another led in its place. That one found the ensemble hot, and offered it to a third.
The root asked only whether the *giver* was an operator's choice, and so replaced the preference for good. It now also asks that of the preferred node. `sim.TestThoseWhoLeadInPlaceOfAnOperatorsChoiceGiveNothingAway` fails without that.

## What is left

| Option | |
|---|---|
| Give the tests that count milliseconds every slot of the machine | Not built. The gate does so already, in a lane of their own. On two cores it would push `lab/e2e/fleet` towards Go's ten minutes, and would not help against other programs. |
| Keep the clusters' data in memory | Not built. No stall could reach them, but no test would then meet a real sync. |
| Resend in every test | Rejected. Many tests are there to show that nothing fails. |

So a stall of the disk can still fail such a test, and so can [T4](t04-starved-clients.md). L28 stays too, since runs that pass do not show what once failed.
