# Three packages in place of kv

## The problem

Package `kv` had grown from 1,828 lines at release 0.2.0 to 6,436. It held the hash table, transactions, pools, the queue for marked
keys, the marks themselves, and what subscribers see of them. Everything could reach everything: marks wrote straight into a
transaction's slice of changes, and transactions into the table's directory of pages. Several redesigns were about to touch it at once.

## The options

A tool that knows Go's types listed every private name that would cross each proposed boundary.

| Option | What the list showed |
|---|---|
| A table that knows only bytes, with the stored forms above it | The table's sums read marks, replies and owners at every change. It would need a callback in the hottest loop of a follower. Not built. |
| The stored forms with the table, transactions above, marks on top | Over a hundred private names crossed at first, many of them fields such as `Table.directory` and `Txn.changes`. |
| The same, after giving the table nine small methods and marks one view, `kv.Raw` | 51 names cross, and nearly all are stored forms, which are meant to be shared. **Chosen.** |
| The queue with the marks | Every read of a key asks the queue, so the transaction would have to reach it through an interface. It stayed in `kv`. |

The same tool then moved the declarations, made the renames, and rewrote the users and the planted bugs.

## Checks

Seeds 1 to 40 of the simulator, and one that fails, tell the same story before and after, in all of their 220,000 lines:

```sh
go test ./lab/sim -run 'TestReplay$' -v -seed 7
```

## What went wrong

- The gate only parsed planted bugs. It now checks their types, which takes 13 s for all of them. That found twelve that the tool had broken,
  and one, `history-once-runs-again`, that had stopped compiling at some earlier time without anybody noticing.
- `submitBatch`, the proposed name for a `party`, was taken by a constant, which is now `mostSubmitted`.

## The caps are gone

Lint allowed a type 60 methods and 25 fields, and the manual 28,200 words. Five types had exactly 60 methods, and the rest had moved into
embedded structs that pointed back at their owners, so that `ensemble.Peer` really had 145. The manual had become terse, while its rules
stayed. Neither cap had made anything simpler, so both were removed.
