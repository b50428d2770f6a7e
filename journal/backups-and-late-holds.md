# When a backup reads a timer

The market's [check of late holds](l74-late-holds-passed.md) failed for seeds 163, 318 and 373. In each, a backup had a claim whose time was up at the cut's instant. A review by somebody who had not written the check found that it mistimed the read.

## Cause

The check took the instant for the start of the backup. But the instant lies within the backup, as a command's point of effect lies within the command. A node takes its snapshot, with the reading of its elapsed clock, as its window opens, which is earlier.

| Seed | Cut began | Window opened | Time left in the backup | So the claim ended at | It had to by | Instant |
|---|---|---|---|---|---|---|
| 163 | 3.653 s | 3.843 s | 11.3 ms | 3.854 s | 3.887 s | 3.889 s |
| 318 | 11.123 s | 11.888 s | 78.2 ms | 11.966 s | 11.973 s | 12.033 s |
| 373 | 8.037 s | 8.365 s | 0.4 ms | 8.366 s | 8.372 s | 8.427 s |

So each claim was alive when it was read, and was saved with the time that it had left. The promise is that a key is gone for any command that *starts* after its time, and these backups started at least 230 ms before. Nobody can have seen the claim gone by the instant either. That takes a committed write of the horizon, which the window puts off or which spoils the snapshot.

A restore adds "the time from the backup to the restore". That counts from the snapshot, which is up to one window before the instant that the backup names.

## Options

| Option | Verdict |
|---|---|
| Let a node read its clock as the window closes. | No. It cannot tell when the instant is, so it must err to one side. This side could drop a hold that was alive at the instant. |
| Leave backups out of the check. | No. A backup must not keep a hold that had ended before it began. |
| Time a backup from when it was asked for. | Tried first. It is the letter of the promise, but the simulator gives up to 1.5 leases of notice, and would excuse all of that. |
| Time it from the soonest that one of its windows can have opened, on the fastest clock. | Chosen. It is never before the backup began, so it excuses nothing that is promised. |

The check of linearizability still starts a backup at its instant. No random number is drawn differently, so every seed runs as before. The three seeds fail without the change, and pass with it.
