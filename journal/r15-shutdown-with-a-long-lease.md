# R15: with a long lease, a node that was stopping hung up on a write

**How it showed.** An independent audit set `--lease 3s`, paused three followers, sent a write, and gave the leader SIGTERM. The connection closed without an answer, as in a crash. Nothing was lost.

**Cause.** A write that cannot commit is answered after two leases and 200 ms. A node that was stopping waited 3 s for its last replies, whatever the lease.

**Fix.** It waits for two leases and 2 s, if that is longer. It still stops as soon as everything is answered. The systemd unit and the Dockerfile's command now allow 130 s, which covers the longest lease.

**Test.** `server.TestShutdownOutlastsAWriteUnderALongLease` fails without the fix. The audit's script passes with it.

**Cost.** With a lease above 500 ms, such a write, or a client that reads no replies, delays the stop for longer. Nothing changes at the default. A node that hangs while it stops is killed by systemd after 130 s, and not 15.
