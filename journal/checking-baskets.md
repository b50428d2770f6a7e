# Checking baskets, pools and resent requests

## The problem

`lab/history` judged a history by searching each group of keys that share a request. A row is retired after 400 uses, so groups stayed small, and even so one search has run out of time.
Baskets across slots link every key that they touch, and a pool links all its claims. The search copies the state of a whole group at each step, and forks at every timer that may have fired. So it cannot judge them.

## Options

| Option | For | Against |
|---|---|---|
| Search, on small groups that are retired | Exact, and knows every command | Few claims, short lives and little contention |
| A graph of dependencies, as in Elle | Linear, at about 10 µs a request on a history of 300,000 | Needs values that are written once, and says nothing of sums |
| Receipts, as the simulator's other clients have | Exact without a search | They order one ensemble's writes, and a basket's parts are written at other moments than it takes effect |

We use the first two. *Mixers* put baskets and pools among all other commands, on rows of two slots, and are searched. *Shoppers* share one market for a whole run, and are checked by the graph and by bounds.
The simulator runs the same shoppers as coroutines, through the real commands and the real coordinator.

## What each check proves

**Resends.** The sends of one request must have one reply. They are then joined into one operation, from the first send to the first answer, so every other check shows whether it took effect twice.

**The graph** has an edge from a write to whoever found its value, from those to whoever replaced it, between values in the order of their versions, and for real time. A write in doubt counts once any answer shows any part of it.
An absent key names no writer. It can still be placed outside any stretch of values that replaced each other, and that is what catches a hold that ends while it is being confirmed.

**Bounds.** The answers give each claim a time throughout which it was live, and a wider one outside which it was not. Their sums bound the pool during any request, which judges takes, refusals and `POOL.GET`. At the end of a simulation, and after a restore, the sums must equal the stored claims exactly.

**Watchers and backups** enter the history as reads. So a write that is shown and then undone, or half a basket in a backup, is a contradiction like any other.

**`tutti bench`** cannot keep a history. It keeps four totals for its pool that only grow: asked, taken, perhaps ended, and certainly freed. Two of them read before a request, and two after it, bound what it can have found.

## What went wrong

- The first bounds missed a store that leaked, in five generated histories of five. One take that stays in doubt, or one claim that is confirmed and then given a timer again, counted as possibly live for ever.
  Shoppers now resend takes until they are answered, and pools are replaced during a run.
- They then missed false refusals in two of five, since a claim that nobody looks at may outlive its time by two seconds. Shoppers and the bench now read their claims until they see them gone.
- With guards that left no mark, 200 seeds passed. Random baskets hardly ever guard each other's keys at the same moment. Half of the final stampedes now do just that.
- The bench's queue of claims to read had two delays, so its head could be due later than its tail, and a worker spun.

## What they found

No wrong answer. In about one simulation in 2,000, marks stayed for as long as the link between two leaders was cut; [followers now pass those messages on](across-slots.md).

## What they cannot see

The graph does not order a write that nobody read and whose version is unknown, and it leaves the counts of `DEL` and `EXISTS` to the mixers. The simulator at first let a timer end late by any amount, [and no longer does](l74-late-holds-passed.md).
Random runs caught neither a coordinator that waits while holding later slots, since the cluster's settling breaks that deadlock, nor an attempt that commits after its abort has lapsed. Tests in `internal/redis/command` catch both.
After `--accept-data-loss` nothing is checked of baskets.
