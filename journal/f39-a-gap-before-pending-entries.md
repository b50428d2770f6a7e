# F39: `FEEDGAP` came while the backup's last entries were pending

**Who found it.** An independent test.

**How it showed.** After a restore, one consumer was given the backup's 20 entries, and died. Another got `FEEDGAP` at once. The manual's remedy, `XGROUP SETID`, then forgot all 20.

**Cause.** A group counted as having reached its gap once the entries before it were delivered.

**Fix.** It reaches the gap once they are acknowledged. Until then a read gets null, as it does for any entries that wait for pending ones.

`XAUTOCLAIM` still gives no error at such a gap, since nothing is pending by then, and the next read has the error. It does fail if a pending entry has been trimmed, or after a loss of data. It also still leaves out the entries of an ensemble that is down. They stay pending, and failing instead would keep the other ensembles' entries from being claimed.

**Test.** `recorder.TestARestoredGroupGetsTheBackupsEntriesAndThenAnError`, which used to expect the error before the acknowledgement. The planted bug is `recorder-gap-passes-pending`.

**Cost.** A dead consumer delays the error until its entries are claimed.
