# S79: a new leader held dates back for a stuck mark

An independent test found it. A confirm of a dated hold was stuck, and its date had passed. After a change of leader, other keys of that ensemble whose dates were due got `NOTAPPLIED` for 11 s. The horizon [stays before a marked date](l21-date-jumps-under-a-mark.md) for as long as the request could take effect. Only the leader that had voted knew how long that was, so the next assumed the most.

The first fix gave up a date if the horizon had ended all the marked keys that had it. That left the bug wherever the horizon had not come so far.

The mark now stores its limit, as a reading of the elapsed clock. That clock is handed from leader to leader, and never gains. So how far the horizon may go follows from the keys alone, and the leader's list of dates, its search and its review are deleted. Other keys no longer wait up to 50 ms for that review either. `sim.TestANewLeaderHoldsNoDateBackForAStuckMark` shows it.

The first fix had assumed that this needs a new format. It does not: release 0.3.0 stops reading a mark after its intent, and digests and copies it as plain bytes. So the limit was appended at any cluster version. That broke the rule on formats, and it [now waits for version 2](marks-that-did-not-wait.md). It takes about six bytes, and only if the key has a date. A backup leaves it out.

A mark that a leader of 0.3.0 has made has no limit, and holds nothing back, as under that leader. Holding it for 11 s would have kept this bug for the length of an upgrade.
