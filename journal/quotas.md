# Quotas: what each user may take

    go test ./internal/protocol/quota ./internal/protocol/table -run 'Cell|Flood' -v -bench Tally

## The problem

Two sellers had a user and a prefix each. One stored values of 1 kB until it was refused, and all of the other's next 100 holds got `OOM` (an earlier measurement, L26). Nothing bounded a user's writes either.
Now the first is stopped at 41,400 values on nodes of 64 MiB, with no setting, and the other's holds all succeed.

## Whose a key is

| Option | Verdict |
|---|---|
| The writer's number in each entry, as saved replies have | It changes the stored form, the digests and every backup, and leaves all old keys without an owner |
| Sampling the tables now and then | It costs writes nothing, but misses a few values of 1 MiB among millions of seats, and lags by as long as a pass takes |
| **The users' prefixes** | Nothing is stored. The count follows from the entries, so an election, a repair, a restart or a restore cannot lose it |

The keys are counted by prefix, but a write is judged by who sends it. So an operator can always write under a full seller's prefix, and a leader need look up no key to admit a write.
The price is that users without prefixes cannot be told apart. They share "the rest". We first meant to charge such a user with all keys, and saw that a large seller would then get a small application refused.

## Where it is counted

Counting only at leaders would spare four fifths of the work. But a node must know what each user has *on it*, without lag, to keep room for the others. And a new leader would have to count before it could judge. So every peer counts, in the one function that already keeps a table's sums.

| Overwrites at random in 4,096 cold tables, on a busy machine | ns each, in three runs |
|---|--:|
| One user, so nothing is counted | 1,656 to 1,881 |
| Two users | 2,197 to 2,351 |
| 100 users | 2,596 to 2,948 |

That is two waits for memory. We then put the first three users' figures into the tally itself, and prefetch it with the key. Three real nodes took 60,000 writes a second for 4 s, with one user and two in turn, four times each.
Before that change they used 13.3 and 13.6 s of CPU, and after it 13.6 and 13.6. The four cores were 85% busy, where batching hides small costs, so this shows only that it is small.

A new prefix makes every table count again, 4,096 keys at a time, in the order of their hashes. A cursor says which changes to count meanwhile. A snapshot would have done too, but makes each page copy its slots.

## Adding up

| Option | Why not |
|---|---|
| Dividing a limit evenly among ensembles or nodes | A show under one tag would get a 4,096th of it |
| Figures in the root's records, as a node's room is | Each change is a decision, and a sync on every node |
| Nodes push their figures when they like | A handover between two reports counts an ensemble twice, which doubles a skewed user and refuses it wrongly |
| Every peer reports a fifth | A dead or emptied node takes a fifth away, for as long as it is so |
| **The root's leader asks all nodes at once, for what they lead** | Kept |

A round counts only if it has every ensemble exactly once, or none has for 3 s. Without that, an election in one cell let a user at its limit grow in another; a planted bug shows it.
A node adds to the sum what its own tables have grown by since it answered that very round. It follows all of its cell's writes, so with one cell there is no lag.

| 10,000 writes a second, where 51,234 fit | Taken on 5 nodes | On 200 |
|---|--:|--:|
| Spread evenly | 51,234 | 60,750 |
| All at one leader | 51,234 | 51,234 |
| Half at one leader | 51,234 | 58,340 |

These are from a model of the nodes, with the real accounts and messages. We could bound the excess by letting each cell have only its share of what is left in each round. That would hold a skewed user to a 40th of the room at a time, with refusals that are not final, and the rule below protects the others anyway.

An independent test found three faults in this.

| Fault | Cure |
|---|---|
| A root's leader woke from a pause and sent its old sums, and a user that had deleted all its keys was refused | A node believes only the sums of the round that it last answered. Nor does it go by its own keys once it has had any sums, since its peers may be behind |
| After all nodes had restarted, each judged by its own part until the first round, and a user with 4 MiB added 3 to 5 more | Until then, growth must wait if the node's part suggests that the user is over its limit. That is a guess, so it is no final refusal |
| The rule below went by the leader's own room, so one small node refused users although a majority was nearly empty | It goes by a quorum's room, as a full cluster does |

## Room for the others, without a setting

The usual rule for shared buffers lets each have a few times what is still free. Saved replies have it already. **Applied as it is, it hurts the wrong seller.** An honest one with 60% of a node is over the line when 7.5% is free, and a flood beside it is not until 4.4% is.
In the simulator, the large seller then made no hold at all.

| Option | Verdict |
|---|---|
| Share out what each has added since the node became tight | A restart forgets the starting point, and each one gives a flood half of what is left |
| Keep the last eighth for keys with timers | Bots' holds have timers |
| **Judge holds by the user's other holds, and all else by all its keys** | It needs one more counter, and nothing but the entries. Kept |

A flood that holds and confirms has few holds at any time, so holds also stop when all the user's keys are some multiple of what is free.

We first let the holds be eight times what is free, and all keys 64 times. An independent test broke that: a flood stored lasting keys, then went on with timed ones, and so pushed the seller with 60% past its 64. It also found that seller's holds taken, and their payments refused for want of a reserve.
With 2 and 256, a flood's timed keys leave a third of the room, and a seller with eight ninths still gets in. But a large seller's own sales then left a new one only 300 holds on nodes of 64 MiB.
With 2 and 64, the seller with 60% made only 6 holds in the simulator. So they are 1 and 64, which by arithmetic protects one with up to 78% of a node from that flood. Payments have a tier of their own, at 128.

**No rule that goes by the entries alone can be whole.** A user grows until it is refused, and then anybody who has more of both kinds is refused too. So a flood of real sales still stops a larger seller first.
The first option in the table has no such flaw, and would be the next thing to build, with the starting points kept in the poll so that a restart loses none.

## Orders at a limit

A user at its limit of memory goes through the code of a full cluster: the same test of growth, the same credit across slots. Two things had to be added, and each has a planted bug.
Its parts get marks and not locks, since locks claim no room. And its decision is never refused for memory, or a payment whose outbox was locked a moment before the limit would fail in spite of its reserve.

For the limit of writes, a basket should count once, and only its decision knows whether any part ends a hold.

| Where a basket is refused | Verdict |
|---|---|
| At each part, which each count | With *k* parts on busy nodes, few baskets pass them all, and those that fail have used the tokens. A payment's outbox would be refused |
| At the open | It cannot tell a payment from a hold |
| At the decision, and also at the marks of a basket that is not conditional | We built this (in "quota: bound each user's memory and writes, and keep room for the others"), to spare a doomed hold its marks. But a claim's `PERSIST` needs no condition, so its receipt in another slot was refused |
| **At the decision alone** | Kept. A refused basket still costs its marks, and the brake bounds that |

Our first rule for what passes was wrong both ways, as an independent test showed. In one slot, a payment was refused if its receipt had a timer, since that looked like a new hold. Across slots, a delete of any key let all else through.
There is now one rule, `table.Effect`, which the votes carry to the decision: a request passes if it ends a hold, or only deletes. A seller who ends a hold in every request can still pass the limit. We would rather have that than refuse a payment.

The error is `OOM` for both limits. A new word would have been clearer for a rate, but programs already know what `OOM` means for a resend: nothing was saved, and an earlier copy may still apply.

## Sharing a rate

Each node has a bucket that fills at what the others leave of the limit, or at a part in proportion to its demand if they want too much together. An even split of the slack would never pass the limit, but refuses a sale that opens on one of 200 nodes at a 200th of it.
We chose to refuse nobody who is under the limit, and pay with a burst. In the model, a flood of 50 times a limit of 2,000 got 8,495 writes in its first 3 s on five nodes and 45,200 on 200, and was within 5% of the limit from then on.

[Floods between sellers](floods-between-sellers.md) has what a refused flood still cost the others.
