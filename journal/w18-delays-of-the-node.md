# W18: a node took its own delay for the end of a pipeline

**Found by** an independent test under random faults. A command ran after an earlier one of its slot had been redirected.

**One cause.** A [lesson](steering.md) lapsed half a second after its last redirect, by the clock. The rest of the pipeline could lie in the socket for that long, while the node was paused or the connection waited for a commit.

**The fix.** Only the time counts in which the connection waits for input, and a pause of the process counts as 125 ms at most. The close of a stranded node's connections goes by the same measure.
`resp.TestALessonDoesNotLapseWhileThePipelineLiesInTheSocket` fails without that.

**A wrong guess.** We took that for the cause of the test's sightings, since it sends a pipeline in 60 ms. But they went on after the fix. In all 11 that we timed, the starved *client* had taken over a second, which is the part of W18 that stays.
Side by side on four overloaded cores, the old code had 24 in 23,000 pipelines, and the new had 16 in 21,000. With more room, the new had 3 in 80,000.

**What it cost.** A connection that the node hardly keeps up with is refused that slot for longer, if the leader changes just after a redirect.

## Why nodes still redirect

A node that has redirected a command, and leads again, must in the end serve that slot, refuse it for ever, or close the connection. Each goes wrong for some client. Only never redirecting avoids the choice, and we weighed that again.

- Clients would stay on the smaller side of a partition, since a node that is cut off can forward nothing.
- Nothing can be [forwarded to a leader of 0.3.0](r64-watchers-beside-an-old-leader.md).
- [Scans could not be made right](w90-leaders-that-maps-lack.md).
- Libraries also reload their maps by timers and after errors, and then put one key's commands on two connections. So W18 would remain. An independent test saw valkey-glide split a batch of two commands after a node had stopped, before any redirect, in 6 to 8 cases of 100, as with 0.3.0.

We also thought of letting each refusal renew the lesson, so that a slow pipeline is refused to its end. But a client that shares one connection among many callers sends the same bytes, and would lose a busy slot for good.
A limit on that is only a longer timer, and a longer outage. It was not built.
