# Guarded keys

## The problem

Redis libraries send a command again after a broken connection, and some send it first after their own timeout ([W43](w43-writes-that-libraries-send-late.md)).
In an earlier review, redis-py's resent `DEL`, `PEXPIRE`, `SET` and script each undid a sale. The manual said not to use those commands on seats, and yet its own
refund did so to claims. No server can tell a copy from a new request. But it can tell that a write names nothing of what it replaces.

## The options

| Option | Verdict |
|---|---|
| Settings for each library | They exist, and one forgotten client loses a sale. |
| Refuse every blind write by default | It refuses `SET foo bar`, and every listed lock and limiter. Exempting those opens the hole again. |
| Demand that blind writes name themselves | `ONCE r DEL seat` can be *first* sent late. |
| Prefixes that an operator declares | Nothing is safe until somebody has configured it. |
| A flag on each key that a compare-and-set has written | Programs that use versions get protection unasked, and others notice nothing. **Chosen.** |

## Decisions

**The terms are an argument, not a state.** The review's trial set two fields of the transaction before a write, and cleared them after each command. One that is left set lets the next
command through. Here a write is blind unless it is made through `tx.On(kv.Conditional)`, so a new command is safe by default. A test fails for any command that writes and has not been tried on a guarded key.

**A guard outlasts conditional writes.** Otherwise `SET seat sold IFEQ held` would take the protection away at the very moment of the sale. `IFEQ` gives no guard of its own, since locks renew with it and release with a script's `DEL`.

**A basket is conditional as a whole,** if it checks a key that it also writes. A resend then fails that check. Demanding a check of each key would refuse the usual order, which checks the customer or the seats, and changes claims beside them.
A check of a key that it only reads does not count, since a resend would pass that again.

**Claims are guarded by their form.** So those of older releases are too, with no migration. `PERSIST` and `PEXPIRE XX` pass, since neither can turn a sale back into a hold.

**A claim's value is no condition.** The first design took any `IFEQ`, and only warned of this one. An independent test then held two places, paid with `PERSIST`, and delivered the hold's own
`DELIFEQ claim 2` late. The value is the amount before and after the sale, so the check passed, and the places sold twice. `SET IFEQ` and `CAS.DO` did the same, and the latter deleted the sold seat too.

| Option | Verdict |
|---|---|
| Let `IFEQ` count while the claim has a timer | It is safe for that claim, but the same request would unlock the seats beside it, and a program would pass its tests on holds and fail at its first refund. |
| Refuse every basket that has `IFEQ` on a claim which it writes | Each slot could do that alone. But it refuses orders that check their seats too, which are safe. |
| Change a claim's value at its sale | Programs read the amount there. |
| `IFEQ` on a claim checks as before, and unlocks nothing | **Chosen.** |

The words of a request no longer show whether it is conditional, since only a key's slot knows that it is a claim. So each prepare says whether its own clauses are, and what they would get if nobody's were.
The coordinator refuses once all parts have marks and none is conditional. That adds no round. A part runs its clauses twice only if it changes a guarded key on another part's condition.

**`GUARDED` stops a whole transaction,** unlike other errors, even where it is the saved reply of an `ONCE` inside. Otherwise `MULTI`, `INCR refunds`, `DEL seat` would count a refund and keep the seat.

**The refusal is saved** by `ONCE` and `CAS.DO`. If it were not, a later copy could apply once the key had been deleted and set again.

**`FLUSHALL` deletes guarded keys.** It works only under `tutti dev`, where tests need it to.

## Wrong guesses

- Guarding each key as its clause ran made `CAS.DO r SET a 1 PEXPIRE a 9` refuse itself. Guards are now set after the last clause, and a claim that an earlier clause took counts as the request's own.
- `SET a x IFVER a 0` got `GUARDED` where it used to get a failed check. A failed check now comes first, within its slot.
- The trial copied entries field by field in two places, and had added the flag to only one. The other was the originals that a repair saves, so a restart during a repair would have dropped guards.
- Six tests went on passing while much of what they sent was refused: one met `GUARDED` 8,687 times. They were found by logging every refusal with its test's name, and now write conditionally.

## Where the flag lives

A version is below 2^53, so a record needs only three of the four bits that give its width, and the flag takes the fourth. Tables, logs and the messages of writes grow by nothing.
In digests, repairs, marks and backups it is bit 53 of the version, which costs up to seven bytes there. An entry without it is encoded as in every release, so old data needs no conversion.
An earlier release would read the bit as part of the version, so backups have format 4.

## What it costs

Every write now looks up the entry that it replaces. It did so before in any table that held one saved reply, pool or mark, and that shortcut is deleted.

The benchmark is a leader's work for one write among a million keys, in a table without such records. It ran seven times in turn with the earlier code, on a core that other tests were using too.

| µs for each write | Before: fastest, median, slowest | After |
|---|--:|--:|
| `SET` | 1.25, 1.64, 7.40 | 1.32, 1.68, 6.41 |
| `CAS.SET` | 1.36, 1.72, 9.16 | 1.51, 2.85, 7.32 |

Only the fastest runs mean much. They put the cost at about 0.1 µs, against some 35 µs of server CPU for a whole write. The lookup loads memory that storing the entry needs next.
An earlier measurement of the trial on five nodes found no difference beyond its noise. The benchmark has not been repeated on a quiet machine:

```sh
go test ./internal/redis/command -run none -bench 'Write$' -benchtime 1000000x
```

## Guarding earlier sales

| How `tutti guard` could set the flag | Verdict |
|---|---|
| `CAS.GET` and `CAS.SET` from a client | It changes versions, so every open hold's confirm fails, and it restarts or loses timers. |
| On the leader, waiting for marked keys as a write does | A key that baskets keep checking always has a mark, so the page could starve or hold up the sale. |
| On the leader, in place, also inside marks | No version changes and nothing waits. Repairs go by digests, and so already copy changes that have old versions. **Chosen.** |

A basket that has marked a key before the page reaches it still applies, even if it is blind. It was under way, and nobody can read its keys until it is settled, so it counts as the earlier of the two.
Subscribers are sent nothing, since the version that they would see is the same. The simulator runs such pages among its shoppers and subscribers.

## What is left

A resent `INCR` counts twice, and a seat that only `SET NX` has sold has no guard until the command is run. A late *conditional* write applies if its condition still holds, which [`CAS.CANCEL`](cancel.md) is for.

```sh
go run ./lab/mutants -run 'guard'
```
