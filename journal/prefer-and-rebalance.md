# A `prefer` and a rebalance that overlapped could undo each other

**The problem.** [The rule for repeats](w96-repeats-that-undid-later-commands.md) refuses one whose record has been written since its first copy was sent. For `prefer` that record was the named node's, and for a rebalance it was the settings. But neither command wrote those, so neither could see the other. What they write is the ensembles' records, whose revisions say nothing, since every election raises them.

Reading the root for other routes found two more, which need no repeat at all:

- A rebalance that waits for a node shows no moves, so `prefer` was accepted. When the node came back, the rebalance went on and evened the leaders out.
- The leaders are evened out one decision after the last move has been called off. A `prefer` that came in between was undone by the decision that accepted it.

| Option | Verdict |
|---|---|
| A record of its own for the preferences, with its own revision | Not built. It would be a new stored form that holds nothing but a number, and moves would need the same. |
| The root stores the ids of recent commands | Not built. It is exact, but needs a bound, and then the old rule again for a repeat that is older than the bound. |
| Every command writes the settings, and any later command refuses a repeat | Not built. A `drain` would then stop `rebalance --wait` from planning again, and would fail an unrelated repeat. |
| **A command that changes targets or preferred leaders also writes the settings** | Chosen. `rebalance --cancel` already did so, and whoever follows a rebalance already watches that revision. |

The fence decides by records, and no longer by verbs, so a new command gets it without a rule of its own. It has moved from `admin` to `root`, where the simulator can run it.

`prefer` is now refused while a rebalance waits for a node, and names the way out. A command that chooses leaders also cancels any evening that was still to come.

**Cost.** A doubtful `set` or rebalance fails, with a message that says to check and run it again, if somebody else has run `prefer` or `rebalance` meanwhile.

```sh
go test ./lab/sim -run Prefer
go run ./lab/mutants -run '^overlap-(leaders|prefer)'
```
