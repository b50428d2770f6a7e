# W91: a write applied after its client had hung up and read the key

**Found by** an independent test of forwarding, once, on starved nodes under the race detector. A key read as empty after its pipeline had ended, and later held the first two writes. The run kept no trace, and 80,000 more pipelines did not repeat it.

## Where we looked first

We suspected the announcements, and read every way by which a forwarded write can start: bounced commands, scripts, transactions, resends by the Go client, tokens across epochs and restarts, the short path of reads, and waits.
All of it holds, *if* the look for the hang-up gives a true answer. So we tested that look by itself: a client shuts its socket down on loopback, and the server asks at once.

| Small packets before the FIN | The server's socket is | Hang-ups overlooked | Once the look takes the socket's lock |
|---|---|--:|--:|
| 1 | being read | 3 of 2,000 | 0 |
| 1 | being written | 281 of 2,000 | 0 |
| 30 | being read | 290 of 2,000 | 113 |
| 30 | left alone | 50 of 50, for up to 12 ms | 50 |

## The two causes

1. **Linux puts packets aside while a thread is using their socket,** and `poll` takes no lock, so it does not see them. That lasts as long as the thread is kept from running. The hang-up has reached the node, so this broke the promise outright.
2. **TCP keeps a FIN behind data that its congestion window has not let out.** Thirty commands in packets of their own are enough. Gateways asked the kernel about a local caller's socket, but only with 4 KiB unread, since we had thought only of a full receive window. Nodes never asked.

The second repeats the report at will. Twelve clients each sent 30 small commands, shut the socket down, and read the key at the leader. We cannot prove that it was the cause of the one sighting, but that test sent such pipelines.

| Keys that changed after that read | At the leader | Through another node |
|---|--:|--:|
| Before | 112 of 14,311 | 22 of 16,119 |
| With the lock alone | 111 of 15,065 | 23 of 15,848 |
| With both fixes | 0 of 17,483 | 0 of 17,151 |

So forwarding had no part in it, and no simulation of it would have found either cause.

## The fix

Every look first makes a call that takes the socket's lock. Nodes and gateways always ask about the socket of a client on their own machine, which deletes the rule of 4 KiB.
The systemd unit now allows `AF_NETLINK` for that.

A FIN that is still on another machine cannot be seen. That is [W13](w13-late-holds.md), which so needs no long pipeline.

## What it cost

A look takes two system calls where it took one, and four for a local client. These are thousands of `SET`s a second from 32 local connections, in three alternating runs on four busy cores. The noise hides the cost.

| | Before | After |
|---|---|---|
| At the leader, one at a time | 12, 8, 13 | 8, 10, 11 |
| At the leader, in pipelines of 16 | 118, 90, 109 | 81, 93, 110 |
| At a gateway, one at a time | 12, 9, 10 | 8, 10, 10 |
| At a gateway, in pipelines of 16 | 63, 62, 71 | 51, 62, 75 |

## Tests

`tcp.TestAHangUpIsSeenWhileTheSocketIsBeingWritten`, `tcp.TestAHangUpIsSeenThoughNothingOfItHasArrived` and `resp.TestANodeSeesAHangUpThatIsStillInItsClientsSocket` each fail without the fix.
