# The best seats that are left

**The problem.** "Any four together in this block" took a read of the block, a `CAS.SET`, and another of each after a lost race. The aim was a fifth of that p99 when
10,000 fans rush 1,000 seats, and that nobody is told "sold out" while seats that fit are free.

    tutti dev --nodes 5 --ensembles 256
    tutti bench rush
    tutti bench rush --buy cas

## The first design: a map of taken seats

This part is history. The map was fast and wrong, and [the second design](#the-second-design-share-searches-and-cache-nothing) has replaced it.

The five nodes and the fans shared four cores of a machine with a load average of about 90. The first and last rows were run alternately, seven times each.

| How fans buy | p99 from first request to answer: median (range) |
|---|---|
| Read the block, then `CAS.SET` | 5,220 ms (4,570 to 5,870) |
| A script that reads seats until it finds room; one run | 90,000 ms |
| A script that also keeps a map of taken seats | **279 ms** (150 to 496), a nineteenth |

The first row is generous: a fan who loses a race then takes any seats that fit, at random, so that each round has many winners.

**The plain script is far worse than no script.** About 300 fans get seats. The other 9,700 each cause a reading of all 1,000, from Lua, and the scripts of one ensemble
take turns. Requests then outlast their deadlines and are sent again: that run took 5.4 million tries, most of them probably refused by the client itself. So the thing to make cheap is
"sold out", not the hold.

| Where to keep what is taken | |
|---|---|
| In one value for the whole block, with each hold's end inside it | Only reasoned about. Holds would no longer be keys, so versions, expiry, watches and picking a seat by hand would all need scripts. |
| In the seats' keys, with a map beside them that is only a hint | Chosen then. "Sold out" reads two keys. A row is read afresh before any seat of it is held, so a wrong map can never sell a seat twice. |
| The same, with the server saying when a key of the slot was last deleted | Only reasoned about. It would make the map exact whoever frees a seat. But it is a new command and a change to the protocol, and any delete in the slot would cost a full reading. |

The map must never show a free seat as taken. So it expires just before the first of the holds on it, and a release corrects it in the same write. **That is a rule for
callers:** a seat freed by a bare `CAS.DEL` can be overlooked. The map lasts a second at the most, which bounds the harm, and costs one full reading a second in a rush.

At first a release dropped the map (4ad5341). With `--release 0.5` the p99 was then 720 ms (400 to 1,360). Correcting it instead (719ac31) gave 363 ms (293 to 436), in five alternate runs.
They vary much with how many releases land before the rush is over.

A stock client sends a request again after a timeout, and cannot settle this one by reading a seat, since it does not know which. So the script leaves a receipt under
the order's name, with the hold's timer, and gives the same answer again.

## The second design: share searches, and cache nothing

**What was wrong.** An independent review showed three things. The "rule for callers" was a wrong answer with a name: after a plain `DEL` or a shortened timer, the script
said "sold out" beside a free seat. The receipt was believed without a look at its seats, so an order that had released them, or now asked for more, was told that
it held another fan's; the examples' `confirm` then read only the first seat, and said yes. And only the Go package limited a block, so a block of 5,000 worked until it was nearly full.

Any seat can be freed by a command that the script never sees, so nothing that it learnt before a request began can answer that request. These were measured with the commands
above, with the nodes and the fans on four cores of a shared machine, in alternate runs:

| | p99, ms: median (range) |
|---|---|
| Read the block, then `CAS.SET`; five runs | 3,407 (3,319 to 3,576), so the target is 681 |
| The map; five runs | 81 (68 to 120) |
| Every fan searches, with one `EXISTS` for a row; one run | 5,406, with only 3,000 fans |
| Fans share "sold out", and each winner searches from the first row; six runs | 762 (613 to 807) |
| The same, with one `EXISTS` for a row; three runs | 678 (638 to 710) |
| **Fans share all searches** (chosen); five runs | **447** (345 to 462), under a seventh |
| The same with `--release 0.5`; five runs | 446 (418 to 467) |

A seat costs a script 4.5 µs when read alone, and 2.6 µs in an `EXISTS` or `MGET` of 25, of which 0.7 µs is making its name. The target leaves about 50 µs for a fan.
So no tuning lets every fan read the block. I had expected commands on whole rows to make a large difference to the winners, and they made a tenth.

**The idea is that of a group commit.** A search that was made while a fan was already waiting is a true answer for that fan. The fan first reads the version of the block's
key, and passes it to the script. A search leaves a note in that key, so the versions say which came first. No clock is compared, and `release.lua` is gone.
Without the version the script shares nothing, so the simplest call is exact too. Three details matter, and each has a test:

- A note that is added to keeps the version of its *oldest* finding. Otherwise a stream of fans would keep an old finding alive for ever.
- "Sold out" needs every row at one instant. Early rows that were full a moment ago, and late rows that are full now, do not prove it, so such a search goes round to the early rows.
- A hold runs out without a write, and a read can pass a note that is not yet committed. So a note still ends before any hold that it has met.

**The price.** There are two requests, not one. A better place that comes free while a fan waits may go to the next fan. And a full block costs a search for each batch of fans, where
the map cost one a second. That shows when they arrive slowly enough for reading the block to keep up (single runs):

| 10,000 fans arrive | p99 with shared searches | with the map | with `CAS.SET` |
|---|---|---|---|
| `--within 2s` | 38 ms | 4 ms | 690 ms |
| `--within 10s` | 25 ms | 1 ms | 4 ms |

| Only reasoned about | |
|---|---|
| Believe the map if the ensemble has had no write since, which `CAS.SET` shows by the version that it gives | Exact, but every "sold out" becomes a write, and two busy blocks in one ensemble would spoil each other's maps for ever. |
| A command that says when a key of the slot was last deleted or given a shorter timer | Exact, and would win back the table above. It is a new command, and new state on every write's path. |

**A reused order.** The receipt now holds the request, and is written together with its seats. It is believed only for the same request, and only if every seat still has its
version and the value. Anything else is `ORDERUSED`. Giving such an order new seats was the alternative, but then a late copy of a request would hold seats again after their release.
The examples' `confirm` reads every seat, and the value of a sale has the hold's version in it, so no other hold can have written it.

## What is checked

`tutti bench rush` fails if a fan was told "sold out" although seats that fit were certainly free throughout its last request, if it was given worse seats than some that
were free throughout, if two fans held a seat at once, or if the block does not end as the answers say. Its releases are now plain `CAS.DEL`s. No run had a wrong answer.
A test does the same through frozen nodes, with 97% of holds released, and another compares the script's choice with a search of every place.
