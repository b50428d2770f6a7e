# R14: `status` passed while stalled disks let no write commit

**How it showed.** An independent check froze the disks of three followers. Every write failed for as long as that lasted, but `status` exited 0 with "32 of 32 serving". Nothing was lost.

**Cause.** `status` took a lease for service. A node whose disk has stalled still grants leases, so the leader kept its own.

**Fix.** An ensemble is unavailable, for the new reason `stalled`, if a member says that its disk has stalled, and those that the leader counts as in step are no majority of each list.
That also covers one stalled disk beside two dead nodes. Both the member and the leader must say so, and the nodes are asked again before it is believed, so a late report or a moment's lag raises no alarm.

The advice is to mend the disks, and to empty none. `recover` gives nothing up for this reason, and a stalled root still shows its leader, so it is never founded again.
The alert `TuttiDiskStalled` said to repair or replace the machine. It now says to replace it only while `status` passes.

**Test.** `admin.TestALeaseIsNotServiceWhileStalledDisksLeaveNoMajority` fails without the fix. The check's script passes with it.

**Cost.** `status --json` has one more reason. A disk counts as stalled only after two leases, so `status` still passes for that long. On an idle cluster no sync is tried, so it passes until the first write.
