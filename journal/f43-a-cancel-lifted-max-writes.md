# F43: a cancel lifted `--max-writes` for its whole transaction

**Who found it.** An independent test of 0.5.0.

**How it showed.** A user with a limit of 50 writes a second made 125,800 holds in 10 s (an earlier measurement). Each was in a `MULTI` with a `CAS.CANCEL`.

**Cause.** A cancel set a flag on its transaction, and the limit exempted any write with that flag. The room that is kept for cancels went by the same flag, so other replies in the transaction could use it.

**Fix.** The flag is deleted. Both places look at the write's changes, and take it for a cancel only if it adds nothing but cancellations.

**Test.** `e2e.TestACancelLetsNoOtherWritePassItsLimit`, with a hold and with a saved refusal beside the cancel. The planted bug is `quota-lifted-by-a-cancel`.

**Cost.** At the limit, a transaction with a cancel and a new hold is refused whole. The cancel alone always passes.
