# WATCH only after a declaration that is sure to be repeated

This replaces the rules of [kept-watches.md](kept-watches.md).

## The problem

A watch is state of a connection, and the transaction is valid without it. Release 0.3.0 trusted go-redis and redis-py by their names, and had four more guesses for telling redis-py's safe forms from
its unsafe ones. Independent tests then sold seats twice through both ([W32](w32-asyncio-loses-its-watch.md), [W33](w33-health-checks-lose-a-watch.md), [W60](w60-redirected-watch.md)).
Each guess was a claim about every version and option of other people's code.

What matters is the connection on which the transaction *arrives*. If that one refuses whatever it does not watch, it is harmless for a library to change connections. So the question is how to know,
when a `WATCH` comes, that the client's *next* connection will be held to that rule too.

## The options

| The declaration | Can it be sent once, by hand? | What it costs |
|---|---|---|
| None: refuse `WATCH` | | It is the only complete fix, and breaks every program that watches, with no step but a rewrite. |
| Any `CLIENT SETNAME keeps-watch`, as in 0.3.0 | Yes. As a first command it is byte for byte what redis-py 4 sends for `client_name`. | Nothing |
| A right of a stored user, as a review suggested | Not if it is the first login | It needs passwords, and a new form of the users' record, and so cluster version 2. |
| A suffix of the user's name | Only without passwords | A node of 0.3.0 refuses the login, so no setting works on both sides of a rolling upgrade. |
| A name that the library's own `HELLO` or first `CLIENT SETINFO` follows or carries | No: no caller's command comes before a library's handshake | redis-py 4, redis-rb 4 and phpredis send neither command. |
| A port of its own | No | A second port on every node and gateway, and in the slot map, which is a new format. |

We built the fourth and fifth together, and only reasoned about the others. The name serves seven of the ten listed libraries, and works with 0.3.0 too, so a program can take the step before the upgrade.
The suffix `~keeps-watch` serves all ten. No user's name can contain `~`, and a URL needs no escape for it. It counts only in a connection's first command. With passwords, a library that did not repeat that login
would have no rights at all. Neither is stored or sent between nodes, so both work at cluster version 1.

## The rules

- A connection without the declaration is refused `WATCH`, and then never runs a transaction again. We used to count refusals, so that each cost one `EXEC`, but any `UNWATCH` paid one off.
- A declared connection writes only in a transaction, after one successful `WATCH`, and only keys that it watches. Neither a new name nor `RESET` ends that.
- A script may write keys that it does not name, so the node checks each of its calls. A gateway asks for that with one byte after the stamps of `TUTTI.EXEC`. A node of 0.3.0 ignores the byte, and a gateway
  of 0.3.0 does not send it. In either case only the script's `KEYS` can be checked.
- Two watches that overlap now cost two transactions, and not one. Otherwise the second caller's `UNWATCH` paid the debt, and the first caller's `EXEC` passed under the next watch.
- [Nothing is redirected](w60-redirected-watch.md) during a watch.

## Wrong guesses

- Each overlap at first cost two transactions. An independent test left 500 watches behind on one connection, and the next 997 right transactions were aborted. Leftovers now cost two between them (`resp.TestAnyNumberOfLeftoverWatchesCostTwoTransactions`). A leftover looks just like a slow caller, so more than two callers on one connection are part of W14.
- We meant to keep accepting a lone `CLIENT SETNAME`, since 0.3.0 advised it. But no rule can accept redis-py 4's option and refuse the same bytes sent by hand.
- We meant to let a new name end the declaration, as our own test clients relied on. A program that did so between `WATCH` and `MULTI` would write unguarded after a reconnection.

## What it costs

Every program that watches needs a client of its own for that. A counter beside the seat must be watched too, so sales that share one now conflict, and should use `CAS.DO`.
A pool in which one caller still sends an undeclared `WATCH` loses its other transactions too, loudly. Each request pays for one more test of a flag, which we did not measure.

## What remains

[W14](w14-shared-connections.md) has it: callers who share a declared connection. A first login or `HELLO 2` could be sent by hand too, so [those no longer count by themselves](w14-declarations-by-hand.md).
