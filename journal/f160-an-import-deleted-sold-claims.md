# F160: a later import deleted a moved show's sold claims

An independent test found it. A show's pool had its prefix, and the claims lay under `order:`. The show was moved, and deleted at the source, which took those claims with it. Importing `order:` then deleted them at the target, and their places were sold again.

**Cause.** The first fix of F13 took them for copies, and their absence from the later file for a refund.

**Fix.** There are no copies any more, and [an import deletes nothing](no-guess-at-claims.md).

**Test.** `bulk.TestAnImportNamesAClaimOfItsPrefixThatCameWithAnotherShowAndDeletesNone`.

**Cost.** A claim that really was refunded must be released by hand.
