# F14: one row named Total closed every show, and the advice then deleted them

An independent test found it. The row made the common prefix empty. The error advised `--merge`, which closed the whole cluster, and after Ctrl-C the command advised `tutti delete --prefix '' --yes`.

**Cause.** The prefix was shortened to fit any row, and the advice assumed that a prefix holds only what its import wrote.

**Fix.** A prefix that is empty, or would be longer but for one row among three or more, is refused with that row's line. `--merge` needs `--prefix` for a CSV file, so several stray rows cannot close other keys either. No message advises deleting an import's prefix, and the empty prefix cannot be deleted for an import.

Storing whether the prefix had been empty would have kept the advice for that case. But a replay, a restore and a job of 0.5.0 would each have needed a rule, and running the import again is nearly always the way out.

**Tests.** `backup.TestACSVFileIsReadAsSpreadsheetsSaveIt`, `e2e.TestOnlyAnAdminImportsOrDeletes`, and the check of `status` in `e2e.TestAPrefixStaysClosedUntilItsDeleteOrImportHasFinished`.

**Cost.** A sound file in which one seat has a row to itself, beside just one other row, needs `--prefix`.
