# Frames with ids

## The problem

Gateways and Go clients spoke Redis's protocol to nodes, in which replies come in order. So one request that waited held up all
behind it, whoever had sent them, and nothing could be allowed to wait at a node. Much had grown round that:

- A request that met a mark asked again and again.
- A script or a large value needed a connection to itself. A gateway had up to 256 of those to each node, and shared them among its
  callers by costs that the nodes reported back.
- A command travelled inside up to three others, `TUTTI.BY`, `TUTTI.AGAIN` and `TUTTI.RELAY`, and its fate was read from the text of an error.
- With disks that stalled for 100 ms, the read p99 was 78 ms while holds were expiring and 1.7 ms otherwise (an earlier measurement).

## The choices

Only the chosen ones were built.

| Question | Options | Why |
|---|---|---|
| What is a frame? | One command, or a run of them | **One command,** with a flag that chains it to the next. Each then has its own status and its own limit on the reply, and a pipeline's independent reads need no other form. |
| What is its body? | Redis's encoding, or a binary one | **Redis's.** A gateway passes replies on untouched, and the node has one parser. |
| When may a request wait for a mark? | Always; or only its second copy | **The second.** The extra round trip is far shorter than the commit that it waits for. The sender then knows which calls are waiting, and looks for a hang-up once more. |
| Who runs a costly request? | The connection's goroutine, handing its socket to another before it blocks; a lasting goroutine for each caller; a worker for each chain | **A worker for each chain.** It is the same `conn` as a stock client has at a gateway, so waiting and paying are written once. Only the payer's account lasts between chains. |
| Does the node move a request to a worker by itself? | Yes; or it answers `MustWait` | **It answers.** Otherwise the sender would take a script's silence for a failed leader, and hold back its other writes. |
| How many kinds of connection? | One; or one for each way of judging silence | **Five, and ten for a gateway's busy addresses.** See what is left, below. |

## What order had been doing unseen

Replies in order had made a connection's silence mean something. Each of these had to be said again.

- A leader that is cut off from its followers still refuses writes at once, while its lease lasts. Those answers would have hidden
  that it no longer commits, and each further write would have ended as unknown. So a reply says whether its write committed, and on a
  connection for writes only that, or the answer to the oldest call, counts as progress.
- A call can now be left behind while others are answered. Once it has been overtaken by 40 ms, its client looks for a new leader.
- A silent connection may only have calls that wait. Its client asks for the clock before it takes that for trouble.
- A write that waited at its leader until its caller's deadline would end as unknown, where asking again had ended as not applied.
  So it waits only while its deadline is at least two windows away.
- `GOODBYE` says that nothing unanswered has run. It must now wait for every worker, and a chain starts only once it has arrived whole.

## Results

Three runs of each, in turn, on a quiet machine. Five nodes had 16 cores. These compare release 0.4.0 with the commit that brought
frames, so they include guarded keys and tickets in memory, and do not show the gain of frames alone.

| Median (range) | 0.4.0 | With frames |
|---|--:|--:|
| Peak of writes, thousands a second | 292 (286–299) | 338 (335–340) |
| CPU for each, µs | 37.7 (36.9–38.6) | 37.3 (36.3–37.5) |
| Their hold p99, ms | 20.0 (19.5–20.2) | 24.6 (21.5–25.6) |
| Full on-sale: hold p99, ms | 9.7 (8.8–12.9) | 9.9 (8.8–13.6) |
| Full on-sale: read p99, ms | 5.7 (5.3–6.1) | 5.4 (5.1–6.9) |
| Peak of the mix, millions of reads a second | 2.91 (2.90–2.94) | 2.86 (2.80–2.96) |
| CPU for each of its requests, µs | 3.76 (3.75–3.79) | 3.96 (3.86–4.09) |
| A quiet hold's p50, ms | 1.52 (1.52–1.53) | 1.42 (1.42–1.52) |
| Peak of baskets a second | 9,258 (8,713–9,686) | 9,700 (9,466–9,703) |
| Their p99, ms | 93 (83–102) | 119 (115–120) |

One of the three quiet runs of baskets had a p99 of 42 ms, against 7 to 15 in the other five. [Whole orders](whole-orders.md) has the shop's sale.

The wrong guess was that the read p99 of the full on-sale would fall. It did not move, so at that load a read does not mostly wait
behind an expired hold. Stalled disks were not measured. The product grew by about 480 lines, since the node still serves plain commands too.

## What an independent test found

It read the first version, and showed four bugs, each of which now has a test.

- `MULTI` in the same packet as `TUTTI.FRAMES` gave all workers one transaction, and crashed the node.
- An idle connection kept up to 20,000 payers, or 12 MB, that were charged to nobody.
- A worker whose connection broke never repaid the memory for its arguments.
- Costly work was shared among a gateway's connections, where the gateway's places had gone by address first. Beside 60 greedy
  connections of another address, a script's median rose from 37 ms to 1.2 s. Each address at work now joins the emptiest of five groups.
  A share for every address would let one client pose as thousands.

It also found that a reply of 16 MB now holds up the other costly replies of its connection, which is open (S90).

## A survey that stopped a node (R73)

An independent audit ran `scale` on a machine with a load average over 100. With frames it broke promises about time in 3 runs of 3,
and at b92c884d, just before them, in none of 3. The first guess was that frames suffer when processors are scarce. They do not: on four
cores of their own the two commits used about the same CPU, but for one function, in which the newer spent 25 times as long.

The audit's load has a `DBSIZE`, which asks about each of 4,096 ensembles. Each question checked its ensemble's number against the routes, and
a node works all of those out again, under the locks of all its lanes, whenever a leader has changed. While one goroutine had answered the
questions in a row, few changes fell between them. With a worker for each, hundreds found the routes outdated at once, and each worked them out.

A question now reads the number of ensembles from the metadata, and those who want the routes at once share one reckoning.

```sh
lab/audit/run -scenario scale -seed 726783 -episodes rolling,grow+kill
```

| Longest outage, ms | Rolling restart | Growth and a kill | Broken |
|---|--:|--:|---|
| Before frames | 567 | 516 | none |
| With frames | 807 | 3,944 | B7, P31, P62, P68 |
| Mended, two runs | 388; 496 | 441; 393 | none |

## What is left

- A node shares its time among connections, and not yet among the callers on one. So a gateway still sorts addresses into groups,
  with connections of their own. A window of bytes for each caller, and a brake that holds one caller, would delete those.
- A coordinator still asks again for keys that are marked.
- Behind the greeting a node still serves plain commands, which only tests use.
- The simulator runs chains and waiting at the leader, but has its own model of a sender.
- The Go client's own scripts and large values still run on its shared connections.
