# Requests that name themselves

**Problem.** After a timeout, a hold can be read back, but a counter cannot: retrying `DECR` lost 1,528 tickets in a trial (earlier measurements).
`ONCE` and `CAS.DO` save their reply under a key of the caller's, in the same write.

## Where the reply lives

| Option | |
|---|---|
| A table beside the keys | Repairs, drafts, snapshots, withdrawals, digests and backups would each need to know it. |
| A plain key with a magic prefix in its value | Any `SET` could forge one, and every read would have to look at the value. |
| **An entry with a kind** | Two bits that were spare in a record, and two above the version in an encoding. Plain entries are encoded and digested as before, so old disks and backups need no conversion. |

`kv.Txn` is the only reader and writer of kinds. `Set` and `Delete` refuse there, and `Call.Exec` rolls the command back, so none of the sixty commands changed.
A blind `SET` must now look at what it replaces, but only in a table that has such entries. A script's blind write still conflicts with nothing, unless its key has become a record meanwhile.

A reply is saved in RESP3, and turned into RESP2 on the way out, since a resend may come through another connection. `EVAL` and `EVALSHA` of one script are the same request, since libraries and gateways swap them.
An error that depends on the keys is saved like any reply. Otherwise one copy could fail, and another apply.

## The budget

A loser's reply is a write, so a flood of losers could fill the cluster, and then nobody could confirm. Saved replies therefore get an eighth of the room for keys, on top of it. A quarter of that is only for confirms and releases.

The first design had one count and two thresholds, and judged a request by its words. An independent test emptied the reserve in three ways: with releases of absent keys, with ordinary commits, and through a small node's copies of larger nodes' replies.
Now ordinary replies, the reserve and marks are counted apart, and a reply says which it is in. A request may use the reserve only if it did delete a key or take a timer away. Heartbeats say how full a node's budget is, and a leader goes by its fullest member.

We first guessed that storing a client's id in each reply would cost more than it protects. Two estimates failed, and [now it is stored](s26-others-replies.md). [The end of a hold](l20-no-room-for-a-confirms-reply.md) is held to no share.
Otherwise one rule applies. A client may hold four times what is free. Alone it gets four fifths, and a newcomer always finds room.
The same rule holds again among a client's connections, and among a gateway's callers, for which the gateway sends a number with each write.
