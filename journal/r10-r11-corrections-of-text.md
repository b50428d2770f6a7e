# R10 and R11: statements that were not true

An independent audit read the documents against the code of 47501fc. These are the corrections of text alone. A statement that was false because of a bug is in that bug's file.

- **"Looks like one Redis server."** A gateway refuses a command across slots with `CROSSSLOT`, and Keyv turns that into misses. Splitting such a command would make it not atomic, which breaks a more important promise.
  So the refusal stays, and every introduction of the gateway now says so.
- **"A node has changed only in the text of one error"** since the run on 200 machines. Most of a node has been rewritten, and the README and [the rehearsal](../docs/rehearsal.md) now say that.
- **"After an outage the client serves new calls first."** That mechanism was removed in d2b0878.
- **"A busy machine never fails a script."** It can refuse one for want of time.
- **The test for a confirmed sale** in [clients.md](../docs/clients.md) lacked the examples' "with one version", so halves of two sales with one id could pass for one.

**The cost.** None.
