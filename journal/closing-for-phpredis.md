# Closing a connection for phpredis

## The problem

phpredis misreads the errors of `MGET`, `SCAN` and `EXEC`, and any reply that comes after its own timeout. Two of those sold a seat twice ([F19](f19-phpredis-and-a-failed-scan.md), [F20](f20-phpredis-and-its-own-timeout.md)). It does not name itself, so any cure also reaches redis-py 4, redis-rb 4, `redis-cli` and bare sockets. [We had turned a close down](phpredis-and-errors.md), since it hides the reason, and invites a library to send its pipeline again.

## The options

We read the source of phpredis 5.3.7 for these, and built only the last.

| Option | Why, or why not |
|---|---|
| The error, and then a close | `scan` and `mget` have returned `false` by then. A late reply would be read before the close is seen. |
| A reply that is cut short, with the reason inside | phpredis throws at once. But a careless parser on a bare socket would take the reason for a value. |
| A reply that breaks the protocol, with the reason inside | redis-py 4 would show the reason. The same parsers could hang. |
| An early first byte, so that a timeout comes in mid-reply | The library then returns no error at all, and is still behind. |
| Refuse every nameless client | It would break redis-py 4, redis-rb 4 and `redis-cli`. |
| **A close in place of the reply** | Every library throws. |

## The details

- **Only a lone command.** With others under way, their writes would be sent again. redis-rb writes each command of a pipeline by itself, so any may seem alone. But it writes in small letters, and phpredis in capitals.
- **The close waits for 0.1 s.** Before each read, phpredis looks for a closed connection, opens a new one, and waits there for its whole timeout. So it must have begun to read. If more input comes meanwhile, the command was not alone, and gets its error.
- **`EXEC` keeps its error,** since a program on a bare socket must be able to tell `TIMEOUT` from a refusal. The close follows if the client then says nothing.
- **One place decides.** The connection notes what its client waits for, and the sender of replies vets the first that leaves. A client that has named itself pays one comparison.
