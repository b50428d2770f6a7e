# A stock client's own timeout, through a gateway

This design has been replaced by [the fence](admission.md), which waits for a write without asking whether its caller has left. Only the question to `sock_diag` remains.

## The problem

A client times out, hangs up, and reads the key on another connection. A node knows of its own clients' hang-ups, and orders such a read behind the write. A gateway's write carries a deadline instead, so the node
let the read pass, and the write committed afterwards ([W13](w13-late-holds.md)). With both followers of three stopped for 80 ms, and redis-py's timeout at 20 ms, the write landed after the read in 20 tries of 20.

## The rule

A command waits for every write to its slot that is under way for a caller who has hung up. The same trial then gave 0 of 20. Three details matter:

- The kernel must be asked, at the time of the command. The connection's own goroutine may not have read the end yet.
- A write is listed before its caller is last asked. The gateway used to trust an answer for a millisecond, in which a client can hang up and read.
- A line that is waiting takes no new commands. Otherwise it would have to look again for them, and a storm of timeouts could hold it for ever.

## Finding the hang-ups

Three nodes, a gateway and `redis-benchmark` shared five cores of a busy machine. These are the gateway's microseconds of processor for each `INCR`, in three alternating runs of 30,000.

| | 50 callers, 100,000 keys | 50 callers, one key | 500 callers, one key | The last, in thousands a second |
|---|---|---|---|---|
| Without the rule | 38, 38, 42 | 36, 33, 37 | 26, 27, 25 | 55, 50, 55 |
| Ask each writer's socket (1471957) | 36, 42, 41 | 46, 46, 48 | 46, 48, 45 | 36, 35, 37 |
| Ask one epoll set of all sockets first | 34, 38, 47 | 38, 34, 38 | 33, 27, 26 | 46, 51, 52 |

```sh
redis-benchmark -p 6379 -n 30000 -c 500 incr k
```

The first design costs a call for each writer and command, which is worst on just the keys that a sale is about. The second is kept, with the first behind it for when somebody has hung up, and on other systems than Linux.
Its catch is that a socket which the gateway itself closes leaves the set, so that marks its slots first. Waiting behind *all* writes would need no question, and was not built: every read of a busy slot would take a commit.

## A hang-up that is stuck

An independent check had redis-py time out on a pipeline of a megabyte, through a gateway on its own machine. The gateway had stopped reading, so the FIN waited in the client's kernel behind data that could not be sent. A read said that the seat was free, and the write landed afterwards.

| Option | |
|---|---|
| Take a caller with unread input for gone | Reads would wait for its writes. But the writes that it has yet to have sent need the opposite answer, or no long pipeline could run. |
| Read on without bound | Memory, and the read can still come before the gateway has caught up. |
| Send a byte, to provoke a reset | The protocol has no byte that means nothing. |
| **Ask the kernel for the state of the caller's socket** (`sock_diag`) | Exact, and needs no privilege. It sees only Linux, and only the gateway's own network namespace. |

The question is put only for a caller with 4 KiB unread, and then until its socket has nothing unsent. To find such callers the epoll set now reports arrivals too, each once. One is looked at only if its caller has a write under way,
which a caller who waits for each reply never has. So that caller's commands take as many system calls as before. The doubt is now kept for each caller, which replaced the marks on slots.

The gateway's microseconds for each `INCR`, in three alternating runs of 60,000 on four cores of a busy machine:

| | 50 callers, 100,000 keys | 50 callers, one key | 500 callers, one key | 50 callers, one key, `-P 16` | 8 callers, 100,000 keys, `-P 1000` |
|---|---|---|---|---|---|
| Before | 44, 34, 32 | 26, 21, 32 | 31, 31, 30 | 6.0, 5.5, 5.7 | 6.5, 5.0, 5.8 |
| After | 41, 34, 34 | 21, 30, 33 | 32, 33, 32 | 6.0, 5.7, 5.5 | 6.0, 5.2, 6.0 |

Only the third differs by more than the noise, by about 6%. The likely cause is that the kernel now lists each arrival for the set.

## Tried and rejected: refusing whatever may be a copy

These are earlier measurements. A library that times out often sends the write again ([W7](w07-pipelines-sent-again.md)). In a trial, a gateway answered `TIMEOUT` for 6 s to any write that might be such a copy,
and nodes refused stock clients altogether. Double counts fell from 70 to 0 through three kills of the gateway, and from 48 to 0 with go-redis at a timeout of 80 ms.
But one caller's timeout then stops a shared counter for everybody. A copy can still come later, or by another gateway. And every cluster client breaks. Only a request that names itself can be told from its copy.

## What a read tells

The documents said that after `TIMEOUT` the next read tells whether the write applied. For a shared counter it cannot: 1,528 of 15,714 such `DECR`s had applied, and no read could say which (earlier measurements).
The promise is that the outcome is settled, and the documents now say only that.
