# An export forgot that its backup's slots were closed

An independent test noted it. A backup that is taken before `tutti open` may lack sales from before its own time. The import of an export from it said to put back only what was sold since that time.

**Cause.** The file did not record those slots.

**Fix.** Its first line lists them, and the import says to put back all that is missing there. Refusing the export was the other option, but that backup may be the only one.

**Test.** `operate.TestABackupOfClosedSlotsSaysThatItLacksEarlierSales`.

**Cost.** Such a file has format 2, which release 0.5.0 refuses. Other exports keep format 1.
