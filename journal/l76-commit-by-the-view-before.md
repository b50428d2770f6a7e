# L76: the simulator accepted a commit by the view before

**How it showed.** A review found it by reading.

**Cause.** The simulator looked at a node only after each step. One step can commit and then adopt a view, so a commit passed if it was durable under either view. That also passed the opposite order.

**Fix.** A peer saves a view as it adopts it. The simulator now looks at each save, and judges what was committed until then by the old view, and the rest by the new.

**Test.** In `sim.TestAnAcknowledgementThatBringsAViewCountsUnderThatView`, the acknowledgement that completes the old list's majority also brings the joint view. With the planted bug `commit-by-the-view-before`, that script passed under the old check, and fails under the new.

**What remains.** This check does not see a commit by a leader that stops leading in the same step, as at the end of a handover.
