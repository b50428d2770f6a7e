# F6: a delete whose `Begin` went unanswered began again

An independent test found it. The delete lost its network just as it had closed ensemble 0. A second run finished the job, and seats were sold. The first run's `Begin` was turned down, so it began a new job, and deleted them.

**Cause.** A run could not tell its own earlier try from another command's, so it took any refusal as a reason to try again.

**Fix.** It is that of [F5](f05-a-command-cut-off-in-its-count.md). Each command also has a random number, which its closure stores. So a `Begin` that is sent twice finds its own run, and any other run stops it.

**Tests.** Those of F5, and `bulk.TestAnOrderWhoseAnswerIsLostDoesNotStopItsRun`.

**Cost.** A closure has about ten more bytes.
