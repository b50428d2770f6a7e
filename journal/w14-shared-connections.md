# W14 and L12: the other ways to lose a watch (partly open)

**Found by** independent tests, and by a review of what [kept-watches.md](kept-watches.md) admits. In each, a transaction overwrote a sale. [The new rules](declared-watches.md) close most of them.

| The way | Now | Test, in `resp` |
|---|---|---|
| The name was sent by hand, and was gone after a reconnection | It allows no `WATCH` | `TestOnlyADeclarationInTheHandshakeAllowsAWatch` |
| One seat was watched before a reconnection, and another after it (L12) | Only watched keys are written, by scripts too | `TestATransactionWritesOnlyKeysThatItWatches` |
| A refusal was ignored | That connection runs no more transactions | `TestAConnectionThatWasRefusedAWatchRunsNoMoreTransactions` |
| `WATCH` and `EXEC` took different connections of go-redis's pool | The first is refused, or else the second | `TestADeclaredConnectionWritesOnlyUnderAWatch` |
| Two callers' watches overlapped, and the second started again | Both transactions are aborted | `TestADeclaredConnectionTakesNoSecondWatch` |

## What is open, and why

We checked the review's proof, and it holds. Ann watches and reads a seat. The connection is replaced, or another caller sends `UNWATCH`. Bob buys the seat, a third caller of Ann's client watches it, and Ann sends her transaction.
The connection has then carried exactly what one honest caller would send. Only refusing `WATCH` altogether stops it. `clients.TestKnownW14AProgramSharesAConnectionThatItHasDeclaredItsOwn` shows it.
Demanding a read between `WATCH` and `MULTI` would stop that test and no real program, since the third caller reads too.

For the same reason these remain. The last two get an error at every undisturbed run.

- A library without a handshake is given `AUTH default~keeps-watch` by hand, as its first command, where there are no passwords. Or it is given `HELLO` with the name. An independent test sold a seat twice in both ways, with redis-rb. Those are the very bytes of its option, or of a program on a bare socket. A port or socket of its own for such clients would close this, and [has since been built](w14-declarations-by-hand.md).
- A program ignores a refused `WATCH`, and its transaction takes another connection.
- A program sends two `WATCH` commands, loses the first, and only reads that one's key.
