# A duration is measured, never dated

## The problem

`PX 600000` was stored as a time of day. So a hold ended early whenever the fleet's idea of the time jumped forward. That needs no failure at all: most clocks
following one bad time server is enough. [W5](w05-lost-nodes-clocks.md) was one route to it, and its fixes had grown to three files of lists of outvoted clocks, on disk and in every answer.
They still left four ways to a wrong time, and two to refusing holds without need, because a fleet cannot tell a correction from a mistake. It does not have to.
A hold asks how much time has passed, and an oscillator knows that.

[protocol.md](../docs/protocol.md#the-elapsed-clock) has the rules and the argument for safety. It rests on one fact: a reading that is too low is always safe. So every doubt is settled by losing time,
and the design is about losing little.

## Options

| | |
|---|---|
| More memory of wrong clocks | Cannot work: see above. |
| Each new leader starts every timer again | Safe and simple, but every failover adds up to a whole hold, and handovers could keep a seat for ever. |
| The leader writes its reading every second | A sync each second for each of 4,096 idle ensembles. |
| One elapsed clock for the fleet | It needs the root, or a majority of the fleet, to go on. An ensemble must need only its own peers. |
| **A clock for each ensemble, as a constant added to the node's odometer** | Chosen. It rides on messages and marks that exist anyway. An idle node saves one record a second, and none if it has no durations. |

Earlier measurements, on a model without the rest of the protocol: none of 108,651 holds ended early, and 7,920 did when a follower kept the higher of its own reading and the leader's.

## What was decided on the way

**Replace, except for the same mark.** The model always replaced, so a seal that came late made a good reading worse. Two readings for the same mark are both valid, so the higher is kept.
That is what makes up a reboot in an idle ensemble. Without it, four followers that rebooted in turn made a hold 5.04 s late; with it, under 30 ms. If what is made up is not saved, the next restart loses it again: 6.0 s.

**The best voter, not the source.** A candidate that had rebooted, and took its own reading, made a hold 5.2 s late. With the highest among equal marks it is under 15 ms.
Equal *digests* would admit more voters. But two leaders can stamp the same entry at different times, if only by a coincidence of microseconds, so that is no proof.

**No trust in the leader's pace.** A follower could keep its own reading less 0.04% of the time since the last write, and so lose nothing by a slow message. That is safe only if the leader's oscillator never stops.
As it is, safety needs only that none runs fast.

**Suspend does not count.** Linux may measure it with the battery's clock, or the hypervisor's time of day. Leases must count it, since for them too little is the danger. So the node's clock gives both readings.

**Two bounds in every page.** The two clocks cannot be compared, so each part of the key table keeps the soonest timer of each. That is about a byte more for each key.

**A third kind of timer deleted more than it added.** The skew allowance, a cutoff for each leader, the mark of another clock's timer, and the pause before a correction all existed so that a *duration*
stamped by one clock was safe under another. A date that a client names needs none of them. Only the timers that earlier releases stored do, and they simply last 500 ms longer. They are the positive numbers, so old disks are read as they are.

**A backup counts from zero.** The first idea was to stamp the time left as each key is restored. But the seats of one hold can arrive in different batches, and would end apart.
A new ensemble's clock starts at zero, and later than the backup, so the time left is a valid timer as it stands.

**The lost have no say in the time of day.** What is left of `wallclock` counts the nodes that are neither lost nor removed. That is weaker than before for dates, on purpose: the old rules were a precaution and no promise.

**The script for the best seats** read `TIME`, and dated its notes. It would have been the one way to hold a seat that still stopped with the time of day, so it now uses `PTTL`.

## Leases on the oscillator

Two time daemons that slew in opposite directions part by a sixth, and leases allow a tenth. Allowing a fifth would shorten every lease, and so the stalls that it survives.
The raw clock is exact, but Go can read it only by a system call.

| Reading | ns |
|---|---|
| `time.Now`, as before | 59 |
| the raw clock, every time | 299 |
| the raw clock every 36 µs, and three quarters of Go's clock in between | 65 |

`go test ./internal/node -run XXX -bench Clock` measures those. Going on at the full pace of Go's clock would overshoot under a fast slew, and then have to step back. At three quarters it only trails, by 48 µs at most.
The elapsed clock pays for that: 50 µs come off each copy, and go onto each timer. Without the second, the simulator finds a hold 6 µs early.

## Results

Lateness of a ten-minute hold in the simulator, through some twenty episodes in which one or two of five peers crash, reboot, stop, pause, stall or are cut off
(`go test ./lab/sim -run TenMinute -v -holds 200 -from 1000`):

| Least | Median | p99 | Most |
|---|---|---|---|
| 11 ms | 95 ms | 245 ms | 419 ms |

The simulator's oscillators are at either limit, so between nothing and 240 ms of that is drift. A power cut adds its own length, and up to a second if the ensemble was idle.

20,000 fresh seeds, 6,000 with subscribers and 1,000 of hardships passed. Half of the seeds set every system clock at random.

Five nodes with 4,096 ensembles, on a machine that other work kept busy, before and after, taken in turn:

| | Before | After |
|---|---|---|
| idle, with 95,000 holds: cores for each node | 0.017, 0.019, 0.016 | 0.021, 0.021, 0.024 |
| idle, with those holds: syncs of a node in 10 s | 0 | 10 |
| processor time for a `SET PX`, all nodes, µs: median and range of eight | 37 (31 to 42) | 41 (31 to 45) |
| share of the profile that reads the clock | 0.75% | 1.4% |
| share of the profile in system calls | 22.9% | 22.4% |

The times are too noisy to show a tenth either way. The profiles agree within a point in every function, which puts the cost at 1 or 2%.

## Writes that queue

An audit saw a hold end 1.35 s late, after its leader's links had fallen to 30 kB/s. Each follower takes the reading of each write, so it is behind by as long as the last one had queued. The leader kept its lease meanwhile,
since heartbeats pass that queue, and the next leader had only those readings to choose from. `sim.TestWritesThatQueueMakeAHoldNoLater` shows the same: 1.48 s late.

| Option | |
|---|---|
| Keep the higher reading unless the write sets a timer | Safe, but in a sale nearly every write sets one. |
| Take the old leader's reading from its promise | That waits in the same queue. |
| Put a reading in the report of a stall | A heartbeat has room for eight, and a leader that is only slow reports none. |
| **Put the node's mileage in each heartbeat, and the leader's constant in each seal** | Chosen, and the only one built. The hold is under 0.15 s late. |

The sum is a reading that the leader's clock once had. A follower works it out only before a promise, as if it had arrived at that moment, so the argument for a late seal covers it, and no write costs more.
Dating it from the heartbeat's arrival would lose less, but is unsafe if the leader's oscillator stood still between that heartbeat and a later write. Heartbeats and seals are about six bytes longer.

## Wrong guesses

- That seeds would catch a reading that goes with the wrong keys. Drift parts two copies by microseconds in a run, which is less than a message's delay. Even with suspends among the faults, 300 seeds missed that bug
  in a fetch, in a repair and in a proof. Each now has a script, in which one oscillator stands still for ten seconds.
- That a seal from before a peer's last write must not raise its reading. No test could be written for it, because that seal's reading is below the write's. The condition is gone.

## Not done

A restart of the process alone could lose nothing, since the oscillator has run on. That needs proof that the machine is the same and has not been resumed from a snapshot. It would help only when every peer restarts at once.
