# R18: a restore over a slow link never finished (partly open)

**How it showed.** An independent tester restored 15 MiB over a link of 3 Mbit/s, and 1 MB values over one of 10 Mbit/s. It failed after about a minute, at the same place every time, and the cluster stayed closed.

**Cause.** A restore sends 32 batches at once, and cancels one that takes over 3 s, then 6 s, and so on, in case its leader is frozen. On a slow link they all took too long, and were all sent again together.

**Fix.** Batches that have stalled even for 24 s are sent again one at a time. Neither the stalls before a batch's turn nor the wait for it count against its patience. The error also suggests a machine nearer the nodes, since a single batch must still get through in the 30 s that a node allows.

**What failed.** At first, batches took turns from their first stall. Another tester showed that this broke a restore that had worked, over a link that limits each connection. That one takes 20 s again.
Sending only as many bytes at once as got through in a second finished every restore over a shared link, down to 1 Mbit/s. It was left out because it would send one batch at a time over a link that limits each connection.

**Test.** `admin.TestUploadsThatHaveStalledAreSentAgainOneAtATime` fails without the turns, and `admin.TestUploadsThatHaveStalledOnceAreSentAgainTogether` if they begin at the first stall. No test covers the patience, or that `Import` asks for turns.
A third tester ran the first cases again: that of 10 Mbit/s finished in 114 s, and that of 3 Mbit/s in 193 s.

**What remains.** At 1 Mbit/s the restore still failed, twice in two runs. A node's 30 s for a request run out, and the restore takes that for a refusal. We guessed that the batch whose turn it is shares the link with the first tries of later ones,
but a model of that finished, so the cause is not known. `operate.TestKnownR18ARestoreOverAVerySlowLinkFails` slows a real link, as root, and is expected to fail.
In its first run the restore failed in another way: it kept sending a batch to a node that did not serve it.

**Cost.** On a slow shared link, each batch can waste 45 s of tries before its turn. Over a link that limits each connection to 13 KB/s, a restore took 299 s instead of 74 s. Run such a restore from a machine nearer the nodes.
