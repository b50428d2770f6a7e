# S62: a founding waited for more nodes than the cluster had

**Who found it.** The simulator, in `TraceWatched -seed 1328` and `TraceMarket -seed 524`.

**How it showed.** Three nodes founded a cluster of five-peer ensembles. One was lost before the ensembles served, and a fourth joined. No ensemble ever served, although three nodes ran, as at `init`.

**Cause.** The join made each founding list four long, and since [W66](w66-short-foundings.md) such a list gets no shorter. So the newcomer had a place of its own, and nobody took the lost founder's.

**Fix.** A founding list keeps the length that it had at `init`. A newcomer can only take a missing founder's place, and the list grows by ordinary moves once the ensemble serves. We first thought of letting a list shrink to the length of the root's, but the root's can have grown too.

**Tests.** `sim.TestANodeThatJoinsDuringTheFoundingCanReplaceAFounder`, which catches `founding-lists-grow`, and `root.TestAJoinerDoesNotMakeAFoundingWaitForMoreNodes`.

**Cost.** A node that joins during the founding gets its peers by moves, of ensembles that are still empty.
