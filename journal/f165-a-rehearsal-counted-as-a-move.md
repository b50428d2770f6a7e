# F165: a show that was rehearsed and deleted counted as moved

An independent test found it. One of two shows that had sold out a car park was imported as a trial, and deleted again. The other's import then left out its claims, and their places were sold twice.

**Cause.** The first fix of F13 took every past import from the same source for a show that sold here.

**Fix.** An import leaves out a claim [only if it is told to](no-guess-at-claims.md).

**Test.** `bulk.TestOnlyTheOperatorSaysWhatBecomesOfAnotherShowsMissingClaim`.

**Cost.** Such an import needs `--other-claims`.
