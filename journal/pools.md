# Pools

**Problem.** Standing room is a quantity whose holds must come back when they end. Compare-and-set on a counter gave 138 sales a second, and `DECR` never gives anything back (earlier measurements).
A key ends when the horizon passes it, and nothing is written for the key itself. So a pool must work out what is held from the horizon alone, even when a million claims end together.

| Option | |
|---|---|
| Give back in the sweep | The sweep is up to 1.5 s late, and far later after a million holds. Fans would be told "sold out" meanwhile. |
| An index in the leader's memory | A new leader must read every claim first, and reads that pass uncommitted writes, scripts' drafts and frozen copies would each need their own. |
| A list of times in the pool's entry | Each take would write all of it. |
| Buckets of a second | Claims would end up to a second late, and a long quiet spell leaves many buckets to add up. |
| **A B+-tree by time, with sums, in hidden entries** | The sum after any time is on one path, four nodes deep for a million claims. |

Three things make the tree cheap:

- The latest changes lie in the pool's own entry, and go into the tree together. A take, a confirm or a release writes two entries, and a path of the tree about once in fifteen. A limit for one fan never has a tree.
- A node has the timer of its last claim, so the ordinary sweep deletes it, and its parent just drops it. No take pays for claims that have ended. A pool that `OF` made ends in the same way.
- The pool stores when its next claim is due, and reads no node before then.

The horizon ends only keys that were written before it, so under a new leader whose clock is behind, two claims with the same time could be on different sides of it. A claim's timer is therefore put off until after the horizon. It is then enough to know its time.
For the same reason a claim cannot have a date, which is on the other clock.

A backup has no tree, and no pool that `OF` made. The restore counts each claim afresh, so the sums are right in any order, with any number of ensembles, and whichever claims have ended.

## Speed

Five nodes shared 16 cores, so the pool's leader had three. The load was `tutti bench --standing 1 --abandon 1 --release 0 --reads 0 --concurrency 2000`, three times each.

| Takes a second | Tried first as a read | Not tried while the pool is giving |
|---|---|---|
| Pipelined | 99,000 to 117,000 | 107,000 to 123,000, with a p99 of 28 to 31 ms |
| `--unpipelined`, from 2,000 connections | 19,000 to 22,000 | 44,000 to 47,000, with a p99 of 92 to 104 ms |

Every write is first tried as a read, in case it is refused. For one pool, that had 2,000 goroutines queue twice for one lock. A node now remembers which pools have just given.
With a million live claims, an earlier build of the first kind took 23,000 to 29,000 a second unpipelined, so the size of the pool is not what limits it.

### A crowd of connections

The aim is 100,000 from 2,000 connections. We blamed the cost of a request that has a packet to itself, and that was only half of it. Each of 2,000 goroutines took the lane's lock for its one take, and acknowledgements and syncs queued behind them.

- **Parties.** A lone request that comes in a crowd is now left with up to 31 others, and one goroutine submits them. Its connection goes back to reading. If more input comes first, it submits the party itself, so nothing overtakes.
- **Couriers.** A few goroutines send all the replies of a commit, where each had its own.
- **The clock's packet.** The Go client asks each connection's node for the time every 100 ms. That reply left ahead of the write's, and was a fifth of the leader's sending. The question now follows the write.

On the quiet machine, in runs of 5 s, before the change to the clock:

| | Takes a second | p99, ms | The leader's cores | Plain writes a second from 2,000 connections; a hold's p99, ms |
|---|--:|--:|--:|--:|
| Before | 41,500 | 113 | 2.6 | 138,000; 63 |
| Parties and couriers | 81,500, 82,000 | 56, 55 | 2.9 | 157,000; 35 |
| With `--claims 1000000` | 78,700 | 67 | 2.9 | |
| No such claims, and six processors for each node | 96,900 | 39 | 4.0 | 146,000; 50 |

So a million claims cost 4%. More processors help the pool and harm an even load, so `tutti dev` keeps its shares.
With the change to the clock, the only run on that machine met a host so busy that it withheld several cores. It gave 56,900, and 56,700 without couriers, while plain writes fell to 84,000 and 94,000.
On three cores of a busy machine, in turn, a take cost the leader this much, with its start included:

| | µs |
|---|--:|
| All three changes | 38, 39, 33 |
| Without couriers | 46, 44, 37 |
| With the clock asked for first | 47, 53, 45 |

**The aim has not been shown.** At 82,000 a second, a take's 35 µs were 13 for sending, 3 for receiving, 6 for the take under the lock, 2 for frames and syncs, and 11 for parsing, scheduling and a connection's cold memory. Only the first two are the kernel's.
A take is also dearer while claims are ending. With a million claims and `--hold 2s`, the search for ended timers had 15% of the leader's time, since it reads a whole page for each that it finds, and the pipelined rate on a busy machine halved.
Pages have since been given sections, and with [the work on the shared morning](the-shared-morning.md#elsewhere) a million claims allow 86,000 to 89,000 takes a second.

Later, with a million claims on a quiet host, two runs gave 75,200 and 79,600 takes a second, with p99s of 69 and 59 ms beside a plain hold's 35. The leader used 2.9 of its three processors.
