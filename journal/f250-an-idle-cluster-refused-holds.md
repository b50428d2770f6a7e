# F250 to F253 and F280: the pace of holds misjudged distance and size

An independent test found these within half an hour of [the pace](admitting-holds.md) and [the rule for busy leaders](a08-overload-sets-nodes-aside.md). None was ever released, and none lost data.

| | How it showed | The cause | The fix |
|---|---|---|---|
| F250 | With zones 70 ms apart, or syncs of 30 ms, an idle cluster refused three holds in four, for good. | The calm delay rose only while the delay was over the target, so it stopped where the usual delay *was* the target. Each jitter then cut the rate, and also ended the stretch that would have shown the cut to be in vain. | The calm delay is a mean. A queue that lasts a second is drained, so that either it goes or the load falls. A delay that outlasts such a fall becomes the calm one, by stretches and by the means of whole terms. |
| F251 | With zones 140 ms apart, the opening of a sale was refused. | The calm delay began at 10 ms, and finding out took longer than a hold waits. | It is at least what heartbeats and the quickest sync take. A delay that leaps with no more steps coming, and then stays, holds nothing back. |
| F252 | Between distant zones, a slow leader that sent much went on leading. | A trial of the link timed TCP's slow start. | The trial is allowed those round trips. |
| F253 | A user with large values had over half of another's holds refused. | A step counted as one part, whatever its size. | Both ends count a part for each kilobyte. |
| F280 | A second test found that where one sync in ten took 100 ms longer, an idle cluster refused most holds for seconds at a time. | The calm delay stayed near the good syncs, and each bad one cut the rate. | The node's slowest sync of the last 2.8 s is left out of its delay, unless it is short of processors. |

**The class** is a rule that needs an unbroken run of readings, fed by a signal that wavers. Our model of a node had no jitter, and tried only two commit times.

**A first fix went too far.** A node that is short of CPU commits less the later it is, which looks just like a load that has fallen. It then took its queue for calm, and 910 holds were unknown in one run of three. So nothing counts as a lull while over a tenth of the steps have waited for the processors.

For F280 we first tried counting only a queue that had stood for 250 ms. Two slow syncs in a row still passed for one, and in a true overload the model's writes took three times as long.

**What is still open.** When every disk becomes slow at once, a node can shut for a few seconds before it has learnt that. `BenchmarkNoOverload/syncs-of-100ms` shows it in about half of its runs. Three changes to how the slow sync counts did not end that.

**The tests.** `fair.TestAValveDoesNotStayShutOnAnIdleNode` has 128 combinations of commit time, jitter, load and what came before. The others are `TestAValveRefusesNoHoldOfAnOrdinarySale`, `TestAValveTakesNoErraticDiskForAnOverload`, `health.TestOnlyAClearlyBetterLinkAccusesALeaderThatSendsMuch` and `client.TestLargeValuesCountForManyParts`. The reproducers now have 0 of 20,000 refused, 0 of 3,000, a leader that leaves after 2.4 s, 187 of 4,800, and none in six runs with erratic disks.

**What it costs.** The node shuts later, and in an overload a hundred clients sold about 30% of what one does, where they had sold 42% on a quieter machine. A disk that is full of writes now shows only once commits take well over its slowest sync. Where syncs are erratic, a full link's queue is longer by as much. In one run of the hot pool after that fix, other shows sold 75 and 71 of 100, and one payment timed out. Where zones are more than about 20 ms apart, a trial cannot show that a link is full. A busy leader there can still be set aside, as in 0.5.0.
