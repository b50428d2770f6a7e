# What one client can take

An independent audit found that `RESET` renewed the time to authenticate, that one connection could try 1.6 million passwords a second
unlogged (its measurement), and that 64 idle transactions kept the whole budget for buffers. Figures here are from four cores of a machine
with a load average of 50 to 120. Options without figures were only reasoned about.

## Guessing

| Option | Verdict |
|---|---|
| Delay the reply to a wrong password | useless: the guesser takes any delay for a "no", and opens another connection |
| Refuse an address after some failures | a stranger behind the same proxy locks everybody out |
| One queue for the whole node | a stranger anywhere slows every login |
| A queue for each address, with the wait before the check | chosen |

The first version (8f55a95) hashed addresses into 256 queues, to bound memory and the total rate. A guesser with 1,000 connections would then
have held up one honest address in 256 for 20 s. Now an address has one attempt at a time in its shared queue.

Sixteen guessing connections got 40 guesses a second from a real node. Meanwhile a login took 0.9 ms from another address, and 340 ms from
the guessers' own (medians of ten). That last grows with the guesser's connections, and we see no way round it: until the password is checked,
the two look the same, and checking is what has to be limited.

Refusing new connections when strangers fill their share would let strangers keep everyone out. So the busiest address loses its oldest
stranger instead. After 8,000 idle connections from one address the node had 1,048 descriptors and 53 MB, and a login from that address took 0.3 ms.

## Idle borrowers

A time limit alone would let idle connections block large requests for 15 s at a time. A short one would break slow honest clients for no
gain when memory is plentiful. So the limit is 15 s, and about 1 s without any progress while over half of the budget is lent. A transaction
that loses its memory must never run without its watches, so it stays marked as failed.

Going through the commands showed three more holes. A failed transaction went on queueing. A client could keep a reply for days by reading
32 KiB every 15 s, since each write had its own deadline. And large replies were made first and counted afterwards; they now borrow before
the write that goes with them is applied.

`go test ./test/clients -run Abuse -v`, with 10,000 idle connections and 850 hostile ones: peak memory grew by 504 MB, for a budget of 128 MiB.

## Locks

    go test ./internal/node -run '^$' -bench LockHold -benchtime 5x

The longest hold of a lock on the leader of five, in ms, as medians:

| Request | Before (69c0182) | After |
|---|---|---|
| `MSET` or `DEL` of 16,000 keys | 29 | refused |
| `EXEC` of 60,000 keys | 24 | refused |
| `MGET` of 16,000 keys | 10 | refused |
| `MSET` or `DEL` of 4,096 keys | 5 to 9 | 5 |
| `MGET` of 4,096 keys | 2 | 2 |
| `EXISTS` of 4,096 keys of 1 KiB | 5 | 5 |
| a pipeline of 64 `MSET`s of 150 keys | 5.4 | 1.4 |
| `MSET` of 8 values of 1 MiB | 38 | 20 |
| `MSET` of 4,096 keys of 1 KiB, 8 MiB in all | 54 | 35 |
| `SCAN` with the worst pattern | 0.1, and 1,900 to reply | 0.03, and 63 to reply |

An atomic step cannot let go of its lock half-way, so the only cure is a smaller step: 4,096 keys. **We expected** the number of keys to matter
most, but bytes do. The largest write is copied for the table, the disk and each follower, and half of that time went on growing the message's
buffer step by step. It still takes a tenth of a lease. Encoding it once for all followers, or a limit below 8 MiB, would shorten it; neither was tried.

`MGET` of one 1 MiB value 1,500 times held no lock for long, since values are sent by reference. But such a reply keeps replaced values alive, so
a reply is now at most 32 MiB.
