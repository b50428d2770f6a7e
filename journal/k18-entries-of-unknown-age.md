# K18: entries were trimmed by times that were wrong

**Who found it.** It was a known issue of 0.5.0, and an independent review asked for a fix.

**How it showed.** After an outage, a leader that did not know the time of day dated its entries early, and they were trimmed at once. After the clocks had been a year ahead, no entry was trimmed for age again.

**Cause.** An entry's time is part of its id, so it must be given at once, and may never fall. Trimming took that for its age.

**Fix.** A shelf notes one run of entries that are in doubt, and a time by which they had all been made. They age from then. A leader that has to guess adds its entries to that run, and gives it its time once that is known. When the oldest entry lies in the future, a chore puts all that are there in doubt.

At first there was only one such run. An independent test showed that outages less than a `--keep` apart then kept everything, since each made that run young again (F263). A run that has its time is now set apart from the next.

| Option | Why not |
|---|---|
| Trim by the elapsed clock. | Every page would need a stamp, and every outage or restore would lengthen `--keep`. |
| Date a guess by the system clock. | One wrong clock would then put all later entries in the future. |
| Let times fall again. | Programs go by the order of a key's ids. |

**Tests.** `recorder.TestOutagesThatRecurKeepNoEntryForEver`, `recorder.TestAnEntryWhoseTimeWasGuessedAfterAnOutageIsKeptInFull` and `recorder.TestEntriesAreTrimmedForAgeAlthoughTheClocksWereOnceAhead`.

**Cost.** Six more numbers in such a shelf, from cluster version 4 on. Entries in doubt are kept for longer than `--keep`, within the feed's size.

**What stays open.** The times themselves are still wrong, for the reasons in that table. `XAUTOCLAIM` could fail where it now leaves out an ensemble that is down. But the manual's loop calls it first, so it would then read nothing in any outage.
