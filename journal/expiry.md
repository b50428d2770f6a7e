# When to sweep

Nobody may see a hold gone until its delete is committed, or a new leader with a slower clock could show it again. So a read that meets an expired key deletes it and
waits. A sweep, 1.6 s after expiry and in bulk, took the keys that nobody asked for.

**Two problems.** Under the full load, the read p99 rose at the tenth second in every run, which is when the first abandoned holds expire. At that rate nearly every
seat is read within 1.6 s, so the sweep always came too late, and each such read held up the replies behind it. And when 900,000 holds expired together, the hold p99 rose
2.7 times against a target of 2: all ensembles had begun at the same moment and had the same delay, so we expected them to sweep in step.

| Option | |
|---|---|
| Let a read show an expired key until the sweep | Not built: `GET` after the time is up must say nil, as in Redis. |
| Always sweep at once | Not built: a write for each hold, where nobody is reading and 30 keys could have shared one. |
| Sweep at once where a request has lately had to delete, and elsewhere after 0.5 to 1.5 s, by the ensemble's id | Chosen (3798066). It makes no more writes than the reads would have. |

The same commit lets a read pass uncommitted writes unless its connection has a request waiting *for that slot*. Before, any waiting request stopped all passing on the
connection, so one wait led to the next.

| Read p99, ms (`go run . -v -duration 14s full`, different VMs) | Seconds 11 to 14 |
|---|---|
| before | 35, 10, 15, 8.1; and 9.2, 7.0, 18, 18 |
| after | 5.5, 4.7, 3.7, 3.6; and 5.8, 4.5, 3.4, 8.3 |

During mass expiry (`go run . expiry`) the hold p99 went from 2.00 to 2.94 ms, in one run. [docs/performance.md](runs/performance.md) has the final figures.

**What we got wrong.** Keys that another clock stamped live 600 ms longer. After a change of leader, prompt sweeps looked at all of those again at every tick. An independent
review found that ([bugs.md](bugs.md)).

Since then, keys end by a [horizon](whole-holds.md), not by being deleted. When to sweep is as described here.
