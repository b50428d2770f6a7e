# The Go client: going round a cut, following new leaders, and coming back from an outage

Figures are from four cores of a machine with a load average of 80 to 170, so they show directions, not what a fleet would see. "Before" is the
client just before a5b1ee4. Options without figures were only reasoned about.

## A client that cannot reach a healthy leader

In the [rehearsal](rehearsal.md), one generator lost a zone's seats for 10 s, since nodes only redirect.

| Option | Verdict |
|---|---|
| A peer forwards each request | it needs queues, retries and the caller's role between nodes, and every kind of command has to be taught |
| A tunnel of bytes, with TLS from end to end | the far node cannot tell that it is a tunnel, so nothing stops chains, or writes without deadlines |
| A tunnel of bytes, which the middle node announces before it passes anything on | chosen |

The client logs in and reads the clock at the far end, as on any connection. So the ensemble's protocol is unchanged, and the simulator has no tunnels: to it
they are a slower link. The middle node can hold a hang-up back, so the far node treats a tunnel's client as gone from the start, which refuses just the writes
that have no deadline.

Silence does not say whether the node or the path is at fault. So the client races a new connection on the present path against tunnels, each with a login and four
pings, and changes only if a tunnel wins by 40 ms, or by half its own time if that is more. A frozen or overloaded node is no quicker through another. The same rule serves for cuts, refusals and slow paths.
Calls on the old path are treated like those of a replaced leader, so there is no new rule about sending again.

`tutti scenario cutoff --writes 300`, ten nodes, three trials in two runs. Before, the wait was the whole cut (an earlier measurement).

| The link | Longest wait for an acknowledged write, ms |
|---|---|
| loses both directions, requests, or replies | 281, 274, 277 |
| is reset, and refuses new connections | 354 |
| is cut before the first contact | 142 |
| delays replies by 100 ms | 129, and then 2 |

The target is 500. Most of the wait is the 250 ms that a write on the broken path has to start in. Tunnels were gone 0.9 to 1.1 s after the healing. The scenario's relay
holds bytes back. Packets really dropped by the kernel, and partial loss, were not measured.

**A wrong guess:** we added a guard against the middle node saying `GOODBYE`. Its deliberate bug was not caught, because that is said only before a tunnel starts. The guard went.

## Finding new leaders

The client asked one peer every 10 ms, and acted on the answer at the next tick. But a failed node's ensembles are known at first only to their own peers. Now news starts
the next round at once, and that round asks about four ensembles. A node that is slow to name peers is replaced after 10 ms, not 40. News that goes on for over
200 ms ends the hurry, since it then comes from a cluster that is busy enough.

`tutti scenario follow --nodes 20 --ensembles 2048 --writes 300`, ms from an election until a waiting read is answered, over frozen and killed leaders:

| | Median | p90 |
|---|---|---|
| before, two runs | 17 to 29 | 38 to 60 |
| after, four runs, as the last details changed | 4 to 20 | 14 to 62 |

The median meets the aim of 20 ms, and the p90 does not. In traces of slow cases the client learned the route 20 to 45 ms late, while twenty nodes held their elections on three cores.
Having nodes push routes was not tried.

## After every machine has restarted

We suspected back-off, dialling and the limit on writes. It was the backlog. With 40 nodes at half of their capacity, the client sent five seconds of waiting calls at once,
and for 4.5 to 7 s after the last election it served at full speed with hardly a call on time. A queue that is served in order, with half of the capacity to spare, lasts as long as the outage did.

So we gave calls older than 500 ms their own connections, with about a thousand under way, the newest first. **At first that gained nothing,** for two reasons. The generator got so little
of the shared cores that it fell 6 s behind, so the scenario now leaves it a quarter of them. And looking through long queues for timeouts and new routes took up to 46% of its CPU, so
that was then done less often during a backlog.

`tutti scenario blackout --nodes 10 --ensembles 1024 --writes 3000 --watch 8s`, three trials each:

| | Seconds from the last election until new requests are on time | Requests failed, unknown or not sent |
|---|---|---|
| before | 1.1, 3.0, 3.4 | 528,000 |
| after | 2.0, 1.7, 2.5 | 921,000 |

There the target of 1 s was missed, the gain was within the noise of three trials, and it had a price: more of the backlog timed out. With 4,096 ensembles, later runs gave 0.2 to 3.2 s against
2.2 to 6.0 s, but there three cores were too few for the nodes, whose elections took anything from 4 to 34 s. Forty nodes did not settle on three cores at all.

**On a quiet machine it gained nothing, so it is gone.** We ran the client with and without it in turn, three runs of two trials each, on 32 cores that did nothing else.
The command is `tutti scenario blackout --nodes 20 --writes 12000 --trials 2 --watch 11s`, which offers 312,000 requests a second.

| | Ms from the last election until new requests are on time: median, and every trial | Thousand requests failed, unknown or not sent in each run |
|---|---|---|
| with a backlog of its own (13fb280) | 343: 293, 393, 60, 173, 558, 486 | 2,893, 2,857, 2,885 |
| in order (kept) | 325: 333, 317, 248, 438, 421, 180 | 2,789, 2,798, 2,787 |

Both meet the target of 1 s in every trial, and the simpler client fails 3% fewer requests. Most failures are those of the 5 s for which every node is down.
We did not measure this cluster's capacity, so a fleet with less to spare may take longer, as the starved machine above did. The mechanism is `client/backlog.go`,
from f8976c1 to 92a849a. Only its cheaper errors for timeouts remain.

## An overloaded node that then stalls

The limit on writes refused new ones for as long as the queue was long, even though the node had gone silent and another leader was coming. Now a stalled connection takes them. If the node answers
again and is still overloaded, they are refused then, unsent.
