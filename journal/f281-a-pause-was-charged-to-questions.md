# F281: a pause made a busy home ignore overdue parts

**Who found it.** An independent test of [the fix for a full lane](a-full-lane.md).

**How it showed.** A gateway died, and the pool's leader was paused for 250 ms. In 8 tries of 170, the gateway's seats stayed marked for 2.4 to 3 s, where 1 s is promised.

**Cause.** A busy home gives the questions of overdue parts an eighth of its time, and measured that by the clock. A pause in the middle of an answer counted as work.

**Fix.** One answer is charged a millisecond at most.

**Test.** `core.TestAPauseDuringOneAnswerDoesNotKeepAHomeFromTheNext`.
