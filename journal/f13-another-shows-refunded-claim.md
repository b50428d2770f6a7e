# F13: importing one show brought back another show's refunded claim

An independent test found it. Two shows that share a car park were moved one after the other. The first brought along a claim of the second that was refunded in between, and the second's import kept it.

**Cause.** A pool must come with all its claims, or it is oversold. But once written, such a claim looked like any other.

**Fix.** An import writes another show's claim only if it is told to, by `--other-claims write`. The second import names the claims of its prefix that its file lacks, and says to release those that have been refunded. So the refund must be repeated by hand, but is not undone without a word. A first fix deleted such claims by itself, and sold places twice; [no-guess-at-claims](no-guess-at-claims.md) has that story.

**Test.** `bulk.TestAnImportNamesAClaimOfItsPrefixThatCameWithAnotherShowAndDeletesNone`.

**Cost.** An import that is refused for other keys reads the prefix once more.
