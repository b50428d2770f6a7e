# W7: a refusal made stock clients send a whole pipeline again

## How it showed

With one ensemble down, a pipeline of a `GET` there and an `INCR` elsewhere counted four times, and the winner of a `SET NX` was told that she had lost
(earlier measurements, through a gateway). No connection had broken. It happened on nodes too.

## The cause

In Tutti one command of a pipeline can be refused while the others apply. We refused it with Redis's words, and some clients read more into those. This is what each does, by its source:

| Client | After `TRYAGAIN` | After `CLUSTERDOWN` |
|---|---|---|
| go-redis 9.24, plain or cluster | **the whole pipeline again,** if it was the first command's reply | the same |
| redis-py 4.3, cluster | that command again | **the whole pipeline again,** also if it is the reply to one command that is being repeated |
| ioredis 6.2, cluster | that command again, or a batch in which no write succeeded | the batch again if no write succeeded |
| rueidis 1.0 | reads again | reads again |
| node-redis, and the other plain clients | nothing | nothing |

All of them follow `MOVED` for the one command or transaction, and none repeats anything after `TIMEOUT`.

## The fix

A stock client gets `NOTAPPLIED` in place of both words, with the same text, from a gateway and from a node (`resp/refusals.go`). A connection that has sent one of the
`TUTTI` commands gets the old words. A script cannot give the new word as its own error.

`CLUSTERDOWN` had a second use: it made cluster clients fetch the map again, and so leave a leader that was cut off. `MOVED` is the only other reply that does so. So on a node, every second refusal of a
connection for want of a majority is a redirect to another peer of the ensemble. A new connection gets the refusal first, or `redis-cli -c` would go round for ever.

A node that is still loading said `CLUSTERDOWN` too, and redis-py would then repeat what *other* nodes had run. It now says `TRYAGAIN`, which is safe there, since nothing at all is run from that connection.
redis-py does not fetch the map on that word, so the node answers a command other than a greeting only once in three seconds, and otherwise hangs up.

## Tests

`clients.TestNoReplyMakesAStockClientRunAWriteAgain` sends pipelines and transactions through each listed client at its defaults, to a node and through a gateway. Without the fix it fails for both
go-redis clients and for redis-py's cluster client. `clients.TestClusterClientsLeaveALeaderThatIsCutOff` shows that they still follow a failover.
See also `resp.TestAStockClientIsNeverInvitedToSendAPipelineAgain` and `server.TestAClosedGateMakesNoClientSendAPipelineAgain`.

## What an independent review found

The server itself still closed connections in the middle of a pipeline, on a healthy cluster: when it recalled memory that a half-read request held, or that a request held for over 250 ms while it waited its turn.
go-redis then sent the pipeline again, and 7 `INCR`s counted twice. Such a request, or a long wait, is now refused and the connection goes on (`resp.TestAConnectionThatCanRepayIsNotClosed`).
So recalled memory can take up to 1.5 s to come back, instead of 250 ms.

`CAS.WAIT` took its errors by another path, and so was never redirected from a node that was cut off. All errors now pass through one function (`resp.TestAWaitIsRefusedAndRedirectedLikeAnyRead`).

## What we did not do

These were only reasoned about.

- **Keep `TRYAGAIN` for a command that comes alone.** A server cannot see where a pipeline ends: the rest may be in the next packet.
- **Choose the word by the library's name.** redis-py 4.3 gives none, and go-redis can be told not to.
- **Run nothing after a refusal.** Later commands have usually applied by then, and redis-py would still repeat the earlier ones.

## What it cost

It changes the protocol. Libraries used to repeat a single refused command a few times by themselves, and now the application sees `NOTAPPLIED`. An ordinary failover gives no such refusal, since requests wait for the election.
Without a gateway, a client of an ensemble that has really lost its majority is sometimes sent to a dead peer, and then gets an error of the network instead of a refusal.
node-redis's cluster client, which is listed only for gateways, asks the same node for the map after a redirect, and so stays with a node that is cut off, as it did before.

A connection that breaks still makes go-redis, ioredis and redis-py's cluster client send writes again, as with Redis. A server still closes one when it shuts down, or in a shortage if the client does not take its replies
or holds most of the connections. `clients.TestKnownW7ALibrarySendsAWriteAgainWhenItsConnectionBreaks` shows it, and is expected to fail.

No server can prevent that. A request has no id, and a library names nothing that is the same on two of its connections. So the copy is byte for byte what a second caller on that machine would send who wants
to count too. The server cannot even know whether its first reply was read. Refusing to repeat a write would refuse that caller, and repeating the first reply would lose her write.
