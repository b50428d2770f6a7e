# A pipeline that is written whole

## The problem

redis-py and many others write all of a pipeline before they read any reply. A gateway stopped reading once 4 MiB of a connection's replies were waiting. So with enough bytes in both directions each side waited for the other. An independent test sent 250 pairs of `SET` and `GET` of 128 kB. After 15 s the gateway hung up, with 64 keys of 250 written. The manual gave the limit as "some thousands of commands".

Redis has no such limit, because it keeps any amount of replies.

## The options

Only the last was built.

| Option | Why, or why not |
|---|---|
| State the limit in bytes | It would still show as a hang. |
| Keep more replies, as Redis does | Twenty bytes of request can ask for a megabyte, so a client that never reads would take the most that it may. The waits before `SCAN` and after a large reply would still deadlock. |
| Refuse commands once replies are stuck | A client that reads as it writes would get errors whenever it paused. |
| Keep the requests | It costs only what the client has really sent, and works in every wait. Chosen. |

## The design

While a write to the client has made no progress for 10 ms, the connection reads its input ahead, into memory that it borrows like any other, and that it can do without. Nothing of that runs until its turn. The same pipeline is now answered whole in 0.5 s.

The connection's own goroutine does the reading, so deadlines, evictions and shutdowns work as before. For that it must never be blocked in a write itself, so a gateway now hands even its own replies, such as `PONG` and `QUEUED`, to the goroutines that send the others. That adds a handover between goroutines to each of those, whose cost we have not measured on a quiet machine.

At 64 MiB, or when no memory is spare, the reading stops, and a slow client just catches up. If it then takes nothing for a second, it is deadlocked. The gateway drops what it has read ahead, and only counts requests from then on. Each gets `NOTAPPLIED`, so the client can finish writing, and learns exactly which commands ran. Hanging up at once would make libraries send the whole pipeline again. The connection then closes, since the dropped part may have begun or ended a transaction.

Nodes do none of this. Their callers always read.
