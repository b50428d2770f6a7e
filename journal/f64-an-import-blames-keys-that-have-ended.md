# F64: an import was refused for other keys that did not exist

**Who found it.** An independent test.

**How it showed.** An import whose keys were all there was refused for 23 other keys, while its 6,000 holds were ending.

**Cause.** It counted the prefix in one pass and the file's keys in a later one, and called the difference other keys. That included every key that ended between them.

**Fix.** A difference is now only a suspicion, which each ensemble settles. A count before a comparison can only be too high, and one after it only too low. So the first can show that there are no other keys, and the second that there are some. If neither does, both are repeated, up to 50 times, and the refusal then names the true cause.

Counting only after the comparison would be shorter, but each key that ended would then hide a real other key.

**Test.** `bulk.TestAKeyThatEndsDuringTheCheckIsNotTakenForAnotherAndHidesNone` ends a key before each order in turn.

**Cost.** Only an import that used to be refused makes the extra passes.
