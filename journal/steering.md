# Nodes forward their stock clients' commands

## The problem

[W18](w18-scattered-pipelines.md): a node redirects the first commands of a pipeline, becomes the leader, and runs the rest. The client then follows the redirects, and the first writes apply last. An independent test saw that in 4 of 1,350
pipelines during `tutti prefer`. The old proof that no node can prevent it assumed that the node redirects. A review pointed out that it need not.

## The options

Only the last two were built.

| Design | Verdict |
|---|---|
| Refuse stock clients' writes on nodes | It breaks every cluster client. |
| Serve the whole connection as a gateway, through the Go client, even where the node leads | It is the least code. But the node would no longer see who floods it, every write would pay for a hop, and its time limit would no longer follow the lease. |
| Run what the node leads, forward the rest, and never redirect | The order holds by construction, but clients keep their first map for ever. See below. |
| The same, with redirects that nothing can overtake | Chosen |

## The design

A node has a gateway inside it (`gateway.Embed`), with the same lines, fence and deadlines as any other. It logs in to other nodes with its caller's password, so it adds no rights. It opens as the Go client does, and such connections are
never forwarded, so nothing goes round in circles. Its connections take places from the node's clients, and at most a quarter of them.

`resp/steering.go` keeps one connection's commands on one slot going one way at a time. A command that the backend turns away takes all the later ones with it, and they are forwarded in order once the earlier ones have ended.
One that ran, and was given up while it waited for a commit, is refused if a later one has run. A node that has just become the leader waits for the writes that it is still forwarding. A watch still ends with its leader.

Unlike a gateway, a node does not wait for an ensemble without a majority. Replies come in order, so 1.4 s for one dead slot would time out every command on the connection.

## When a redirect is safe

A node's replies come in order, so all earlier commands have ended when a client reads `MOVED`. The redirected command can then be overtaken only by a later one that runs here, or is sent to a third node.
So if *every* later command of that slot on that connection is refused, or redirected to the same node, the order holds, however late its packets are. The next node forwards, so the commands do not part there. There are three such cases.

| Case | What is redirected | How that ends |
|---|---|---|
| The node is stopping, and has handed over. | Each slot, to its leader as of that instant | The process exits. |
| None of its peers can reach a majority, and the connection has been refused once. | Each slot, to one fixed peer | The node closes the connection, 0.5 s after its last redirect. |
| A *lesson*: a read comes first on its connection, or once the leader has lasted 1 s. A write waits for 5 s. Or the leader runs 0.3.0. Or this node's peer has no majority. | One slot, to that leader or to one other peer | It lapses once the leader has changed, and nothing has been redirected for 0.5 s. |

## A hang-up stays final

A node sees its own clients' hang-ups, and the leader does not. In our first version a forwarded write that was on its way could apply after a read that had gone straight to the leader. We took that for a rare cost. But it breaks the promise on timeouts, and the audit showed it three times in 29 s.

So a node now *announces* each run of writes, then looks for the hang-up, and only then sends the run (`protocol/announce`). Any other request that the leader serves in the slot voids the announcement, as does a new epoch, and the write checks that under the ensemble's lock.
A request that follows the hang-up also follows the announcement. So it voids that, or else the write has started, and no read passes it. An announced write voids only older announcements, since it had arrived before its own.

| Option | Verdict |
|---|---|
| Others wait for every announced write | Not built. A gateway's shared connection would stand still for each, and could hold the very write behind the waiting request. |
| Others always void it | Not built. No write would get into a busy slot. |
| They void the first, and a repeat asks for a *truce* | Chosen. Stock clients wait for it, and others get the refusal that they know from baskets. A truce ends when its writes have started, within 200 ms, and takes at most half of a slot's time. |

At first any writer could so take half of *every* slot's time, with truces for writes that it never sent. Now a user pays ten times a truce's length, so all its truces together take a tenth of one slot's time from other users. Beyond that they bind only its own requests.

A leader of 0.3.0 knows no announcements, so its slots are redirected. Gateways could announce in the same way, which would make their callers' hang-ups final by every route. But they would pay the price below at all times, and nodes pay it for a second or so.

## Wrong guesses

- **An independent test found four ways in which we redirected too seldom,** all worse than 0.3.0.
  - With three of seven nodes cut off, none was stranded, so their clients were refused until the partition ended. A peer that is adrift now refers its slots (`resp.TestASlotThatIsAdriftIsReferredToOnePeer`).
  - A client that only wrote kept its old map, and counted 817 of its 1,000 keys. At a former leader, the 5 s now count from the change (`resp.TestOneReadCorrectsAnOldMapOnceTheLeaderHasSettled`).
  - A forwarded pipeline of 400 pairs of `INCR` and `GET` took a commit for each pair, and ioredis gave up on it. A write with a read close behind it now counts as a read. In a leader's first second such a pipeline is still as slow as at a gateway.
  - A `keeps-watch` client never learned a map, and beside a leader of 0.3.0 it was not served at all. Its reads outside a watch are now redirected (`resp.TestAWatcherLearnsFromAReadOutsideItsTransactions`). That has brought back [the use of go-redis's name](w60-redirected-watch.md).
- **Our first lessons came only after 5 s of forwarding.** Scans could miss a node for that long, and programs that find a leader by a new connection's `GET` found five.
- **We meant to give no lessons.** We took an old map for a cost in speed only. But a client reloads its map when a node dies, and redis-py, ioredis and rueidis then wait for a redirect. Their `SCAN` and `DBSIZE` go to the nodes in the map,
  so after any restart they would miss that node's keys for ever. That is a commoner wrong answer than the one that we were fixing. This is from reading, and was not run.
- **We meant a lesson to last as long as its connection.** It would then name a dead node for ever, and two nodes could send a client to each other.
- **Closing the connection when a lesson must end** would keep the proof whole. But other slots' commands of that pipeline may have run, and libraries would [send those again](w07-pipelines-sent-again.md).
- Our first test of libraries failed on the old code for only one of nine, since redirects were too quick to meet a handover. With slower stubs, each of the nine has failed there.
- That test then failed once on the new code. Its stubs ignored deadlines, so one that had stalled went on with a run that had been given up. A stall of 400 ms gave the same order in 8 runs of 8. The stubs now refuse late writes, as nodes do.

## What is left

- A lesson lapses by a timer, and nothing else can end it. A late packet of the old pipeline and a new command are the same bytes at the same time, and only the dead leader knew whether the redirect had been followed. The node must serve both, refuse both for ever, or close. So a pipeline still loses its order if it is redirected by one, the leader changes, and it is still being sent half a second later. An independent test showed that it need not stall. Refusing until the connection is quiet would shut a busy client out for ever. `resp.TestKnownW18ASlowPipelineThatMeetsARedirectAndAChangeOfLeaderLosesItsOrder` shows it. [The node's own delays](w18-delays-of-the-node.md) no longer count.
- A library that changes its map between two commands for which it has not waited puts them on two connections. No server can order those. An independent test saw that in 3 or 4 of 9,000 pipelines of ioredis during partitions, about as often as with 0.3.0, and never while peers that were adrift referred nobody. Referring only to peers that lead something may help, and is untried.
- go-redis sends no `UNWATCH` after `EXEC`, so its `keeps-watch` connections are never redirected. Beside a leader of 0.3.0 they are refused until it reloads its map, which is [R64](r64-watchers-beside-an-old-leader.md).
- For a second after a node has begun to lead, or five for a client that only writes, a scan can miss keys that the same client has just written there. [W90](w90-leaders-that-maps-lack.md) has since narrowed that.
- The leader charges forwarded commands to their user, and to the forwarding node's address. Without passwords, a client can so pass for several, as it can through several gateways.

## What it cost

Five nodes and `redis-benchmark` shared four cores of a busy machine, with 32 connections and 10,000 keys of one slot. These are thousands of commands a second, in three alternating runs.

| | Before, at the leader | After, at the leader | After, forwarded |
|---|---|---|---|
| `GET`, in pipelines of 16 | 808, 819, 751 | 722, 750, 783 | 303, 335, 343 |
| `SET`, in pipelines of 16 | 104, 98, 99 | 94, 109, 110 | 67, 66, 71 |
| `SET`, one at a time | 12, 11, 11 | 10, 10, 12 | 13, 11, 11 |

Those came before the announcements. With them, one run forwarded 63,000 pipelined writes a second. Their worst case is one key that is also being read, by 32 connections. These are single runs, and no command failed.

| `INCR` by 100 connections | Writes a second | Median of writes | Median of reads at the leader |
|---|---|---|---|
| At the leader | 30,000 | 2.8 ms | 0.2 ms |
| Through two other nodes | 6,700 | 12 ms | 1.9 ms |

A client now takes a second to learn a new map. Nodes keep their stock clients' passwords in memory, as gateways do. Whoever may write can delay one slot's requests by 200 ms, once in 2 s.

## Tests

`clients.TestAClusterClientsPipelineKeepsItsOrderWhileLeadersChange` uses nine libraries. `steering_test.go`, `announcements_test.go`, `dismissal_test.go` and `lessons_test.go` in `resp` have the rules, and `gateway.TestAHangUpAtANodeIsFinalForReadsAtTheLeader` holds a write back between two nodes. `sim.TestNoForwardedWriteAppliesBehindItsHangUp` drives the announcements with random hang-ups, delays and changes of leader, against a model of one slot. Together they catch twelve planted bugs. The simulator does not run the steering.

On real processes, pipelines of up to 600 reads, writes, scripts and transactions went through handovers, pauses, a kill and the loss of a majority, once with two nodes of 0.3.0. None of about 900,000 replies was out of order.
That run came before the lessons. Under the race detector it found one race, on a bounced request's cost.

The steering stays out of the simulator, because it runs on connections' goroutines and blocks them. It would first have to become a state machine without I/O, and a model of it would check only the model.
