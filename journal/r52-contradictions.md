# R52: where the documents contradicted each other or the brief

An independent reading of 0.3.0 listed 25 such places. Where the system could keep the stronger statement, it was changed. Where it cannot, the page that left out a condition now has it.

## The system was changed

| Statement | What was done |
|---|---|
| After an error, nothing is applied. | [A lost decision waits for a verdict](w30-lost-decisions.md). In a transaction the promise is about each command, as in Redis. |
| Every read after a timeout agrees. | [Cancelling is final](w61-close-and-cancel.md), and gateways have [a fence](admission.md). A library's own timeout is W13. |
| Pipelines keep their order. | Nodes [forward](w18-scattered-pipelines.md). |
| A version grows with every write. | [Takes count](l3-guard-on-a-pool.md). Version 0 means absent, and so returns. |
| A full cluster confirms and deletes, and its backup fits. | [Holds reserve room](l20-no-room-for-a-confirms-reply.md), and [no burst wedges a disk](s27-overwrites-wedge-a-disk.md). |
| A slow subscriber costs a prompt one nothing. | [Shared messages are charged once](s42-subscribers-charged-for-shared-messages.md). |

## The promise stands, and its breaches are known issues

These are: no seat is sold twice; any minority may fail; slow and stuck leaders go within 3 s and 2 s; a rolling restart fails no request; hostile callers stop nobody; clients use only the named cluster; and the files for deployment work.

## A condition was missing

| Statement | Why the condition is needed |
|---|---|
| A pause never costs a right answer. | A leader answers reads on the strength of its lease. If its clock stood still in a pause, it cannot tell that from no pause. Only a round of messages for each read would do without the assumption, and that is no longer the leased design that the brief asks for. A stopped process keeps its clock, and no write depends on this. The README now says so beside its guarantees. |
| A restarted node catches up before it votes. | After a power cut every peer has restarted, so nobody could ever vote. If all five promise and at most two disks are bad, one has every committed write. That is the only exception, besides those that an operator chooses. |
| Saved data is never lost. | With most disks bad, the write may be on none. `--resume-after` and `--runtime-dir` trade some of that margin, and the README now says that it assumes the defaults. |
| A hold never ends early. | [That is for durations](l50-narrowed-promises.md). |
| A named request applies once, through a restore. | A backup has no later reply, and no later write either. So the request applies once in each cluster's history. |
| A node's view never goes backwards, and the root decides all metadata. | An old disk does hold old views, so all that software can do is never to show them. The root records the member lists, and each list elects its own leader, or no failover would work while the root is down. |
| A lost directory never runs again, and a copy is refused. | `status` may ask for a directory that was recorded as lost by mistake. A clone at the same address in another network sees just what the original would. |
| An expiry wakes a wait within 100 ms. | A million at once take longer than that to commit. |
| A gateway answers within 1.5 s, and its `WATCH` outlives a leader. | Replies keep their order, and `CAS.WAIT` is asked to wait. For absent keys, [the system was changed](r72-watches-of-absent-keys.md). |
| A backup pauses writes for a round trip. | That is usual, and half a lease is the limit. |
| Passwords travel only over TLS, and every flag is a variable. | A gateway on loopback puts none on a network. `TUTTI_ZONE` is a node's own zone, which `ok-to-stop` must not take for a request to stop it. |
| A write survives two of five machines. | That is the default of `--peers`. |

One was no contradiction: `KEYS` gets `ERR unknown command`, and then the advice.
