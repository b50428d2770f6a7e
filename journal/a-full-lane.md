# A hot leader with a full lane was taken for a stuck one

**Problem.** On 40 machines, in two of eight overloaded sales, the hot pool's leader was set aside as stuck, and so was each successor: six in 13 s, with 3,083 timeouts. Its link was far from full, and its syncs took 2 ms. But it used one core, its writes fell from 10,000 to 650 a second, and the round trips in line with the data rose to 700 ms.

**Wrong guesses.** I first looked for work that grows with the uncommitted writes, and then for a convoy at the ensemble's lock. Three nodes at 15,000 orders a second showed neither, nor the fault.

**Cause.** It takes many links and a lane that is really full. Ten nodes and 40 Go clients showed it, once a patch slowed the hot ensemble's steps. Half of its time then went to the questions of overdue parts.

When the home is 350 ms behind, every part of its requests asks for its fate. The goroutine that reads a link runs each question as a write, under the locks of all lanes. And it waited for the hot lane anew at each change between a question and an acknowledgement, behind a batch of clients' steps and every other link. So acknowledgements fell further and further behind, and more parts became overdue.

**Fix.**

1. A home that has tickets gives such questions an eighth of the node's time, after a burst of 20 ms. The others are dropped, and their parts ask again. A home without tickets answers them all.
2. A link that has waited for all the lanes keeps them for as long as it has waited, up to 5 ms, and takes both kinds of message meanwhile.
3. The steps that keep or drop a ticket are no longer tried as reads first, which never worked. They were half of all steps in the overload.

| Each step made 200 µs longer, 2,500 orders offered | Longest round trip, ms | Nodes set aside |
|---|--:|--:|
| Before, one run | 642 | 5 |
| With 1, one run | 36 | 2 |
| With 1 and 2, two runs | 23 | 0 |

| Each step made 16 times as long, 3,000 offered | Longest round trip, ms | Nodes set aside | Payments that failed |
|---|--:|--:|--:|
| Before, two runs | 21; 536 | 0; 1 | 284; 259 |
| With all three, three runs | 11 to 17 | 0 | 0 |

The round trips are the means of each second.

**Tests.** `core.TestAHomeThatIsInUseAnswersOnlySomeOfAFloodOfQuestions` and `node.TestALinkWaitsForABusyLaneOnceForManyMessagesOfBothKinds`.

**Cost.** If a gateway dies with very many orders under way at a busy home, their parts are freed more slowly. At an estimated 30 µs each, that is about 4,000 a second after the first 700.

**What is left.** In those runs the wins still swing between 10 and 450 a second, since the pace of holds overshoots at a full lane. In the first series, whose cheap steps cost as much as a decision, about 400 payments failed with or without the fix. The lane itself is the hot pool's limit, at about 16,000 writes a second on those machines. Its profile is flat: steps take 46% of the time under its lock, and writes 41%, of which packing is a quarter.
