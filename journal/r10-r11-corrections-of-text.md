# R10 and R11: statements that were not true

An independent audit read the documents against the code of 47501fc. These are the corrections of text alone. A statement that was false because of a bug is in that bug's file.

- **"Looks like one Redis server."** A gateway refuses a command across slots with `CROSSSLOT`, and Keyv turns that into misses. Splitting such a command would make it not atomic, which breaks a more important promise.
  So the refusal stays, and every introduction of the gateway now says so.
- **"A node has changed only in the text of one error"** since the run on 200 machines. Most of a node has been rewritten, and the README and [the rehearsal](runs/rehearsal.md) now say that.
- **"After an outage the client serves new calls first."** That mechanism was removed in d2b0878.
- **"A busy machine never fails a script."** It can refuse one for want of time.
- **The test for a confirmed sale** in [clients.md](../docs/clients.md) lacked the examples' "with one version", so halves of two sales with one id could pass for one.

A second reading, of a107b7d, compared the documents with the code's names, constants and help texts, and ran their simpler commands.

- **The advice of `TuttiCertificateExpiring`,** followed literally, made a new authority and new passwords. It now names `--dir`, and the two files to copy.
- **The rehearsal of a restore** took ports 7379 and 6379, where a node and a gateway are expected, although the same line warns against such addresses. It now has `--port 0`.
- **The gateway's example** in operations.md named hosts that the certificate of the same page does not cover.
- **"TLS costs about 5% of a node's CPU."** Later runs had shown that to be too little. The page now gives the measured loss of 10 to 14% of the peak.
- **Three pages still told a stock client to expect `TRYAGAIN`,** which is now `NOTAPPLIED`. `SCRIPT KILL` and its error `NOTBUSY` were not listed.
- **Several figures named no commit:** those of failover, of stock clients, of watches and of a gateway's memory. Where the run's commit was not kept, they now name the one that recorded them.
- **The table of long runs** said that an audit had found no promise of safety broken, and left out the later audit that did.
- **Two older entries of this journal** described a limit of the store that has gone, and named a test that no longer guards its fix.

**The cost.** None.
