# F4: export, delete and import forgot later sales

An independent test found it. It ran the manual's four commands, with one sale after the backup. All exited with 0, and the seat was sold again.

**Cause.** An import opened its prefix at once, although an export is as old as its backup. A restore, which loses the same sales, stays closed.

**Fix.** The import of an export ends at a new stage, `Replaying`, and names its instant. A connection that replays passes such a closure, and no other does. `tutti open --prefix` ends it, and without `--yes` ends nothing else.

Comparing the export's instant with the prefix's last write was not chosen. Another cluster cannot know that, and a delete would have to remember it.

The replay has one trap that a restore lacks. A delete keeps saved replies, so in the same cluster a request's own key finds its old success and applies nothing. The command and the manual say to use fresh keys there.

**Tests.** `e2e.TestAnExportsImportStaysClosedForAReplayAndNoCommandIsDoneTwice` and `bulk.TestAnExportLetsInOnlyAReplayUntilItIsOpened`.

**Cost.** Every script that imports an export needs one more command.
