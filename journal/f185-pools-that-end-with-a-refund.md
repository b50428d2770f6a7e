# F185: a pool that takes had made escaped the import's question

An independent test found it. A pool had one show's prefix, and its only claim was another show's. That show moved first, and the claim was refunded. The first show's import then brought it back unasked.

**Cause.** The import asked only if the pool was there, but a pool that takes have made ends with its last claim.

**Fix.** If takes had made the pool, the import names a missing claim outside the prefix even where the pool is absent, and needs `--other-claims write`.

**Test.** `bulk.TestAnImportAsksAboutAClaimWhosePoolMayHaveEndedWithIt`.

**Cost.** Such a show needs the flag in an empty cluster too.

**What stays open.** A wrong `skip` is not refused if such a pool lies outside the prefix and is absent, though the manual had said so. The pool looks the same after its last refund, when `skip` is right, and a refusal would leave no way to put a show back without undoing that refund. The manual now says which pools are refused, and `TestKnownF185AWrongSkipIsNotRefusedForAPoolThatTakesHadMade` shows the case.
