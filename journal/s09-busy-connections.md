# S9: thousands of busy connections cost a node its leases

## How it showed

4,000 connections that only sent `PING`, or queued it in a `MULTI`, caused elections and failed another client's writes (earlier measurements).

## The cause

Each connection has a goroutine, and each with input stayed in Go's run queue, which is first come, first served. A heartbeat waited behind all of them, for longer than a lease.
Charging for parsing or queueing would not have helped, since every request can be an ordinary one.

## The fix

[A later rota](sharing-the-processors.md) has replaced this one.

Every 5 ms one connection times a pass through the run queue. If that takes over 10 ms, the process counts as crowded for a second, and connections take turns before each batch, and after each 32 KiB of replies (`fair.Rota`).
Only as many as there are processors are let into the run queue at a time. The others sleep. Clients take turns, and within a client each connection gets an equal share of bytes, so a short request does not wait for a whole round.
The wait counts towards a request's timeout, like [any other](w06-late-large-requests.md).

**That cured the flood of `PING`, but the one in `MULTI` still failed in five runs of nine.** A profile showed a second cause. Each queued command took the ledger's lock, and in a shortage compared thousands of holdings under it.
Goroutines that slept on that lock left their processors idle, so the rota let in more, and everybody who needed the ledger waited for about a second. A transaction now borrows 32 KiB at a time,
and a shortage compares at most 256 of one client's holdings, besides those of over a 256th of the pool.
The first version lacked that exception, and an independent review showed that a holder of 16 KiB could then pay beside hoards of 16 MiB. `fair.TestAHoardPaysAmongThousandsOfSmallHolders` guards it.

With 8,000 connections against a node on two processors, on a busy machine, the polite client had 19 timeouts and there were 13 elections before. After both fixes there was no failure and no election in six runs.

## Tests

`resp.TestACrowdOfBusyConnectionsStaysOutOfTheRunQueue` and `resp.TestALongTransactionSeldomGoesToTheLedger` fail without the fix. `fair.TestARotaStarvesNobody` checks the order of turns.

## What failed, or was not tried

- An earlier trial used the queue for costly work, and slept in it. That starved polite clients (earlier measurements). That queue puts a connection that has used much behind each of thousands that have used little, and a gateway's is such a connection.
- A plain limit on how many batches run at once would do nothing. A batch runs to its end, so the limit is never reached, and the crowd stays in the run queue. A turn is therefore held for one pass through that queue.

## What it cost

One more reading of the clock for each batch. While a process is crowded, each batch also takes a lock and two switches of goroutine.
Of a client with over 256 connections that have borrowed, and none a 256th of the pool, the one that pays is the largest of 256 picked at random.

**Programs that share an address and a password** are one client, and nothing but the sizes of their requests tells them apart. So a long pipeline waits as long as the flood of another such program does (`fair.TestKnownS9ALongPipelineAtAFloodsAddressWaitsAsTheFloodDoes`, which is expected to fail).

We tried letting the larger batch go first. That passes the test, but a short request then waits behind the whole flood (`fair.TestARotaStarvesNobody` fails), so we took it out again. Letting a new connection go first would reward a flood that reconnects.
No order can cure this: the pipeline's connection sends just what one of the flood's might. It waits for a number of rounds that its size bounds. The remedy is to give the programs different addresses or roles.
