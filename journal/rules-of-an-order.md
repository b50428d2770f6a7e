# The rules of an order

An independent trial of 0.4.0, made as a ticket seller would, could not do five things. These are its measurements.

| Wanted | What happened |
|---|---|
| Raise a fan's limit from six to eight | `OF 8` gave an error to every fan who had a claim. |
| Refund one ticket of four | Once the capacity had been lowered, `DEL` and `TAKE 3` was refused. |
| Number invoices without gaps | A loop of reads and `IFVER` fell from 194 a second with one client to 46 with 64, and 22 callers starved. |
| Pay on a full cluster | A payment with an outbox key got `OOM`. |
| Show "N left" | Four connections that polled `POOL.GET` cut orders from 2,053 a second to 900. |

## MAX

The first design only judged the take by its own limit. Working through the argument for atomicity showed that this is not serializable. Take A, with `MAX 3`, is prepared. Take B, with a higher limit, counts A's amount and commits. A's other part is then prepared, and sees a write that came after B. So A comes after B, and exceeds its limit. While all takes had one limit, the capacity, B could not do that.

| Option | Why not |
|---|---|
| A take with `MAX` excludes all other takes | Later takes must know of it, so the pool needs a new field anyway, and a busy pool would run singly. |
| `MAX` changes the pool's capacity | Two versions of an application would change it back and forth, and each change must wait for all marks. |
| **The pool keeps the least limit of its undecided takes** | This was chosen. A take waits only if it would use the pool beyond that. The field is stored only while it differs from the capacity. |

A pool that `MAX` has made keeps the first limit as its capacity, so that instances which still send `OF` go on working. `MAX` lifts no capacity that `POOL.SET` has given, since that is a number of real places.

## RESIZE

To marks, a resize is a claim that is replaced by another, which they knew already. So until its decision both amounts count as used, and a take that needs the difference waits. Nothing stored is new.

The trial proposed `IFEQ claim 4 RESIZE claim 3` for a refund. That does not count as a condition. A fan shrinks her hold, the request is delayed, she pays for four, and it then arrives: the claim still reads 4, and a sold ticket goes back on sale. `IFVER` on the claim is safe, and so is `IFEQ` on the order's record.

## INCRBY

The new value takes the place of the version in the reply. The saved form of a reply is therefore unchanged. The number that stood for "the deciding write" was all ones, which is also a counter's −1, so it has moved, and counters stay below 2^53.

A basket guards what it writes, and the second unconditional hold would then have got `GUARDED` for its counter. So `INCRBY` leaves a key's guard as it is.

## RESERVE

| Where the bytes are noted | Verdict |
|---|---|
| Padding in the value | Every peer, log and backup would carry it. |
| Spare bits of the record | There are none. |
| A hidden entry beside the hold | Every write of a timed key must look for one, and marks and restores must learn of it. |
| **A form that wraps the value** | Marks, repairs and backups carry it unchanged. Reads of such a hold miss the shortest path. |

In one slot the sum is exact. Across slots, the room is freed on the seat's nodes and needed on the outbox's. Naming the future key in the hold would be exact there too, but the hold would then span its payment's slots, and cost as many more writes. Instead the other nodes lend the room from their margin, which is 16 MiB. Holds and outboxes are spread alike, so each node frees about as much as it lends. That is not so if all outbox keys share one tag in a cluster of many cells: those nodes then fill their margin, and refuse.
An independent test found the mirror case too: with 30,000 holds under one tag and two full cells, 7,317 payments were refused. And since a payment within its credit passes its user's share, one seller filled the other cell, and 42 of a small seller's 100 holds were refused.
That is L91. An exact promise would need every node to keep room for all the reserves in the cluster, or each hold to name its payment's keys. Judging a payment by its user's share would refuse reserved payments in the usual case, where all keys are spread.

A credit is sent only after a part has been turned away, so a cluster with room pays nothing for it.

This does not close S6 or L20, which are about holds that reserve nothing.

## What is left

`APPROX` reads the sums that a pool's entry has anyway. Those do not say whether a marked claim had a timer, so a claim that is being refunded shows as held for a moment.

For subscribers, exact sums in the order of positions would have needed every correction in the backlog to do arithmetic. A pool's version also ignores confirms and ends, and three places in the backlog rely on that. So the sums travel as an entry of their own, which the backlog takes for an ordinary key, and the Go client joins the two.

Nothing is written to a pool when a claim ends. Sending differences for those failed on paper, since a snapshot may be amended by the same message twice. Instead the sweep that deletes the claim sends the whole sums, and in a watched ensemble that is prompt.

## Checks

The simulator's clerks take, resize, refund and count through its storms, and a search must find an order for their answers. Twelve planted bugs are in `lab/mutants/bugs_order.go`.
