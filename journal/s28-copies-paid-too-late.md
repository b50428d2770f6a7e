# S28: a small transaction made a node copy gigabytes

**Who found it.** An independent test of limits.

**How it showed.** A `MULTI` with 2,000 `ONCE`s that each read one value of 1 MiB took 4 GiB, and froze its node for 4.7 s. A `CAS.DO` across slots that marked 300 such values took 447 MiB.

**Cause.** A saved reply and a mark were counted when they were set, which is after the copy, and the sum was checked only when the whole request had run. Plain values can be treated so, because they are set by reference.

**Fix.** `Txn.SpendOnRecord` pays first, so the toll and the limit of 16 MiB stop the run. What is paid ahead is not counted again when the record is set, so prices are as they were. A search of the commands, `kv` and `participant` for other copies found three:

- Repeating a saved reply copies its short items. It now costs what saving it did, and never more, so a repeat of a request that applied is not refused for its size.
- Commands that share a transaction with a script run on a draft, and could copy 16 MiB for each connection without borrowing. `Spend` on a draft now borrows first.
- `ONCE` runs a failed command again on no keys, to see whether it is malformed. That run may now copy nothing.

One copy is still charged afterwards: a reply's values of up to 128 bytes. The toll has by then been paid for their keys, and a transaction's queue has borrowed 192 bytes for each.

**Tests.** `command.TestOncePaysForAReplyBeforeItSavesOrRepeatsIt`, `command.TestAPreparePaysForValuesBeforeItMarksThem` and `resp.TestCommandsBesideAScriptBorrowBeforeTheyCopy`.

**Cost.** One transaction can repeat 16 MiB of saved replies, where it could repeat 32. A script borrows for the bytes that its commands search, as well as those that they copy.
