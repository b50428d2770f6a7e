# The best seats that are left

**The problem.** "Any four together in this block" took a read of the block, a `CAS.SET`, and another of each after a lost race. The aim was a fifth of that p99 when
10,000 fans rush 1,000 seats, and that nobody is told "sold out" while seats that fit are free.

    tutti dev --nodes 5 --ensembles 256
    tutti bench rush
    tutti bench rush --buy cas

The five nodes and the fans shared four cores of a machine with a load average of about 90. The first and last rows were run alternately, seven times each.

| How fans buy | p99 from first request to answer: median (range) |
|---|---|
| Read the block, then `CAS.SET` | 5,220 ms (4,570 to 5,870) |
| A script that reads seats until it finds room; one run | 90,000 ms |
| A script that also keeps a map of taken seats | **279 ms** (150 to 496), a nineteenth |

The first row is generous: a fan who loses a race then takes any seats that fit, at random, so that each round has many winners.

**The plain script is far worse than no script.** About 300 fans get seats. The other 9,700 each cause a reading of all 1,000, from Lua, and the scripts of one ensemble
take turns. Requests then outlast their deadlines and are sent again: that run took 5.4 million tries, most of them probably refused by the client itself. So the thing to make cheap is
"sold out", not the hold. To repeat that run, set `map` to nil in `best.lua` and remove its last `SET`.

| Where to keep what is taken | |
|---|---|
| In one value for the whole block, with each hold's end inside it | Only reasoned about. Holds would no longer be keys, so versions, expiry, watches and picking a seat by hand would all need scripts. |
| In the seats' keys, with a map beside them that is only a hint | Chosen. "Sold out" reads two keys. A row is read afresh before any seat of it is held, so a wrong map can never sell a seat twice. |
| The same, with the server saying when a key of the slot was last deleted | Only reasoned about. It would make the map exact whoever frees a seat. But it is a new command and a change to the protocol, and any delete in the slot would cost a full reading. |

The map must never show a free seat as taken. So it expires just before the first of the holds on it, and a release corrects it in the same write. **That is a rule for
callers:** a seat freed by a bare `CAS.DEL` can be overlooked. The map lasts a second at the most, which bounds the harm, and costs one full reading a second in a rush.

At first a release dropped the map (4ad5341). With `--release 0.5` the p99 was then 720 ms (400 to 1,360). Correcting it instead (719ac31) gave 363 ms (293 to 436), in five alternate runs.
They vary much with how many releases land before the rush is over.

A stock client sends a request again after a timeout, and cannot settle this one by reading a seat, since it does not know which. So the script leaves a receipt under
the order's name, with the hold's timer, and gives the same answer again.

**What is checked.** `tutti bench rush` fails if a fan was told "sold out" although seats that fit were certainly free throughout its last request, if two fans held a seat at
once, or if the block does not end as the answers say. No run had a wrong answer. A test does the same through frozen nodes, with 97% of holds released, and another compares the
script's choice with a search of every place.
