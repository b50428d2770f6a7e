# Tickets in memory, and positions in place of placing

**Problem.** Release 0.4.0 had three mechanisms around a basket's decision, each added for one bug. A *reservation* marked the request's key ([W48](w48-late-refusal.md)). A stored abort kept a ticket from committing. *Placing* was a write in each watched ensemble that gave the basket its place for subscribers ([S55](s55-baskets-starve-subscribers.md)), with a forecast of whether there was time for it ([S69](s69-placing-on-slow-disks.md)).

An independent test then found two wrong answers in them. A subscriber saw a seat freed before the refusal that the seat had caused, because no message waited for a reservation. And a basket whose claim ended before it was placed came in two messages. Three known issues had the same source: requests that went unplaced silenced subscribers (S55, S87), and a slow reservation failed a request ([S86](s86-a-slow-home-and-a-subscriber.md)).

[The protocol](../docs/protocol.md#requests-across-slots) has the design that replaced them, and its argument. This entry has the choices.

## What it costs

The simulator counted these, for a request whose key is in an ensemble of its own. Steps are all the coordinator's commands, reads too. They include four that discharge [remnants](remnants.md), or two for the `MSET`.

| Request | Writes in 0.4.0 | Now | Steps in 0.4.0 | Now |
|---|--:|--:|--:|--:|
| A hold of three rows and a pool | 10 | 10 | 15 | 19 |
| The same, with all four watched | 15 | 10 | 20 | 23 |
| Its confirm | 10 | 10 | 11 | 15 |
| The same, watched | 15 | 10 | 16 | 19 |
| A hold that is refused | 2 | 1 | 8 | 7 |
| A confirm that one of its four slots refuses | 8 | 7 | 12 | 9 |
| `MSET` of two slots, unwatched and watched | 6, 8 | 6, 6 | 7, 9 | 9, 10 |

A watched caller waits for two commits, where it waited for four.

The rate of baskets has not been measured yet. An unwatched winner makes no fewer writes, its open now takes the lane's lock, and it has more reads, so expect that to be a little lower.

## Which version a key gets

| Option | Verdict |
|---|---|
| That of its prepare, with the position only ordering messages | This was the plan. But message 12 could then lack a key of version 10, and a later message bring it. A seat map that waits for its own write's version would be wrong, and the checker in `lab/subscribers` relies on the same. |
| Its position | Chosen. The key is marked throughout, so that version is new to it, although another write has it too. The commit must then keep the positions. |

The price is small, and in two places. After an operator's verdict the positions are gone, so a watched key may get its prepare's version, and not the one in its reply. And a take at the position of a plain take leaves the pool at that take's version. No read of the pool can have shown the version in between.

The home's own ensemble needs no read. Its position is the deciding write, which also keeps a request and its reply in one message.

Reading positions always would be simpler by one flag, but would add a round trip to every basket. Asking by key, as placing did, needed the leader to know which pools a subscriber might see. Asking by ensemble deleted that.

## Refusals

We expected the lock to fix the first wrong answer. It fixes it only for readers. A refusal locks nothing but its own key, so it has no span in which any instant will do. It happens at its check, in another ensemble, and the home does not know which of its writes came before that.

| Option | Verdict |
|---|---|
| Check again in the deciding write | Exact and free, but only if the seat is in the home's ensemble. Otherwise a write that follows the seat's release can still overtake the reply. |
| Mark the failed key until the decision | Losers would stand in the way of the winner's confirm, and of a whole pool. |
| Read a position between two checks with equal stamps | A hot key starves it, and the reply would need a version below that of its write. |
| Join all the writes from the ticket to the reply | Chosen. It uses what the backlog does for any part without a position. |

Joined spans can overlap for ever, which is S55 again. Draining would make writes wait for subscribers. So a refusal that crosses from one period into the next is turned down, and checks again, which costs only reads.

At first every such refusal of a watched key was turned down. The script for the wrong answer, which delays a decision by 50 ms, then saw a refusal in only one try of five. Now only one that overlaps another is.

## Renewing a ticket

A ticket used to last ten seconds for free. Now it locks a key, so it must lapse like a mark. Renewing it whenever the coordinator runs kept the key from a second copy while the first got nowhere. Renewing it only on progress would fail every request whose check waits for a slow commit. So it is renewed for 400 ms after the last progress.

Renewing it at every turn also took `TestOverlappingBasketsDoNotLivelockOnSlowDisksAndLinks` over the simulator's limit of three million events, of which 0.4.0 used 99%. Every other turn is enough.

A prepare that had marked its keys used to count as progress until its vote came, so a lost vote kept sound keys blocked for 3 s (S88). It now counts only until it is committed.

## What a review of the argument found

The argument was written first, and an independent review read it beside the code.

| Finding | What was done |
|---|---|
| A refusal's span began after the last write that had *started*, but reads pass uncommitted writes. So the first wrong answer survived. | A watched key gets its ticket only once earlier writes are committed. |
| "Release" was a read under a lease, so a leader whose clock had stopped could tear an acknowledged basket. 0.4.0 had this too. | That answer, a decision that is turned down and an apply are always writes. To keep that off the usual path, a coordinator sends one apply to each ensemble. |
| With round trips of 35 ms, every watched refusal was turned down. | The coordinator chooses the period. |
| A ticket was renewed without progress. | See above. |
| The argument assumed, without saying so, that a coordinator's write runs at most once. | It says so. |

## Two smaller faults

A leader that was deposed never gave back the memory of its queue, so after enough elections its node queued nobody. The simulator now checks at the end of every run that each node has lent nothing.

Every mark on a key with a date copied the dates of all the others, which copies of a table share. A `DEL` of 65,536 such keys blocked them for 4 s (an earlier measurement), and failed other ensembles' writes. The dates are now a treap that copies one path. The same script then took 0.7 s, with no failure.

## Progress and unknown outcomes

[An audit](last-audit.md) saw a progress message dated after a write had ended as `ErrUnknown`, and that write later applied. It was real: a leader with a lease vouched for the present, whatever it had yet to commit. The promise covered only acknowledged writes, but a read would have waited. Progress now stays before the first uncommitted write.

## What came next

[The home's part is now committed with the decision](fewer-writes-for-a-basket.md), and a part reads a position only if its keys or their pools are watched.
