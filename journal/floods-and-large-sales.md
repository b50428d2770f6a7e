# A flood and a large sale look the same

    go test ./lab/e2e -run '^$' -bench 'RivalSeller|HardOpening' -benchtime 1x
    cd bench; go run . -runs 1 -duration 36s -v morning

## The problem

The [brake](the-shared-morning.md#telling-a-flood-from-a-sale) went wrong both ways.

- **It missed floods.** In two mornings of five the bots were found late or never, and holds waited 5 s. A node went by the writes that it had been sent. But a gateway's window lets about 130 through to each node, which is about what a node takes for usual. The other 3,400 waited in the gateway.
- **It ruined honest sales.** Nobody had tried whole orders since a gateway began to count them. One other address that wrote 200 times a second was enough. These are single runs of `bench/shop` with rueidis, for 5 s, with three nodes and a gateway on three cores of a busy machine. They can take nearly 4,000 orders a second.

| 4,000 orders a second | Won a second | p50, ms | Unanswered |
|---|--:|--:|--:|
| Alone | 2,468 | 759 | 0 |
| Beside the small writer, before | **477** | 6,518 | 15,658 |
| Beside it, now | 2,453 | 675 | 0 |

In a later series the same sale won 2,220 alone, 2,179 beside that writer, 1,734 beside one that sent ten writes at a time, and 1,568 beside fifty at a time. Those also took a part of its three cores.

## Why some guess must stay

A sale that wants more than the cluster can do keeps all its connections busy, and sends a new write for each that is answered. So do bots. We looked for a rule that need not tell them apart.

| Option | Outcome |
|---|---|
| Equal shares of the writes under way, by user | *Reasoned only.* Equal numbers under way make equal rates, so the bots would get the fans' 60,000 a second. At that rate the fans' p99 was 18 to 54 ms, in an earlier measurement without the pool. They need the bots under a tenth of that. |
| The shortest backlog goes first | *Reasoned only.* After a failover the sale has the longer one, and would never lose it. |
| Acquit a client whose backlog grows when it is slowed, as only that of real fans would | *Reasoned only.* Every layer bounds its queue: the library's pool, the gateway's pacing and the client's window. So an honest backlog soon stands still too. And the bots' does grow, at whichever node slows them first. |
| Have the gateway judge, and mark the frames | *Reasoned only.* It would miss a flood from the Go client, whose window hides as much. |
| **Make the penalty depend on size** | Chosen. The guess stays, but a wrong one can no longer cost a large client much. |

## What was changed

| Change | What it gained by itself |
|---|---|
| **Each write's frame carries its sender's backlog,** as the mean over all nodes. A figure for one connection would not do, since a closed loop piles up at its slowest node, and looks modest at the others | The bots were found within the first second in seven mornings of seven |
| **A flood yields only to others of twice its size.** Size is writes a second, with four reads for one | The table above, and the next |
| Beside smaller ones it keeps to **a window** of the usual backlog. That grows beside very small ones, and a quarter of its rate passes regardless, since stuck writes may fill it | The next table |
| A backlog that stands for 0.8 s convicts even a client whose pace covers its writes, and it is kept in mind for 0.1 s between writes | See [the wrong guesses](#wrong-guesses) |

We built the window in four sizes. These are single runs on four cores of a busy machine, beside 400 orders a second whose calm p99 was 5 to 9 ms. Alone, the flood made about 100,000 writes or 9,000 orders a second.

| The flood | Of writes: the sale's p99, ms | Its own rate | Of orders: the sale's p99 | Its own rate |
|---|--:|--:|--:|--:|
| Yields, as before | 19 | 9,100 | 23 | 2,000 |
| Is not slowed | 71 | 89,300 | 73 | 7,900 |
| Has four times the usual backlog | 32 | 65,100 | 55 | 6,700 |
| Twice | 21 | 53,800 | 51 | 5,700 |
| **The usual backlog** | 18 | 42,400 | 37 | 6,800 |

These are single runs on 16 cores of a quiet machine. The earlier code is 6302dc87.

| The flood, or the large sale | Beside | Before: its rate | The other's p99, ms | Now: its rate | The other's p99 |
|---|---|--:|--:|--:|--:|
| Writes | nobody | 87,300 | | 118,000 | |
| | 200 orders a second | 12,400 | 11 | 122,200 | 65 |
| | 1,600, with a calm p99 of 13 to 14 | 7,600 | 32 | 75,100 | 24 |
| Orders | nobody | 12,200 | | 13,700 | |
| | 200 orders a second | 2,300 | 19 | 7,900 | 68 |
| | 1,600, with a calm p99 of 10 to 16 | 2,300 | 68 | 7,800 | 78 |

**The cost** falls on a very small writer beside a large flood, whose p99 is now 65 to 68 ms where it was 11 to 19. We chose that over cutting a large sale to a seventh, since an operator can cure it with `--max-writes`, and could not cure the other.
A sale of orders that is over its capacity still loses two fifths of its rate beside a small one. We have not separated the window's part in that from the rota's, whose short rounds cost a fifth on four cores.

## Wrong guesses

- **That the rota's charges would measure size.** They go by the clock, and one flood was charged 0.4 to 3.5 seconds a second on starved cores. Counts do not vary so.
- **That the frames were enough.** In the third morning the bots ran free for 5 s from the freeze on, and holds waited 0.5 s. We infer that only the frozen node had convicted them. It held them back so well that elsewhere their few writes fitted their pace, and their pauses passed for calm. The others then excused them, as after any failover. A model of that showed both faults, and that a node forgave such a flood after 35 s. It did not happen in the four mornings after the first was mended.
- **That only what a client has kept up without a backlog should count for it.** A sale that opens beside a flood never has such a time, and got no protection.
- **That A21 was the brake's fault.** Its test shows timeouts with no other writer too. The writes that we traced had left the gateway with 0 to 69 ms of their time. Sending none in the last eighth put the first timeout off from about 13 s to 40, but did not end them, so that was not kept. [Slowing a flood does multiply them](s80-bulk-loads-at-a-gateway.md).

## What stays

All of [the guesses](floods-between-sellers.md#the-guesses-that-stay). Each is in the client's favour, and protects a small sale beside much larger ones, which can still be starved (L24).
