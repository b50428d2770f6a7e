# CAS.CANCEL

## The problem

A stock client's own timeout is no answer ([W13](w13-late-holds.md)). Its request may sit in a socket, a proxy, a frozen gateway or the library's own
queue, and apply after the caller has read the seat as free. Three releases had narrowed that with hang-ups, fences and waits of 1.5 s, and each left routes open.
A named request could be sent again until it was answered, but a caller that wanted to *stop* had no way to.

## The options

| Option | Verdict |
|---|---|
| A ticket that every named request must fetch first, with a deadline on the home's clock | An earlier review built it for `ONCE`, and 359 of 359 late repeats did nothing. It also closes a repeat after `KEEP`. But it adds a round trip to every order, and breaks every caller. Not taken. |
| A deadline from the caller's clock | It would make safety rest on the system clocks of application servers. |
| A record of the cancel under the request's own key | It costs nothing until it is used, and needs no new check. **Chosen.** |

Every copy already looks for its saved reply in the transaction by which it takes effect: `ONCE` and a basket in one slot as they run, and a basket across slots
as its home decides. So a cancellation is a saved reply with an empty body, which matches any request. It needed no new stored form, and expiry, budgets,
owners and backups treat it like the others.

## What the first design missed

**A saved reply can itself be null.** `ONCE r GETSET` and a script that returns nothing both apply, and reply null. Returning "the saved reply" would tell that caller that
nothing had happened. Such a reply is therefore returned as an array of one null. That can be confused with a saved `MGET`, but both mean that the request ran.

**The Go client's errors speak of the call.** `ErrNotApplied` from a cancel that never reached a node would read as "the request was not applied". `Client.Cancel` turns
its own failures into `ErrUnknown`.

**A script's draft had no generation.** A cancel beside a script in one transaction would have said null after a restore. Drafts now copy it.

## After a restore or a loss

No reply proves nothing there, for as long as the lost reply could have lasted. The cancel does not know the request's `KEEP`.

| For how long is it in doubt? | |
|---|---|
| For the cancel's own `KEEP` | That is wrong whenever the request had a longer one, such as an hour against the default two minutes. |
| For a day, the longest `KEEP` | For that day, a request that never ran gets `LOST` and not null. The cancellation is stored all the same, so reading the keys is then final. **Chosen.** |

The doubt is worked out at each answer, and is not stored with the cancellation. A survivor may hold a cancellation that never committed, while the lost peers went on to apply the request.

The day counts from the generation, which for a restore is when that began. A source that is still taking requests after that, with a `KEEP` of nearly a day, is not covered.
[W92](w92-resend-whose-home-was-lost.md) has the choice of clock.

## On a full cluster

| Room | Verdict |
|---|---|
| Only that for ordinary replies | A crowd of losers uses that up, just when callers time out. In the test, 4 cancels then fit. |
| Overdrawing the reserve, as a confirm may | A confirm frees the room of its hold, and a cancel frees nothing. A flood of cancels would also put its user in debt, and stop its own confirms across slots. |
| The reserve, within the user's share | Over a thousand fit in a node of 2 MiB, which then has less than a sixth more than when it was full. Confirms and other users go on. We chose this first, and it was not enough. |
| That, after an allowance that only cancels draw on | Confirms cannot spend it, and a flood of cancels gets no more than before. **Chosen.** |

An independent test filled nodes of 128 MiB with 189,000 holds, and confirmed them as any sale would. After 159,500 confirms every cancel got `OOM`, even the repeat of one that stood.
Confirms overdraw the very share that a cancel had to fit in. But they do so in the room that their holds have freed, so the memory for cancels was still there.

A fourth budget would have needed two more stored forms. Instead each node counts the cancels that it has led, times their copies, against an allowance as large as the reserve.
A restart forgets that count, so the node's margin and the bound on debt still apply. A repeat replaces its record and needs no room. It keeps that record's budget and owner, since otherwise
repeats could move cancellations into the reserve without a bound.

## Checks

The simulator's shoppers cancel a third of their unanswered requests, while coordinators die, freeze and send late. The history counts a cancel as one more send,
and a null as proof that none applied. Five planted bugs are caught:

```sh
go run ./lab/mutants -run '^cancel-'
```
