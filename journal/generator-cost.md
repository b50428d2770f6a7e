# A load generator that is cheaper than the server

`tutti bench` and the Go client took 4 to 6 µs of CPU for a request (earlier measurements, on 16 cores). A server near the hardware's limit takes less than that,
so the peaks of reads and of the mix would have measured the generator. The aim was 1.5 µs, with the same traffic and checks.

All figures here are from a 32-core VM that was running much else, with five nodes on three cores and the load on two. They are CPU time of the generator's process during
the sale, for each answer, from runs of 3 s taken in turn. **The same binary varied by up to 50%**, so small gains show only in profiles.

    tutti bench --reads 400000 --writes 1000 --concurrency 8192      # reads
    tutti bench --reads 1500000 --writes 60000 --concurrency 8192    # mix
    tutti bench --reads 0 --writes 60000 --concurrency 4096          # writes
    tutti bench --reads 250000 --writes 10000                        # open

| µs for a request | Before | After |
|---|---|---|
| reads | 1.99, 2.14, 2.31 | 1.20, 1.29, 1.49 |
| mix | 2.12, 2.98, 3.09 | 1.30, 1.85, 1.88 |
| writes | 4.14, 4.38, 4.89 | 2.74, 2.76, 3.87 |
| open | 2.82, 3.42, 3.96 | 2.08, 2.33, 2.46 |

Reads meet the aim, and the others miss it. In the open loop 1.1 µs is the kernel's: each tick wakes ten writers and ten readers. In the closed loop of writes
the servers were the limit, so the generator slept and woke for small batches, and it also paid for the 1 to 3% of requests that the client refused, before and after.

## Each change

The profile was of waiting for memory. A request passes through three goroutines, and 8,192 of them under way are 11 MB. Its keys, its row in the checker and that row's tenures were each another miss, one after the other.

| Change | By itself |
|---|---|
| Readers only note an answer's time. Its worker checks 32 at once, and prefetches each step for all of them | mix 3.56 to 2.29, and 4.15 to 3.76; writes 7.0 to 5.2, and 9.8 to 8.0 (these count the set-up and audit too) |
| The client prefetches a few calls ahead, not thousands at once, and also each call's `Done` | nothing measurable: mix 2.29 to 2.58, and 3.76 to 3.58. The wait for `Done`, 6% of the profile, is gone |
| A call's fields in the order of their use; an absent key parsed by one comparison | nothing measurable: mix 1.87, 1.92 and 2.13 to 1.86, 1.97 and 2.04. Parsing fell from 7 to 5% of the profile |
| The ticker is read without telling the scheduler | open 2.35–2.60 to 2.21–2.27; the runtime's monitor thread fell from 9.5 to 0.4% |
| The keys on huge pages | reads 1.30–1.57 to 1.09–1.28; writes 2.84–3.74 to 2.86–3.02 |
| A value's padding is fetched ahead | that wait was 5% of the profile of writes; not timed by itself |

In an open loop the worker sends first and checks afterwards, so that checking adds nothing to a measured wait.

**What failed.** Prefetching for ownership (`PREFETCHW`) gave 1.96 to 2.06 against 1.90 to 2.22, and was dropped. Once a wait is removed, the next load or locked instruction often takes it over:
the limit is how many lines can move between cores at once. Two waits were of our own making. `prefetch.Range(&call.field, ...)` makes the compiler check `call` for nil by reading it, which waits for the
very line. And appending a whole `Item` copies it through the stack, which waits for all earlier stores.

**Not built.** Keys written into each operation's own buffer would need no table. But a stock client may still hold them after a timeout, and would then send a write for other seats.
The next real gain is probably one goroutine for a worker's sends, receives and checks, so that a request stays on one core.

## Lag is not an outage

An outage was counted from when a request fell due, so a generator without CPU reported one on a healthy cluster. Counting from sending is not enough, since answers also lie unread during a stall.
An open loop knows when it should have run, so it notes a gap of 10 ms or more. That is taken off an outage only if the answer was seen within half the gap's length after it: a later answer was late all along.
A first version joined stalls that were close together. Each join made the next easier, so on a busy machine it could have hidden any outage. A closed loop has no schedule, and cannot see its own stalls.

## Valkey

Valkey 9.1 replaces Redis 7.0 in `bench`, synced on the master alone, and on three of five. **Its I/O threads spin.** With five masters on two cores, two threads each gave 9,000 winning writes and 44,000 requests of the mix a second,
and one thread each gave 88,000 and 198,000 (one run of each). A fixed number of threads would have flattered Tutti on few cores, so the default is one for each core that a master has.

## The gateway

The aim was twice the requests for each core. **It was missed:** with `redis-benchmark -t get -P 128` against one core, a request took 1.80, 1.82 and 2.67 µs before, and 1.65, 1.75 and 2.60 after
the changes above and one fewer reading of the clock. The profiles say why.

| Callers | µs | Where it goes |
|---|---|---|
| 200, unpipelined | 23 | 64% in system calls, nearly all one send and one read for each request |
| 50, 16 deep | 2.0–2.8 | 33% sending replies, 12% sending to nodes, 7% reading; the lines and the Go client take about 25% |
| 50, 128 deep | 1.6–2.7 | waiting for memory, spread over a command, its line and its call |
| the on-sale through rueidis | 4.8 | 23% reading and 21% sending, in small packets; but the generator was the limit |

A pipeline's replies come from five nodes, and leave in several packets. As a bound, we held them back until all were known: 2.20, 2.49 and 2.55 µs became 1.97, 1.99 and 2.11.
That was not kept, since without a limit on the wait one frozen node would hold up replies that are ready. It is the largest gain that we found.
Through rueidis another 6% is the runtime's monitor thread. The probes for hang-ups make ordinary system calls, which probably wake it.
