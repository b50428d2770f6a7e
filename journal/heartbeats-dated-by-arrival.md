# T18: four seeds in which an election made holds too late

## The problem

Of 100,000 fresh seeds at release 0.4.0, three failed with "late expiry", and so did one seed of the backups. Nobody had found out why.

```sh
git checkout 7d5a5695
go test ./lab/sim -run 'TestReplay$' -v -seed 1730341504     # also 1730367915 and 1730355750
go test ./lab/sim -run TraceBackups -v -seed 1730269925
```

| Seed | The election cost, s | It may cost, s | Cause |
|---|--:|--:|---|
| 1730341504 | 2.40 | 2.27 | The system |
| 1730367915 | 2.58 | 2.17 | The system |
| 1730269925 | 2.78 | 2.72 | The system |
| 1730355750 | 10.57 | 9.06 | The check |

## Three seeds: a follower that woke late

In each, a follower stood still for about 3 s with the newest writes unread. It then took them, and its state won the election. Those writes had old readings of the
elapsed clock. A follower makes that up from its leader's last heartbeat, but the heartbeat counted as if it had only just come, and the leader had been
out of reach for two seconds. So all that time was lost.

That was on purpose. If a heartbeat counted from its arrival, and the leader's clock then stood still and set a timer, the follower's clock would be ahead of that timer's.

| Option | Verdict |
|---|---|
| Allow more in the check. | The promise says "from the old leader's last heartbeat", which could be read to allow it. But the follower knew better. |
| Take the clock of a voter with a lower mark of the same epoch. | Not built. Promises would have to say which writes each clock is good for. |
| **Count a heartbeat from its arrival, if it left after the follower's keys did.** | Chosen. Both are readings of the leader's own clock, so they can be compared. An earlier heartbeat was never of any use, so one rule replaces the other. No message changes. |

My first guess was that the Core took the writes before it had collected the Heart's notes. It does, but the promise comes later, and would have made that up.

`TestAFollowerThatHasStuckMakesAHoldNoLater` was 2.92 s late by the old rule, and is under 30 ms late now. The planted bugs are `heartbeat-dated-too-late`,
`heartbeat-dated-too-soon` and `heartbeat-from-before-the-write`. All four seeds pass, and so did 20,000 others. A peer that copies keys from another follower does not know when they left the leader, so it forgets its seal.

## One seed: the check

An ensemble's only peer was paused for 4.6 s, woke, and was killed in the same instant. Every system clock was then set back, so its restart could not tell how much time had passed.
The guarantees allow the time since its last sync for that. The check instead went by its last step that had nothing to save, which was the one in which it woke.
It now counts a node that has slept as behind until its next sync, and is otherwise as it was.
