# R18: a restore over a slow link never finished

**How it showed.** An independent tester restored 15 MiB over a link of 3 Mbit/s. It failed after about a minute, at the same place every time, and the cluster stayed closed.

**Cause.** A restore sends 32 batches at once, and cancels one that takes over 3 s, then 6 s, and so on, in case its leader is frozen. On a slow link they all took too long, and were all sent again together.

**Fix.** Batches that have been cancelled are sent again one at a time. The error now also suggests a machine nearer the nodes, since a single batch must still get through in the time allowed.

**Test.** `admin.TestUploadsThatHaveStalledAreSentAgainOneAtATime` fails without the fix.

**Cost.** After a leader has frozen, up to 32 batches are sent again in turn, and not at once.
