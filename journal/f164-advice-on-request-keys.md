# F164: an import advised a replay that applied nothing

An independent test found it. In a restored cluster, an import from an earlier backup said to replay under each request's own key. The sale got its saved reply and wrote nothing, so its seat was sold again.

**Cause.** The advice went by the cluster's id, which a restore changes although it keeps the saved replies. Moving a show away and back, or a second try, misled it too.

**Fix.** The advice is the same everywhere, and rests on a fact: ask `EXISTS` of each request key, and use a fresh one if it exists. Advising fresh keys for all would let a resend apply twice in another cluster.

**Test.** `e2e.TestAnExportsImportStaysClosedForAReplayAndNoCommandIsDoneTwice` checks the advice, and what `EXISTS` says through a replay.

**Cost.** A replay makes one more read for each request.
