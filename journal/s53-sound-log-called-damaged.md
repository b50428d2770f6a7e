# S53: the scrubber called a sound log damaged

**How it showed.** An independent test of disks killed a node three times, each time between the log's sync and the write to the witness: once under a large write, and then in its next two starts.
From then on it exited with status 78 a few seconds after every start. The bug came with [the scrubber](s34-damage-while-running.md), and was never released.

**The cause.** Each start copies a doubtful last frame, to a new segment if it does not fit. Several segments then end with the same write, and a start left those in the order of their names: 10, 11, 9.
The scrubber assumed that a write is in the first segment that ends at or after it, or in the next. It never read the third.

**The fix.** The scrubber calls a write missing only if no segment that could have it does, which is a start's own rule. Segments that end alike are also ordered by their first needed write, so the log goes on in a copy's segment, and not in the full one.
Reading only the tied segments and one more would do today, but it would be another assumption about where copies go.

**The test.** `store.TestStartsThatWereCutShortLeaveASoundLog`.

**The cost.** A node whose log really is damaged reads the rest of it once before it stops.
