# Floods between sellers

    go test ./lab/e2e -run '^$' -bench RivalSeller -benchtime 1x

One user holds whole orders through a gateway, and another floods through the same one, from the same address. The aim is twice the calm p99. Since then, a flood without a limit [yields only to much larger writers](floods-and-large-sales.md).

## The problem

We expected [quotas](quotas.md) to settle this. **A flood that was refused hurt more than one that was served.** A refusal is quick, so the flood came back at once, and kept the gateway and the nodes as busy as ever.

These ran on 16 cores of a quiet machine: five nodes on eight of them, and 1,600 orders a second. The calm p99 was 16 to 34 ms. Each column has three runs, in turn with the other.

| The rival | Before: p99, ms | Its answers a second | Without the floor, and with the rule for limits: p99 | Its answers |
|---|--:|--:|--:|--:|
| Small writes | 69, 65, 73 | 105,000 | 28, 43, 30 | 7,000 |
| Values of 1 kB | 56, 50, 47 | 60,000 | 24, 18, 20 | 6,000 |
| `MSET` across slots | 84, 90, 70 | 6,800 | 96, 100, 104 | 6,100 |
| Reads | 44, 48, 47 | 476,000 | 56, 44, 56 | 373,000 |
| Small writes, `--max-writes 2000` | 84, 84, 101 | 87,000 | 27, 28, 26 | 8,100 |
| `MSET`, `--max-writes 200` | 84, 83, 73 | 6,100 | 46, 27, 25 | 2,000 |
| 1 kB, `--max-memory 1MB` | 104, 120, 86 | 61,000 | 30, 24, 29 | 3,600 |

The three later runs left a flood 60%, 45% and 30% of the processors. That it made no difference should have warned us.

## What was changed

The figures here are single runs on four cores of a busy machine, with the data in memory. The calm p50 was 2 to 3 ms, and the p99 4 to 10.

| Change | What it gained by itself |
|---|---|
| **A client that is far over its user's limit is a flood,** whatever it reads, and whenever an election was. It earns twice what is taken from it | This is no guess. With the next row, the p50 beside `--max-writes` went from 17.8 to 3.2 ms; we did not run it alone |
| **The floor is gone.** A flood had kept up to half of its rate | Half of the rate is far more than half of the time, since small batches cost more. Beside 1 kB values, the p50 went from 18.5 to 2.5 ms |
| **The headroom works.** It was bounded by twice the flood's rate in the last 20 ms, which at the least rate is usually zero. So it never rose, and the floor had hidden that | The model's flood got 1,232 writes a second on idle processors, and now over 90,000. The rival of small writes got 27,900 in place of 7,200, and the p99 beside 1 kB values rose to 56 ms |
| So it now leaves **half of the processors** free, in place of 40%, and **a wait for a core counts twice.** Nodes that share cores have fewer than they believe | 9 and 12 ms beside 1 kB values, and the rival of small writes gets 9,000. Leaving 60% free gave 14 ms, and counting waits three times gave 10 |
| **A gateway counts a request across slots** as the writes that it takes. It had not counted them at all | Counted as one write each, 1,000 baskets under way were no flood on the quiet machine, as the table shows. Counted as seven, they are |

With all of these, one more run on the quiet machine gave 1.1 to 1.9 times the calm p99 beside the six floods of writes, and 3.5 times beside reads. [The manual](../docs/performance.md#floods) has that table.
By then a client that is found started from its own rate, and not from the least. Without that, a sale that is taken for a flood would stall for a second even on idle processors.

**The cost** is to bulk loads. Beside a sale that leaves no processor idle, one used to keep up to half of its rate, and now gets twice its earlier pace or 256 writes a second for each processor. The same goes for a sale that is taken for a flood (L24).

## The guesses that stay

The frames' callers tell a node which address behind a gateway sent a request. But every doubt of the brake is about whether a *known* client is a flood or a sale, and a name does not say. Only an operator's limit does. So for a user without one, these stay:

| Guess | Why |
|---|---|
| A client with over four reads to each write is no flood (L26) | [The morning's fans](the-shared-morning.md#telling-a-flood-from-a-sale) were taken for one without it |
| A backlog just after an election is excused | A sale's backlog follows its leadership to a node that has never seen its pace |
| An address gets as much as its user's others | Otherwise one of a sale's servers is starved. Judging a whole user instead would slow a seller's sale along with its own bulk load |

Floods of reads are still left to the rota, and cost the others 1.3 to 3.5 times their p99 on the quiet machine, and 3 to 5 times on four cores. S4, S9 and S8 are untouched: the first two are about programs that share a user.

## A flood that is slowed below its deadlines

Without the floor, a slowed flood can have more under way than it may start in time. Writes that were then too late were still charged, so its credit went on turning them down. They now get it back.
We first judged that by A21's test, where it gained nothing: of about 600,000 writes, 856 and 96 got `TIMEOUT` with it, and none without. That flood is hardly slowed, so we infer that its timeouts come from a gateway with one processor and 6,000 connections.

A small morning on four cores did show it. Its bots keep 4,096 writes under way through rueidis, and five nodes allow them 1,280 a second.

| Single runs of 24 s | Holds won a second | Refused | Unknown |
|---|--:|--:|--:|
| Late writes are charged | 440, 508 | 548, 503 | 11,912, 10,700 |
| **They are not** | 740, 789, 798 | 7, 6, 78 | 5,570, 5,318, 5,975 |
| Also a gateway paces pipelines from 512 writes under way, and not 2,048 | 802 | 65 | 5,745 |
| Or a connection is held for 100 ms at most, and not 700 | 794 | 23 | 4,520 |

The last two were not kept. The bots wait 4 to 5 s in their own queue, and give up at 5 s, which explains at least some of the unknown outcomes.
