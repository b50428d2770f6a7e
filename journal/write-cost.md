# Where a tenth of the peak of writes went

**Problem.** Some 150 commits after af427d5 had been measured mostly on an overloaded machine. Run in turn with af427d5 on a quiet one, 939e1c7 had
a peak of 172,000 winning writes a second against 193,000, and also made handovers under a healthy load. [docs/performance.md](runs/performance.md#since-then) has the table.

## The peak

We ran `go run . -systems tutti -duration 4s peak-writes` in `bench/` at several commits, in turn, three times each. Each column is one 32-core machine.
The figures are thousands of winning writes a second: the median, and the range.

| Commit | What it adds | First machine | Second machine | Server CPU for a write on the second, µs |
|---|---|---|---|---|
| af427d5 | | 167 (161–181) | 183 (174–185) | 62.1 |
| e548438 | keyed hashes of names and entries | | 174 (160–181) | 64.4 |
| 3cd3659 | expiry by a replicated horizon | | 170 (169–179) | 66.0 |
| 092f6d2 | hang-ups call off writes; stuck leaders | | 169 (164–174) | 65.8 |
| 83eb0a9 | 53 more commits | 151 (148–162) | 167 (165–171) | 66.3 |
| df0253c | packets that grow with the load | 154 (149–168) | | |
| 59c8648 | short terms, watches, scripts | 158 (150–161) | | |
| about 27e5b1a | slow nodes are set aside | 153 (129–166), nine runs | 160 (157–162) | 67.6 |

On the second machine the last row had 0e67762 reverted, which concerns only gateways, and the commits always ran in the table's order.

The whole loss is beyond the noise, but no single step is. Most of it was there by 83eb0a9, and the largest step is the keyed hash. Profiles taken on a shared machine
agree: SipHash takes 2.5% of the nodes' CPU, and no other new function is among the forty costliest. So the loss seems to be the sum of several small costs, most of them
paid for safety. We have not won any of it back. A keyed hash that uses the processor's AES instructions might regain a part (only reasoned about).

**A wrong guess.** We first blamed df0253c, which makes a write wait for others to share its packet. The peak is no lower after it than before.
It may still be why a hold's median at full load is 0.4 ms longer; we did not test that.

## The handovers

Three runs at full load counted 0, 130 and 309 handovers, and we feared that healthy nodes were being set aside. But the flood that followed the peak had none, and a node that is
set aside gives up about 800 leaderships. A new cluster shows the same with no load at all. On a shared machine, it went on making about 175 handovers a second for at least 7 s
after every ensemble was serving, where af427d5 made none. It is evening out its leaders, which 1fb33fd made ten times slower on purpose.

The benchmark now waits until no leadership has moved for a second. After that, three runs at full load and twelve at the peak of writes had no handover and no election.
These nodes shared one machine; see [the rehearsal](runs/rehearsal.md) for overload on separate ones.
