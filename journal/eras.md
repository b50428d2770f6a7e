# Replacing a lost root: eras and the census

**The problem.** A root that is founded again knows only what the survivors happen to know. Two independent tests showed it taking that for everything: [nodes that it had never heard of](w56-unknown-survivors.md) wiped later sales, and [a move that the old root had finished](w31-moves-that-had-finished.md) was called off in silence. So we began with what must hold.

1. Nothing from an earlier generation can replace, outvote or wipe anything of a later one, whoever returns and whenever.
2. Every slot that may have lost a write is listed, closed and given a new generation of versions, even if the command is killed halfway.
3. An unknown fate [stays unknown](w30-lost-decisions.md).

## The design

It is Paxos's order: first shut the old authority out, and only then ask what it did.

**The first step begins an era** (`root.Refounding`). One survivor publishes every record afresh, at a revision above all that the old root can have reached.

| What comes from an earlier era | What stops it |
|---|---|
| A record | `State.Merge` drops it, and never takes one in again. |
| A list of lost nodes | Gossip ignores it, the root ignores it in a report, and a node drops its own as it enters the era. |
| "You have been removed", in a handshake | It is not believed from a lost node. |
| A node that the survivors had not heard of | Only its gossip is read. It merges nothing of the new era, and exits with its keys. |
| A view | Each era's versions begin at the era times 2^21. |
| A leader, or a mark | A peer heeds nothing sent from before its founding, and each generation's epochs begin at the generation times 256. This also holds when the root has survived. |

The era is the top of the root's view version, so no format changes. Release 0.3.0 added 1,000 at each refounding, and would need over 2,000 of them to be taken for era 1.

**The second step is the census** (`root.Census`). Until then the root changes no view but its own, removes no node and opens nothing, and `status` says to run the command again. Every node that is not lost says which views its peers hold, after it is known to be in the era. One commit then gives up every ensemble in doubt, and renumbers the views of the others. It is refused if one in doubt was not shown to the operator.

## Which ensembles are in doubt

Take the latest view that any survivor holds, even as a retired peer. The old root may have gone on by any number of views.

| That view | What the old root can have done | In doubt |
|---|---|---|
| Any, without a surviving majority of its old list | Anything. | yes |
| Stable or learning | It may have begun and called off many moves. It ended none, since a majority of the old list must first acknowledge the joint view, and a survivor would then hold that. | no |
| Joint | It may have ended the move. Nothing commits under the new list, and no further move ends, without a majority of that list. | if those that are gone are a majority of the new list |
| Founding, or none | It may have founded the ensemble on other nodes, with nobody's consent. | yes |

So being several moves behind is no special case. Either some survivor took part in each move, or the trail ends at a view that is in doubt. A survivor with an old disk counts among the bad disks, as everywhere, and cannot be detected.

## Options and wrong guesses

| Option | Why not |
|---|---|
| Order views by generation, then version | Ensembles that are not given up keep their generation, and would still reuse versions. Writes carry only the version. |
| Give up the ensembles in the refounding's own publication | This was the first plan. The views would be read before the old root is shut out. If the refounder dies before it tells anybody, unknown nodes return and go on, and it then comes back, its stale list overrules them. It also needs the time of day, which a few survivors may lack. |
| Use the later records in the survivors' copies of the root's keys | 0.3.0 did. They may be uncommitted: an abort that lost to a finish would hide a doubt. |
| Admit unknown nodes as members | They would delete what may be the newest copies. |

- [An earlier page](u01-views-ahead-of-a-new-root.md) rejected skipping versions, because that goes back to a retired list. That is true only without the peers' views.
- An excluded node first kept asking for the records that it would not merge, and the simulator ran out of events.
- One of its first 9,000 seeds showed an older bug. A list that has kept the copies of both sides of a move is longer than usual, and the planner found no successor for the last node to leave it, so a drain never ended. It does now (`sim.TestAListThatKeptEveryCopyCanStillBeLeft`). Such a list still never gets shorter.
- The simulator also showed that [a surviving key may have a lost write's version](w62-salvaged-versions.md).

## Tests

`sim.TestDisasters` cuts a few survivors off, often at the instant at which a move ends, and destroys or stops the rest, once or twice. Its operator uses the real `Refounding`, `InDoubt`, `Census` and `Verdict`, and is interrupted at random. Unknown nodes, and lost ones against the assumptions, return during and after the recovery. The planted bugs are in `lab/mutants/bugs_recovery.go`. Of its 600 seeds, the 2nd catches the old numbering and the 106th the old abort. It does not run `status`'s own diagnosis, which `admin.TestWhatMayHaveGoneOnWithoutTheSurvivorsIsListedAndClosed` holds to the census.

## Cost, and what remains

After a refounding a view's version takes 8 bytes in a message instead of 1. In any generation but the first, an epoch's number takes 6. Both are long in `status`. The census is two more rounds of reports. A root is not founded again while a survivor runs 0.3.0.

Unknown nodes that are a majority of an old list serve that generation, to clients with the old name or none, until they reach a survivor. They then stop within a second. If they reach none, that is [W1](w01-one-sided-status.md). Its proof was checked again and stands: the survivors get the same messages whether the others are destroyed or cut off. What the eras add is that the end of such a split is settled, since the later era wins even if each side has given the other up.

A survivor may hear from a returning node that the old root had removed the refounder, before it hears of the era. The refounder [then exits](s49-a-removed-refounder.md), nothing is given up, and the operator starts again.
