# R13: the largest writes timed out at an idle gateway

**How it showed.** An independent check sent twelve `MSET`s of 7 MiB, one after another, to an idle cluster. Through a gateway nine got `TIMEOUT` and did not apply. Straight to the leader all succeeded. 47501fc does it too.

**Cause.** Writes of that size are spaced out, to about one a second. A gateway's write has 200 ms in which to start, so it was late when its turn came, and was refused. But it had used up the turn, and its repeat waited just as long.

**Fix.** A write that is late when its turn comes gives the turn back. The check's script then had no failure in 36 writes.

**Test.** `resp.TestAHugeWriteThatIsLateDoesNotDelayItsRepeat` fails without the fix.

**Cost.** None. Such a write is still sent to its node twice.

Two clients that send such writes at once ask for more than [the documented pace](../docs/security.md#one-client-among-many) of about one a second. Then 7 of 16 still got `TIMEOUT` through a gateway, where 14 had, and 6 of 16 got `NOTAPPLIED` from the node itself.
