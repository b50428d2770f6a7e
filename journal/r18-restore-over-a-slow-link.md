# R18: a restore over a slow link never finished

**How it showed.** An independent check restored 15 MiB over a link of 3 Mbit/s, and 1 MB values over one of 10 Mbit/s. It failed after about a minute, at the same place every time, and the cluster stayed closed.

**Cause.** A restore sends 32 batches at once, and cancels one that takes over 3 s, then 6 s, and so on, in case its leader is frozen. On a slow link they all took too long, and were all sent again together.

**Fix.** Batches that have stalled even for 24 s are sent again one at a time. Neither the stalls before a batch's turn nor the wait for it count against its patience. The error also suggests a machine nearer the nodes, since a single batch must still get through in the 30 s that a node allows.

**What failed.** At first, batches took turns from their first stall. Another check showed that this broke a restore that had worked, over a link that limits each connection. That one takes 20 s again.
Sending only as many bytes at once as got through in a second finished every restore over a shared link, down to 1 Mbit/s. It was left out because it would send one batch at a time over a link that limits each connection.

**Test.** `admin.TestUploadsThatHaveStalledAreSentAgainOneAtATime` fails without the turns, and `admin.TestUploadsThatHaveStalledOnceAreSentAgainTogether` if they begin at the first stall. No test covers the patience, or that `Import` asks for turns.
A third check ran the first cases again: that of 10 Mbit/s finished in 114 s, and that of 3 Mbit/s in 193 s.

**What that left.** At 1 Mbit/s the restore still failed, twice in two runs. A node's 30 s for a request run out, and the restore takes that for a refusal. We guessed that the batch whose turn it is shares the link with the first tries of later ones,
but a model of that finished, so the cause is not known. A test that slowed a real link failed as well.
In its first run the restore failed in another way: it kept sending a batch to a node that did not serve it.

**Cost.** On a slow shared link, each batch can waste 45 s of tries before its turn. Over a link that limits each connection to 13 KB/s, a restore took 299 s instead of 74 s. Run such a restore from a machine nearer the nodes.

## The second fix

Both ends judged an upload by its total time. A node now gives it 30 s from its last progress, and answers `102 Processing` each second while it arrives. The command counts a stall only from the last such answer.
At first every caller got those answers, and a test's plain HTTP client took one for the result, so a header now asks for them.
Watching the sender's own writes would not do, since a socket's buffer can take a whole batch. Turns remain, for nodes of release 0.3.0 and for connections that starve.

Two values of 1 MiB now restore over 256 kbit/s, in a test of 105 s, and a hundred of 100 KiB over 1 Mbit/s in one of 155 s. The command of 0.3.0 still restores to such nodes.

**Tests.** `admin.TestAnUploadThatKeepsArrivingIsNotSentAgain`, and `operate.TestARestoreOverAVerySlowLinkFinishes`, which slows a real link and was expected to fail before.
