# W14: a declaration by hand was lost with its connection

**How it showed.** In an independent test, a program sent `AUTH default~keeps-watch` or `HELLO 2 SETNAME keeps-watch` through redis-rb, and watched a seat. The gateway restarted, Bob bought the seat, and her transaction overwrote his sale.

**The cause.** redis-rb 4, redis-py 4 and phpredis open a connection in silence. So a caller's first command passed for [the library's own](declared-watches.md), and the next connection, which lacked it, could write unguarded. Our documents gave both commands.

| Option | Verdict |
|---|---|
| Declare by `SELECT`, which some libraries repeat even if it was sent by hand | That is one more guess about libraries. |
| A further port on every node and gateway | The slot map would need it, and firewalls. Nodes that share a machine may have no port free. |
| An address of its own, and no other declaration | This alone is complete. But nodes would allow no `WATCH`, and programs that follow 0.3.0's documents would break. |
| An address of its own, in place of the two declarations that a caller is likely to send | Chosen. The others were not built. |

**The fix.** Every connection to `tutti gateway --keeps-watch` counts as declared. An address is the one thing that no library can fail to repeat, and a gateway tells cluster clients its own. The suffix by itself now counts only where there are passwords,
since a connection without the login can then write nothing. `HELLO` counts only for RESP3, which the silent libraries do not speak.

**Tests.** Three new cases of `resp.TestOnlyADeclarationInTheHandshakeAllowsAWatch` fail without it. `clients.TestNoLibrarySellsASeatTwiceWithWatch` takes the three libraries through such a gateway, with reconnections and restarts.

**The cost.** Without passwords, those libraries need a second gateway, and cannot watch on nodes. Nor can a newer one that is set both to RESP2 and not to name itself.

**What is left.** A caller can still imitate a newer library's whole handshake by hand, though no document suggests it (`resp.TestKnownW14AHandshakeThatIsImitatedByHandIsLostWithItsConnection`).
