# F161: an import still brought back other shows' refunded claims

An independent test found it, by three routes: a show that moved away and back, an import into a restored cluster, and a pool that came ahead of the show whose prefix it has.

**Cause.** The import judged by cluster ids and past jobs whether the other show sold here. Neither says so.

**Fix.** It names the missing claim, and [writes it only if it is told to](no-guess-at-claims.md). On the third route the only choice is to write it and release it again, since a write cannot tell a pool that was here from one that an earlier batch has made.

**Tests.** `bulk.TestOnlyTheOperatorSaysWhatBecomesOfAnotherShowsMissingClaim` and `bulk.TestNoClaimIsSkippedInAPoolThatAnImportMakesOrOwns`.

**Cost.** Such an import needs `--other-claims`.
