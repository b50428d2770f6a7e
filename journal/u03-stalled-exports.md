# U3: readers that stalled kept backups waiting

**How it showed.** An independent review suspected it by reading. A test now shows it: 32 connections that ask for `/v1/export` and read nothing make `tutti backup` give up after a minute.

**Cause.** A node holds eight snapshots at most, and a reader that had stopped kept its place for 30 s, whoever was waiting.

**Fix.** While another export waits, a reader that has taken nothing for 2 s is dropped.

**Test.** `operate.TestReadersThatStallDoNotKeepABackupWaiting`.

**What remains.** A client with the read password can still delay a backup, by reading steadily but slowly, or with hundreds of connections. Its requests are the same as those of a
backup over a slow link, for which that password is enough. `operate.TestKnownU3EnoughReadersThatStallDelayABackup` shows it.

**Cost.** Of two backups at once, one whose disk stalls for 2 s starts that ensemble again. Nothing else was tried.
