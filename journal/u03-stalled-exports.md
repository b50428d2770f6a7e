# U3: readers that stalled kept backups waiting

**How it showed.** An independent review suspected it by reading. A test now shows it: 32 connections that ask for `/v1/export` and read nothing make `tutti backup` give up after a minute.

**Cause.** A node holds eight snapshots at most, and a reader that had stopped kept its place for 30 s, whoever was waiting.

**Fix.** While another export waits, a reader that has taken nothing for 2 s is dropped. An address that finds all eight places taken also gets a spare one of its own, of which there are eight more.
So readers at up to seven other addresses cannot keep a backup waiting, however many or slow they are.

**Tests.** `operate.TestReadersThatStallDoNotKeepABackupWaiting` and `admin.TestReadersAtOtherAddressesKeepNoBackupWaiting`.

**What remains.** A client with the read password can still delay a backup, from the backup's own address or from eight others, by reading steadily but slowly, or with hundreds of connections. Its requests are the same as those of a
backup over a slow link, for which that password is enough. `operate.TestKnownU3EnoughReadersThatStallDelayABackup` shows it.

**Cost.** Of two backups at once, one whose disk stalls for 2 s starts that ensemble again. A node may hold up to 16 snapshots instead of eight.
