# F186: a refunded claim outside the prefix was not named

An independent test found it. A show's claims lay under `order:`, and only their pool had its prefix. One came ahead with another show's import, and was then refunded at the source. The show's own import succeeded without a word, so the places stayed taken.

**Cause.** Export and delete take such claims for the show's own, but the import left them out of its count of other keys.

**Fix.** It counts and names them like any claim with the prefix. The refusal now says to release refunded claims before it offers `--merge`, which would keep them.

**Test.** `bulk.TestAnImportNamesAClaimOutsideItsPrefixThatItsOwnPoolHasAndItsFileLacks`.

**Cost.** If another show has taken from the pool here since the export, the import needs `--merge`.
