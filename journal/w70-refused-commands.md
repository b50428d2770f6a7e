# W70: a command that had been refused took effect later

**Who found it.** An independent test of the operator's tools.

**How it showed.** A machine froze as `tutti open` reached it. Another node refused the command, so the operator ran `resolve`. The machine woke before the replay, its copy opened the slots, and a seat was sold twice. A refused `remove` came true in the same way.

**Cause.** [The fence](w63-late-commands.md) left out `open` and the finalizing of an upgrade. And a refusal commits nothing, so it shut out no earlier copy.

**Fix.** Both are fenced. If a copy went unanswered, the client commits a fenced command that changes nothing before it reports a refusal. If it cannot, it says that a copy may remain. We did not have the root commit at each refusal, since `open` is refused before it gets there.

**Tests.** `operate.TestARefusalShutsOutTheCopiesThatWentUnanswered` and `operate.TestLateCopiesOfOpenAndFinalizeAreShutOut`.

**Cost.** One commit, in that case only. The command line and the root's leader must be newer than 0.3.0. Commands that time out, and `recover --lost`, took [another fix](w82-requests-that-lapse.md).
