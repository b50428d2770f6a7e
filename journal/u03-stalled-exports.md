# U3: readers that stalled kept backups waiting

**How it showed.** An independent review suspected it by reading. A test now shows it: 32 connections that ask for `/v1/export` and read nothing make `tutti backup` give up after a minute.

**Cause.** A node holds eight snapshots at most, and a reader that had stopped kept its place for 30 s, whoever was waiting.

**Fix.** While another export waits, a reader that has taken nothing for 2 s is dropped. An address that finds all eight places taken also gets a spare one of its own, of which there are eight more.
So readers at up to seven other addresses cannot keep a backup waiting, however many or slow they are.

Readers at the backup's own address, or at eight others, still could. So the admin password has eight spares of its own, and when the HTTP port is full, each role at an address counts by itself. Otherwise such readers
could have had the backup's connections closed, as the oldest of their address.

**Tests.** `operate.TestReadersThatStallDoNotDelayABackupWithTheAdminPassword`, `admin.TestReadersAtAnyAddressesKeepNoBackupWithTheAdminPasswordWaiting`, `admit.TestAFloodWithOnePasswordTakesNoPlaceOfAnotherAtItsAddress`,
`operate.TestReadersThatStallDoNotKeepABackupWaiting` and `admin.TestReadersAtOtherAddressesKeepNoBackupWaiting`.

An independent check still made such a backup give up, with readers at 300 addresses. Each had one connection and the backup had eight, so a full port closed the backup's. An admin's connections are now closed last
(`admit.TestACrowdOfReadersTakesNoPlaceOfAnAdminThatHasMore`). Another check then pushed out every reader with 300 idle connections of an admin, so that holds only up to 40 (`admit.TestAnAdminWithVeryManyConnectionsPaysForThem`).

**What remains.** A client with the read password can still delay a backup that lacks the admin password, from the backup's own address or from eight others, by reading steadily but slowly, or with hundreds of connections. Its requests are the same as those of a
backup over a slow link, for which that password is enough. Any rule that dropped them sooner would drop such a backup, and any that gave them all places would leave the snapshots unbounded. `operate.TestKnownU3EnoughReadersThatStallDelayABackup` shows it.

**Cost.** Of two backups at once, one whose disk stalls for 2 s starts that ensemble again. A node may hold up to 24 snapshots instead of eight.

Idle connections with the admin password could still fill the port, if they came from seven addresses or more, and readers were then closed first. So admins are now spared only while together they have at most half of the places, or 40.
Beyond that the address with the most connections pays, whatever its password. `admit.TestAdminsAtManyAddressesCannotKeepEveryPlace` fails without that. The cost is that while other admins hold that many, a crowd of readers can close a backup's connections again.
