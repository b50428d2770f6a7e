# R12: small faults of the runbook

An independent check found these by following [operations.md](../docs/operations.md). None lost anything, and their fixes cost nothing.

**A rehearsal failed in the runbook's own shell.** `tutti dev --restore` passed `TUTTI_CA` and the password on to the commands that it runs, which then spoke TLS to its plain nodes. It now leaves them out.
`operate.TestARehearsalIgnoresTheCredentialsOfTheOperatorsShell` fails without that.

**`status` blamed the network for an unfinished upgrade.** With one node of five still at 47501fc, nothing served, and only the logs said why. The advice now says when the peers of a stopped ensemble run different releases.
`admin.TestAnOutageAmongDifferentReleasesSaysSo` fails without that.

**It said to replay later sales "before you reopen", but never to close.** Gateways follow a restore at once. The runbook now says to take the seats off sale first.

**The backup of a full cluster did not always fit nodes with the same limit.** A cluster refuses growth a moment after it has passed its limit, so it can hold a little more, and a restore that ignored the limit could get its nodes killed.
A restore may now use the same margin as those late writes, which is 16 MiB at most, and stops when a majority is overfull (`ensemble/margin.go`). Its holds keep the room for their confirms.
`operate.TestTheBackupOfAFullClusterFitsNodesWithTheSameLimit` fails without that. A cluster that places its peers less evenly than the old one can still need more room.
