# The Go client: final timeouts, and finding a new leader

## Problem

The brief says that a timed-out write either took effect or did not, and that every later read agrees. An ordinary client cannot
keep that promise: when its timer fires, the request may still sit in the socket of a frozen node and run after a read has seen the
seat free. A frozen node also refuses nothing, so a client that waits for an error waits for the whole freeze.

## Making a timeout final

| Option | Verdict |
|---|---|
| Send the write again, with an id that the ensemble remembers | a table of ids to replicate, seal and expire, for every write |
| A deadline in wall-clock time | safety would rest on clocks agreeing, which nothing else here needs |
| A deadline on the node's own monotonic clock | chosen: one integer on a write, and no state on the server |

The first two were not built. `TUTTI.CLOCK` gives a reading that was taken before it arrived, so the client has a lower bound on the
node's clock from then on. A write carries `TUTTI.BY` with what that bound will be 250 ms later. After that moment the write has started
or never will, and reads wait for writes that have started. One function, `nodeClock.atLeast`, holds the argument.

- A broken connection proves nothing, since the bytes may have arrived. Its writes also wait out their deadline.
- The context's deadline caps the start deadline, so a timeout is final when it is reported. A cancellation cannot be, and has an
  outcome of its own.
- 250 ms was half the lease (now 350 ms), so a write stuck on a frozen leader is settled before there is a new one. A write that is refused for
  arriving late gets twice the time, so a slow link still makes progress.
- **A wrong guess:** the first version allowed 1% of drift, ample for quartz. But time daemons slew the monotonic clock, chrony by up to
  8%, and leases already allow 10%. At 10% a reading ages quickly, so one now travels with the writes every 100 ms, and a write on a
  connection that has been idle for over 2.25 s waits one round trip for a fresh one.
- A node's orderly close looks like a crash, and a write that crossed it would be unknown. The node therefore ends with `GOODBYE`.
  `e2e.TestARollingRestartFailsNoRequest` restarts all five nodes under a sale and allows no failure.

## Finding the new leader

When a connection has owed a reply for 40 ms, the client sends nothing more on it. Every 10 ms it picks one waiting call and asks a peer of
that call's ensemble for its map, however many calls wait. It adopts only routes with a higher epoch. Replies come in order, so reads,
writes and retried calls have separate connections: a call held for an election delays only other retries.

Five nodes, 4,096 ensembles, one stopped by SIGSTOP for 8 s, three runs each in turn, at 57df5ec. The 32-core machine was very busy
(load average near 100), so compare the rows and do not quote the latencies. Each variant is a one-line change.

    tutti bench --duration 4s --reads 50000 --writes 5000 --apart ADDRESS_OF_THE_VICTIM

| Client | Longest outage, ms | Writes left unknown | Slowest hold on other rows, ms |
|---|---|---|---|
| as chosen | 512, 496, 498 | 33, 44, 41 | 22, 20, 12 |
| keeps sending to a quiet node (`conn.take` ignores `stalled`) | 502, 548, 523 | 191, 197, 183 | 23, 30, 21 |
| adopts a node that only expects to win (`>=` in `poller.merge`) | 536, 529, 520 | 30, 40, 24 | 38, 34, 44 |

Going early to the expected winner gained nothing, and bystanders waited longer, presumably behind the requests that it held. The outage is the lease, 500 ms,
and little else: a shorter one needs a shorter lease. With 20 nodes and the root's leader as the victim (`--reads 30000 --writes 3000
--duration 13s`) it was 500, 482 and 537 ms. No run had a wrong answer or a request that was not applied.

## Tests

The client's tests run scripted nodes under `testing/synctest`, so times are exact. Each of these changes makes one fail: no margin for
drift; reporting a broken connection at once; sending its writes again; and the two variants above.
