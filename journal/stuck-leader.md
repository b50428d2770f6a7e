# A leader that heartbeats but cannot commit

Many of these rules have since been [replaced](few-rules.md).

## The problem

An independent audit let one switch port fall from an MTU of 9000 to 1500. Heartbeats are small and have their own connection, so the node
kept its leases. One value of 2,000 bytes then stopped an ensemble until somebody killed the node, and `status` named nobody (an earlier
measurement). No test had noticed, because the simulator judged progress only after its faults had ended, and every fault in chaos hit
heartbeats too.

The hard part is not noticing. It is that "I cannot commit" looks the same from the leader whether its own link is broken or every disk
is slow, and in the second case an election only adds to the load.

## Options

Only the last was built. The others were reasoned about, and each fails a case that is now a script in `sim/stuck_test.go`.

| | Why not |
|---|---|
| The leader stops after a timeout | In overload every leader stops. Its release may be lost with its other data. And it is first in the succession, so it wins again. |
| Pad the heartbeats, or send them on the data connection | It sees sizes or connections, but not kinds. Leases would wait behind repairs, which is what the second connection is there to prevent. |
| Followers watch for writes that do not come | A follower that receives nothing cannot tell a stuck leader from an idle one, and one whose acknowledgements are lost sees nothing wrong. |
| **The leader says that it is stuck, and a follower proves that it could do better** | Chosen. |

The proof is a race. The follower's probe starts later than the leader's write, is as large, and waits for the same disks. If it reaches a quorum
without the leader, and the leader is still stuck a lease later, the difference is the leader. No threshold says what "slow" is, so there is none to tune.
The probe is a `Write` of no epoch, not a new kind of message, so that whatever loses writes loses probes.

The whole node is set aside, not one ensemble, because support is given between nodes and because its ensembles share their connections.
It is the node that acts, on a neighbour's word; support is granted in one place (`deservesSupport`), where a neighbour could also refuse it unasked.

## Results

At the default lease, against a target of 2 s. The machine was shared.

| | Command | Until writes are taken again |
|---|---|---|
| Simulator, nine kinds of loss | `go test ./internal/sim -v -run CannotCommit` | 0.79 to 0.80 s if its release arrives, 1.14 s if not; no second change in 70 s |
| Real processes, one or two victims, six times each | `tutti chaos --each --seeds 6 --faults data-cut,small-mtu,kind-loss` | at worst 1.21, 1.32 and 1.22 s |

In six scripts in which nobody could do better, such as syncs of 650 ms on every disk, nothing moves in 30 s. On five real nodes that shared four cores with their load, and were offered
over twice what they could take in values of 100 bytes, 64 KiB and 500 KB, none was set aside. With the large values there were elections all the same, whose cause we did not trace.

Two scripts lost their edge, which only their deliberate bugs showed. A candidate that starts again never reached the flaw F1, and a leader that is set aside frees
its followers without F9's query. Both scripts now close that way out.

## Slow heirs

A handover waited a quarter of a lease for its heir, gave up, and chose the same heir again. So one slow disk kept a stopping node from ever
leaving, and a slow preferred node held writes back every 0.8 s. A leader now times how far each follower trails the *commit*, and passes over those that a handover
would not wait for. With one disk at 200 ms a sync the leader leaves within 20 ms, and no write waits for the slow preferred node. With all
five that slow, a leader that must leave doubles its wait, and is gone in 1.2 s.

## What the new checks found

Half of all seeds now end with 48 leases of faults that do not heal (`sim/endure.go`). With the mechanism above in place, the fixed slice of 1,500 seeds passed at
once, and we nearly believed it. Of 40,000 seeds, 42 failed. [bugs.md](bugs.md) lists the causes: none was in the new mechanism, and most were in elections and handovers.
Then the new repair arrived, whose first replies are small enough to pass a broken link. Followers took that for progress and ignored probes for two leases,
and 11 of 40,000 seeds were too slow. They now wait one. Those seeds then passed, and 4 of 40,000 fresh ones failed, which gave two more entries there; 60,000 gave a third.
At d6f0b6c, `go test ./internal/sim -run 'Seeds$' -from 110001 -seeds 60000` has no failure. Each large run found something rarer, so a larger one may too.

The check was wrong four times, and was corrected:

- Its client asked removed nodes for the way, at random. It now asks the ensemble's peers in turn.
- A node given up in the storm, and not yet replaced, was not counted among the faulty. So two of three were.
- It counted each ensemble's first leader as a change of leader.
- It did not count a write that was acknowledged after its deadline, which the Go client does. That showed in one seed, where a leader could reach a
  quorum only through a slow disk and took up to 2.4 leases for each write. Such a leader limps but is not stuck, and stays.

## What is left

- A fault that spares writes and acknowledgements, and loses only an election's messages, is invisible to probes. That node is tried again as heir after 2.8 s, then
  twice as long each time, up to three minutes. A node that is set aside again soon after its return likewise needs twice as many tests.
- A probe's quorum leaves the leader out. If the others need the leader to make a quorum, it stays.
- A change of view that begins while a member is faulty can stop an ensemble of three: the new list then has one faulty peer and one unproven.
  We saw this only with a second node lost, which is beyond a minority. The root avoids it for members that are down, but does not know who is set aside.
- A root leader that loses only its gossip goes on leading. Gossip shares the data connection, so no real fault that we know of does that.
