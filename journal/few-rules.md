# Who leads, in fewer rules

**Problem.** To fail over in 250 ms and route around a sick machine in 2 s, the mechanisms that move a leadership had grown from 19 to 70. An independent review found that ordinary noise
now moved them: five nodes with busy neighbours made up to 5,500 handovers, and 40 healthy VMs set a node aside 14 times in ten minutes (earlier measurements). The aim was a healthy fleet
that moves nothing, failover in 300 ms, and 40 mechanisms. [protocol.md](../docs/protocol.md#who-leads-and-why) has the result. Options without figures were only reasoned about.

## One penalty

A failed candidate, a failed heir, a peer that could not fetch, a leader that could not seal and a predecessor each had a record and a timer of their own. They had one thing in common: a member
had the others' attention, and then somebody else had it. So that alone now earns a *rest*, and nobody asks why it happened. It also covers a case that no rule had, a preferred leader that keeps losing its lease.

The price is that a member which handed over in good order rests too. A restarted node gets its leaderships back after 2.8 s at the earliest, not 1.4, and peers can disagree about the order,
which costs a turn.

A handover no longer waits for its heir's acknowledgement, and never gives up. Writes commit in order, so holding new ones back costs nothing while the old ones wait. Three more rules went with that.
A replaced leader no longer asks its successor about its writes. That had no measured gain, and the usual term now outlasts the time for which a client waits.

## One verdict

| Option | Verdict |
|---|---|
| Each node publishes its time for a commit, and compares it with its neighbours' | A quorum hides lost packets, which clients feel. |
| A stuck leader simply steps down | It cannot tell its own fault from everybody's. The race of probes stays. |
| Neighbours count each other's accusations, and withhold support | Three could force elections on a node that most found well. Removed. |
| **A neighbour tells only the accused, which counts and steps aside by itself** | Chosen. A node that hears no heartbeats gets no support anyway. |

Four measures became one, the mean round trip, with one ping behind the data in each round. Stuck and slow nodes share one probation. There is no budget that a sick node could find full:
the median makes the accused a minority, and nodes on probation come back early if half are aside.

**Wrong guess: timing would show lost packets.** On 40 two-core VMs at full load, a machine that lost 10% had a mean lag of 22 ms. A healthy but slow one had 19, and the rest about 9.
Only one round in twenty showed a long stall, so no threshold separates them. The kernel counts repeated packets, and there the difference is 8% against under 1%. With that count the machine was set aside after 2.3 s.
Judging each round's count alone was too jumpy, since an idle link sends six packets in a round. Over 16 rounds, with a margin of 2%, a simulated fleet that loses 1% everywhere set a node aside in 3 of 12 half hours;
with 3%, in none of 40.

**The constants were fitted to recorded lags.** We logged every round of every link on 40 VMs, through faults and overload, and replayed that. Three bad rounds at three times the norm set aside one merely slow machine,
and one in overload. Four at four times spared the first. Demanding that they span eight rounds spared the second too, but then a root whose leader had a slow disk missed its 2 s in the simulator (seed 114322). The span is six.

### Means against means

That judge compared one node's rounds with the others' fading peaks, and it had two faults. Beside pauses of 30 ms on every node, a delay of 10 ms was found after up to a minute, or never.
And six seeds in 360,000 left an ensemble with a thin link out for 6.0 to 6.9 leases, where 5.7 are allowed. We guessed that one ping was diluted among four heartbeats. The traces showed three more causes: an old peak in the norm,
a verdict that was read only once a round, and time given to handovers that could not commit.

So lag is now judged as loss already was, by its mean over the window against the others' means. The verdict is read as accusations arrive.

| Rule for lag | 10 ms behind such pauses is found in | Set-asides in 32 simulated quarter hours of heavy noise on every node |
|---|---|--:|
| Rounds against peaks (f0aa786) | 2.1 to over 60 s | 15 |
| A round is bad only if the mean is too; four of those | 2.6 to 3.3 s | |
| The mean, and four bad rounds that span six | 1.8 to 2.4 s | 80 in eight hours of 1% loss alone |
| The mean, and six bad rounds | 1.8 to 2.4 s | 147 |
| The mean, and eight | in time, but short pauses were not | 64 |
| **Six, and a norm that is never below its own average** | under 3 s | 9 |

The heavy noise is pauses of 60 ms in each second or 120 ms in every two, or a loss of 1 or 2%, on three and five nodes. Most of the set-asides are on three. The median of a few neighbours' windows is often nearly zero, so it was the norm that was noisy.
Replayed on the recorded lags of 40 VMs, the second rule found every machine that the old one had found and we had made sick, and left four others alone.

**Two simplifications failed an independent review** (155c8af). We gave nodes that are set aside no vote, since with two sick nodes of five all three others must agree. But on three nodes one vote then set all three aside, and one node on probation
shielded a sick leader. We also let stuck and slow nodes resign by one rule, with no grace. Then a stuck node with 100 leaderships took 2.2 s to leave, not 1.0, and a slow one lost writes that a handover would have saved. Both are undone, and have scripts.
Half a lease of grace still left 109 writes with an unknown outcome in eight trials on a thin link, against 15 before, and seed 1012165 still failed. Its trace showed the real cause: the link trickled out writes that had long
timed out, and each commit counted as progress, so the leader was never found stuck. Such commits no longer count, and the grace is a whole lease again.

The vote also failed four seeds of 150,000, with nodes that stayed aside. They are in `sim.TestSeedsThatOnceFailed`.

The slowest simulated failover after restarts took a term and a turn, 307 ms. A turn is now a fifth of the lease, not a quarter.

## Fixed terms against adaptive ones

| Term | Result |
|---|---|
| Always 219 ms (a trial build; one line of `lease/term.go`) | Beside busy neighbours as good as the next: hold p99 42 to 87 ms against 49 to 77, and no election in either. But no lease holds once round trips pass 110 ms. |
| 219 ms, or more for 0.7 s after a long round trip (26871d4) | At the peak of writes on one machine, 205 to 1,211 elections in three runs of five. 19f91e9 had none in five. |
| **And twice a node's own longest gap, for 11 s** | Kept. |

We had taken the second for enough. But at the peak, every node stalls for 130 to 270 ms about every 6 s, at 19f91e9 too, and the old rules had hidden that by lengthening all terms for minutes. We suspect
checkpoints and the collector, and have not traced it. Removing those stalls is the real remedy. Only the node that stalled gets longer terms now, so its own failover in the next 11 s takes up to 130 ms more.

## Results

Five nodes on five cores, at half of their capacity, with programs that take each core for a quarter of the time. Four runs each, in turn:

| | Hold p99, ms | Set aside; handovers; failed | Connections opened |
|---|---|---|---|
| af427d5 | 34, 41, 47, 52 | none | 12 |
| Before this work (two runs, earlier that day) | 68, 137 | 2 and 2; 1,857 and 3,671; 0 and 134 | 149, 229 |
| 26871d4 | 49, 49, 62, 77 | none | 54 to 73 |

That is 1.26 times af427d5, against a goal of 1.1. At 155c8af it was 1.28 times, 58 to 97 ms against 50 to 65, and again nothing moved. Without the noise it was 1.9 times, so the gap is not these rules' doing. Pauses of 25 ms on every node moved nothing. A freeze cost 228 to 260 ms, also 30 s after other nodes' pauses. Pauses of 200 ms do cause elections.

Forty two-core VMs under the full load had their CPUs nearly full, and a quiet hold p99 of 36 to 70 ms, depending on the hosts. At 2a706e8, **30 minutes passed with no election and no node set aside,** as did 14 s of too many writes.
Two earlier fleets, with earlier constants, set aside five machines that we had not touched, in 13 minutes. Three of those really lagged by 40 to 300 ms for 3 s, one was twice as slow as the rest, and one fell behind in overload.
[The rehearsal](runs/rehearsal.md#with-the-present-rules) has the figures for lag.

**Failover at full load misses its 300 ms:** 328 to 588 ms in 20 trials, with a median of 400. Each election and the client's search take about eight round trips after the term, of 15 to 25 ms on those machines, where
a row waits up to 170 ms with no fault at all. A shorter term would undo the calm, so what is left is to save round trips.

At 5fcd9a4, with the present judge, another 40 VMs had a quiet hold p99 and p99.9 of 50 and 76 ms, and no election or set-aside in 200 healthy seconds. From 3 s into a fault on one machine they were 58 and 88 ms with 10% loss,
64 and 97 with 100 ms of delay, 79 and 140 with short pauses, and 60 and 89 with a lack of CPU. The first two were set aside within 1.7 s. Four freezes cost 315 to 399 ms. **But 14 s of too many writes set four nodes aside,** whose syncs
then took 43 to 129 ms, and caused 51 elections with half a lease of grace. So overload is not calm on every fleet. The remedy is not another rule: once nodes [sent fewer packets](the-wait.md#fewer-packets), the same flood moved nothing on a third fleet.

| `tutti scenario` | Measured | Goal |
|---|---|---|
| `restart --writes 36000`: longest wait | 20 and 21 ms, against 12.6 and 6.4 quiet | twice quiet |
| the same, when one node exits during another's handovers | 23 ms | 100 |
| `rebalance --nodes 40 --add 8`: hold p99 | 1.44 and 1.45 times quiet | 1.5 |
| `cutoff --writes 300`: a link that is cut | 223 ms | 500 |

## The count

An independent review counted as before, at the first version: **57 mechanisms for 70, 30 of them dampers for 39, and 104 constants for 133.** The goals were 40 and 80. A second review counted 58, 29 and 107 at 155c8af.
Since then two ways of leaving a source have become one, and the norm has gained a memory. The page has 28 rules, because each holds about two mechanisms. The client has 11 of the 57. We tried to simplify two of its rules, and put both back:

- A fixed breadth of search, in place of eagerness and its limiter, sent more polls than `client.TestFrozenLeader` allows.
- Races for a path at a fixed pace were followed by collapses of `chaos.TestSlice` on half a core, 2 in 43. We blamed the races, but then saw 1 in 64 with the old pace, and 2 in 64 before this work. So that was not shown.

To see what else could go, we switched eleven mechanisms off, one at a time, and ran the simulator's scripts and fixed seeds:

| Without | What failed |
|---|---|
| Passing over a follower that trails | A handover waits for it |
| Ending probations when half are aside | Three nodes of five are aside at once |
| Keeping a leader of last resort | Nothing at first; with no grace, nobody leads |
| Doing without a source that is set aside, or silent (two mechanisms then, and one now) | A stuck leader keeps its ensemble out for over 2 s |
| Prolonging support while deaf; terms for distance | Paused nodes replace each other; no lease holds over a long link |
| Longer pauses between seals, the pace of probes, and tokens kept for first choices | Nothing. They bound work, which the simulator does not charge for, so that is no evidence, and they stay |

So we found no way to 40 that keeps the outcomes which the tests demand.

From the page alone, the second review predicted six faults, two of them with a time that was off by 0.1 s. The first predicted four of five. The fifth, a deaf leader that is set aside as it heals, showed a rule that the page had left out.

## What reviews and seeds found

- **Candidates fetched from a stuck leader for ever** if two other members were slow or dead, since they avoided all suspects or none.
- **A node never returned** while its first ensemble had no majority, or if an earlier test had been left unfinished (seed 273509).
- **One slow node hid the next,** by raising the norm. Leaving the accused out of it then let a judge accuse everybody for ever (seed 380262).
- **A node with many leaderships resigned before it had handed them over,** and a handover on slow disks timed writes out.
- **Seven deliberate bugs were no longer caught,** and three deleted tests had also guarded outcomes. Five of those bugs are caught again, one only together with another, and one had become harmless.
- **Not a bug in the system:** seed 201632 reported an election without a quorum. A voter had consented to `--resume-after` and then been given an old disk, and the checker forgot the consent with it.

## The rules in full, in release 0.3.0

These are all the rules that move a leadership or time an election. Safety rests on none of them. D is the lease period, and times are for the default, 350 ms.

**A leader that falls silent** (`lease`)

1. A heartbeat wins support for 5/8 D, or 219 ms. So a stall of up to 175 ms costs nothing, and a dead leader's followers are free after 219 ms at most. If a round trip in the last 2 D
   took more than about 110 ms, the term is D, so that the sender keeps its lease. It is also at least twice the longest gap between the sender's heartbeats in the last 32 D, or 11 s, and it is D for 256 D after the link has held one up by 110 ms. It is never more than D.
2. A node's own pause is held against nobody. While it hears no neighbour at all, it prolongs its support, up to D. For D/2 after a pause of more than D it does not stand, and finds neither its leaders stuck nor its disk stalled.
3. A node asks for no support from a neighbour that it cannot hear, nor from anybody while a sync has taken 2 D. A leader stops when it has had no lease for D.
4. Nobody waits for a node whose term has run out, or hands it anything.

**Who stands next** (`protocol/succession`)

5. One member at a time has the *turn*: the leader, its heir, or the last candidate that was given a promise. An heir is left undisturbed for D/5, and a candidate for D after its last request.
   Meanwhile nobody else stands, and other polls are refused.
6. A member that loses the turn, for whatever reason, *rests* for 8 D, or 2.8 s. If it loses the turn again within twice that time after its rest, the rest doubles, up to 90 s. Choosing another preferred leader ends all rests.
7. Members stand D/5 apart, in the ensemble's fixed order, with the preferred leader first. Those that are not fit (rule 12) come after those that are. Those that rest come after both, in the order in which their rests end, and whoever had the last turn is last.
8. A candidate first polls, and asks again ever more slowly. It gives up when it, or its first seal, has got nowhere for 2 D, plus two syncs of its own disk and two of the slowest other member's.
   Heartbeats say how long those take. While a promise may still be waiting for its disk, it goes on asking those that have confirmed, so that they leave it the turn.
9. A candidate that is far behind, or has no room for what it would copy, gives way once. In the first case it asks the peer with the highest mark to stand at once.
10. A candidate leaves a source that is set aside, or once one that has sent nothing for D, as soon as the other members have confirmed as a quorum.
11. A node may start 256 campaigns at once and then 100 a second, but one that it wins does not count. So thousands of elections cannot swamp a node that is short of CPU.

**Handing over** (`ensemble/handover.go`). A handover holds new writes back, lets the rest commit, stops, and releases the followers with the name of an *heir*, which stands at once. If the writes have timed out without committing, it stops all the same.

12. A leader hands over if a change of view is removing it, or if its node is not *fit*: it is stopping, draining, full, or set aside. The heir must be fit and in step. If there is none, the leader stays.
13. A leader hands over to the preferred leader once that has been fit for 4 D, and does not rest. It also hands over for the sake of a *stranded* member (`ensemble/stranded.go`): one that is unproven or
    being added, and whose repair has got nowhere for 4 D and two of its syncs, while no other repair of it by this node has taken a step of 16 KiB. It asks its followers in turn to probe that member (rule 17), and the heir is one that gets a probe back, or any if three requests get no answer at all.
    A member sends none while its node has copied 4 KiB at once in the last 4 D. A node asks about one member once in D until a follower has got through, and at most 100 times a second in all.
    If the leader cannot even hear the member, the heir is a follower that passes on its polls, once those have gone on for 4 D.
    If no follower that is fit gets through, one that is only draining or just full *stands in*. Despite rule 12 it keeps the lead while the repair takes a step in every 4 D and two syncs, for 256 D at most.
    A peer whose leadership ended with an unproven member stranded does not offer itself for that member's sake for 256 D, unless the member restarts or the view changes. That doubles with each failure, up to 4,096 D, or 24 minutes.
14. A follower that trails the commit by over D/4 is passed over for 4 D, like one that rests. A leader that must leave takes such an heir only if there is no other.
15. A leader that learns of a higher promise hands over to itself, in order to get a higher epoch.
16. A node makes at most 1,500 handovers a second, or 150 if they are only to preferred leaders. Seals for a follower that has come back share that pace.

**A node that is stuck or slow** (`ensemble/stuck.go`, `protocol/health`)

17. A leader is *stuck* when it has waited D for a quorum, for word of its successor, or for members with room. Commits of writes that have already timed out do not end that wait. Its heartbeats say so, and each follower then *probes* the others with a write that is as large and changes nothing.
    A follower whose probe reaches a quorum without the leader waits D more, or twice what the probe took, and *objects*. The wait for the disks does not count in that, if the leader says that nothing has got on for D and two syncs. When nobody could do better, nobody objects. A node's probes take at most 8 MiB a second,
    and if its data takes more than D to every neighbour and back within 8 D of a probe, it sends none for 8 D.
    If the leader would [withdraw](../docs/protocol.md#writes) its writes, and no quorum even of unproven members has acknowledged them, a probe takes answers from unproven members too, since the election will prove them. If nobody objects, and some member is up but unproven, such a leader withdraws
    and hands over to itself when nothing has got on for 4 D and the syncs of rule 8.
18. The root's leader may have nothing to write because no report reaches it. So its followers pass on the reports that come to them, and ask it to start a round, in which it can get stuck.
19. In each *round* of D/2, a node takes two measures of each neighbour. Its *lag* is the mean of two round trips, that of its heartbeats and that of a ping behind its data, plus an eighth of its time for a sync. The shortest round trip
    to its zone does not count; for another zone, that is the shortest of the last two to four minutes, but at most 20 ms more than the shortest ever. Nor does the time for which the neighbour held a stamp, up to the usual gap between its own. A ping that is not back after two rounds counts with its delay so far. Its *loss* is the share of packets that TCP has sent again, in the worse direction.
20. The *norm* of a measure is the mean over 16 rounds that half of the neighbours stay within, leaving out those that are accused, unless all are. It is never below its own average over about 64 rounds, or since this node was last found slow.
    The *limit* is four times the norm, plus 5 ms for lag or 3% for loss. A neighbour gets 5 ms more for each 20,000 requests that it serves in a second.
21. A node *accuses* a neighbour while its mean over 16 rounds is beyond the limit, and so were six of those rounds, or four for loss. For lag, it takes four more for each round in which a typical neighbour
    is beyond the limit and 20 ms, up to twelve. So a hiccup of 0.7 s is never enough, and steady lag is found in 1 to 2.5 s. A neighbour that has been silent for D starts with a clean record.
    Each node also says what its links lose together, leaving out those that lose four times as much as a typical one. It is accused if that is beyond the limit in six rounds and in the mean, and the accuser's own link has lost anything.
22. A node that hears an objection, or accusations from most of the neighbours that it has heard in the last D, *sets itself aside*. It has the time that its handovers take at full pace, and D more; after an objection it has none. Then it asks for no support for 3 D, which ends whatever it still leads; its stuck leaders stop at once.
23. A node that is set aside is not left undisturbed as a candidate, and its polls are refused, unless every member that can be heard is set aside too, or the ensemble has had no leader for 8 D. A leader that only seems to be back, and sends nothing, does not start those again. If it is elected after those 8 D, it keeps the lead for another 8 D.
24. It returns after a *probation* of 10 s in which most neighbours did not accuse it, if one probe of its own then reaches a quorum in time. That has 64 KiB, or the size of the write that was stuck. If it fails, the probation begins again.
    A probation doubles, up to 160 s, if the node is set aside again within 160 s of its return.
25. While a node and its neighbours that are set aside make up half or more of it and its live neighbours, it skips its probation.

The root only chooses the preferred leader, when an operator names one or when it evens out the leaders. Failover does not need it.

**The Go client** (`client/sweeper.go`, `poller.go`, `path.go`)

26. When a connection has owed a reply for 40 ms, the client holds new calls back from it, and asks the ensemble's other peers who leads, every 10 ms. A call moves as soon as it has a new leader.
    A write that was sent is given up only when it can no longer start, which is 200 ms after it was sent. If its node has answered anything along that path in the last 200 ms, it is waited for until its connection has been silent for 1 s. For 200 ms after news of a leader the client asks about four ensembles at once.
27. After 60 ms without any reply from the node, it pings it on a connection that it keeps. If 200 ms more pass in silence while another node answers, it dials a tunnel through that one. It takes the tunnel if a new direct connection is not as quick.
    The pause between tunnels to one node doubles up to 2 s, and a client dials at most four in vain in any 4 s. After a login has failed, all connections to that node share one pause, which doubles up to 1 s, or 200 ms if the node was not reached.
28. It leaves a tunnel when a direct connection has promptly answered five pings in a row.
29. It logs in at a node on one connection at a time. Calls that have waited 40 ms for that go on another connection to the node, if one is open; after so slow a login the next waits up to ten times as long.
    Once it has searched for 600 ms, and answers are over 5 ms late, it rests between searches: 1,000 times the excess, divided by its calls under way, and at most 500 ms.
