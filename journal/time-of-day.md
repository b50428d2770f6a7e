# The time of day comes from the whole fleet

**Problem.** A hold's end is a time of day, since it must outlast its leader. A node used to trust its system clock if a quorum's worth of its
neighbours agreed. An independent audit gave three nodes of ten the same wrong time and cut them off together. They vouched for each other, and a
second fan won a seat 3.5 s into a hold of ten minutes. Any rule that looks only at neighbours fails in the same way, because a rack shares both
its time server and its switch. [protocol.md](../docs/protocol.md#the-time-of-day) has the rule that replaced it.

## Options

Only the last was built. The others were rejected on paper.

| Option | |
|---|---|
| Ask for more witnesses among the neighbours | All of a node's 16 neighbours can be wrong while 98% of the fleet is right. |
| Take the time from the root | Its five peers can be wrong together, and holds would stop without it. |
| No time of day: each new leader restarts the timers | Safe, but a hold could last twice its time at each failover, against a promise of 1 s. `EXAT` needs a time of day anyway. |
| One elected node polls the fleet | Simple, but that node has 1,000 connections, and in a partition that is not clean it needs relays after all. |
| Pass on a bitmap of the nodes that agree, with one range | 125 bytes for 1,000 nodes. But every merge widens the range for everybody, and rounds are needed to start afresh. |
| **Pass on a sample of each clock, and bounds on the true time** | Five bytes a node. No leader and no rounds; one slow path blurs only the samples that took it. |

## What shaped it

- **A slewed clock drags the monotonic one.** The first idea was to carry the time on the monotonic clock. But a time daemon corrects by slewing, chrony by up to
  a twelfth, and Linux slews `CLOCK_MONOTONIC` too. A clock that creeps away would take its own reference with it, and the tenth that leases allow for would use
  up 250 ms in under 3 s. So the time is carried on `CLOCK_MONOTONIC_RAW`, at an assumed 200 parts in a million. That takes a system call, so only ticks make it; a read
  still adds a constant to the monotonic clock.
- **Samples must be of one instant.** With only an age, three nodes of five that were wrong in turn look like a majority. So a sample covers a stretch of time, and a census
  uses those that share an instant.
- **Half is enough.** If more than half of the clocks are right, any half includes a right one. So both sides of an even split can count.
- **An old disk remembers a small fleet**, in which its own clock may be a majority. Its census would be the newest, and would spread. Hence the roster's version in
  heartbeats, and forgetting the time when metadata that the root had not confirmed turns out to be old.
- **Corrections are not slewed.** Slewing forward shortens every hold a little. A pause of 5 ms makes the leader give its timers the allowance that it already gives another leader's.

## Figures

The machine was shared. `go test ./internal/protocol/wallclock -v -nodes 1000` simulates the clocks alone, with a round trip of 4 ms, oscillators at either limit, and
neighbours in a ring:

| 1,000 nodes | |
|---|---|
| All know the time after a power cut, with 499 of them an hour ahead | 0.62 s |
| Sent by an idle node | 537 B/s |
| Most uncertainty, of the 250 ms allowed | 70 ms |

On real processes, `tutti scenario idle --nodes 200 --quiet 40s` on four cores. The last change saved no more than the noise:

| | Cores, all nodes | Heartbeats and time, B/s a node | Connections a node |
|---|---|---|---|
| before (092f6d2), two runs | 0.79, 0.85 | 1,043 | 63, 62 |
| first version (d30ea76) | 0.98 | 1,472 | 73 |
| with a raw system call, and no tick just for a question | 0.96 | 1,419 | 74 |

`chaos.TestWrongClocksCutOffTogether` gives three real nodes of seven a time an hour out. Before the change it found 193 holds that ended early; after it, none.

**What we got wrong.** In a fleet of even size whose clocks are only loosely in step, the two bounds of a census can cross, and at first such a census was thrown away. We expected
that fleet to lose the time. It did not, since a node in a hurry also tries recent instants, for which it has fewer samples; but it stayed in a hurry for ever. Crossed bounds now allow all that is between them.

A census also took the middle of the clocks however far apart they were, here and in 89a749d. In a fleet of odd size that is one clock, whose bounds are narrow. That is within the assumption's letter, but the guarantees promised a refusal,
and an independent check that scattered five clocks over two years saw a date an hour ahead end at once. Half of the roster must now be near the bounds. It is half and not most, so that both sides of an even split can still count.
Nearness is generous (250 ms), so that loose clocks still agree. A census from fewer than half the fleet's right clocks, which could succeed by luck, no longer does.

**Other uses of the time.** Giving up lost data and founding the root again take their generation from the fleet's time, and wait for it. A restore has no fleet yet, so it takes the
median of the founders' clocks, where it used the clock of the operator's machine.

## The rules in full, in release 0.3.0

A node that does not know the time refuses at once what needs it, such as a request that meets a date. It goes on leading, and serves everything else.
No node goes by its own system clock, nor by its neighbours': a rack can share one wrong time. `internal/protocol/wallclock` takes
the time from the whole fleet. The **roster** is every node that is neither lost nor removed.

1. **Sample.** Each node watches its system clock against its *steady* clock, which is the machine's oscillator: nothing sets or
   slews it. A sample says what the system clock showed, and throughout which stretch of time.
2. **Ask.** Once a second, or every 10 s in a fleet of 1,000, a node asks a neighbour or one of four other nodes for all the samples
   that it has. It widens each by the round trip, so delay can blur a sample but never falsify it. Without the time, it asks four times a lease.
3. **Count.** A census takes the samples of one instant. If half of the roster showed some time or later, then a right clock did, and
   likewise for earlier. That bounds the true time, and counts only if half of the roster is within 250 ms of those bounds. One instant matters, since different minorities may be wrong at different times.
4. **Carry.** The bounds move on with the steady clock, and widen by 200 µs a second each way for its drift. Answers include them, so
   a node that has just started needs one answer from any node that has them.
5. **Tell.** A node tells a time only while its bounds put that within 250 ms of the truth. The time is the monotonic clock plus a constant.

When two censuses contradict each other, most clocks have been set in between, and the later one wins. A node that has the time counts an
instant one *window* ago: 7 s with five nodes, 140 s with 1,000. So a correction of all clocks is followed after about a window, and a shorter
mistake is not followed.

Nodes exchange samples only if their rosters are the same, and heartbeats carry the roster's version. A node that hears of a later
roster stops counting. Unless the root has confirmed its metadata since it started, it also forgets the time, which it may have taken from the
small fleet that an old disk remembers.

## What the rules assume, in release 0.3.0

Under those assumptions, and any partition, the time that a node goes by is within 250 ms of the truth, or it goes by none. It is used for dates, for `TIME` and `EXPIRETIME`, to compare a date with a duration,
to check nodes' certificates, and to start versions afresh after a restore or a loss of data. If the backup, or the last such start, is later than the clocks, versions leap past it instead; they are then above its cluster's, but need not be above those of another restore of that backup. The `expires` that subscribers are told comes from it too, or from the leader's system clock while it is unknown.

- **The fleet** is the nodes that are neither lost nor removed, running or not. So once nodes are declared lost, most clocks of the rest must be right: nothing remembers that they were outvoted before.
  While news of a join, a loss or a removal spreads, the assumption must hold
  for the old list too: for any list that is held by a node which the root has confirmed since it started, or by a quorum of some ensemble. Nothing can do
  better without the root, since nodes that are cut off cannot tell that the fleet has grown. A single node with an old disk misleads nobody.
- **A clock** counts as what its node reads of it, at least every second while the node runs.
- **To find the time**, as after a power cut, half of the fleet must be connected, if only through each other, and have right clocks. The round trips along
  the way must add up to under about 350 ms. The root is not needed. If more than half are gone for good, declare them lost.
- **Once it has the time**, a node keeps it for about 15 minutes with no news, whatever its system clock does, and gives it to any
  node that asks. So the smaller side of a partition goes on serving dates for that long, unless all of its nodes restart.
