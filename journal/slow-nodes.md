# A machine that limps

Many of these rules have since been [replaced](few-rules.md).

## The problem

A machine that stopped lost its leaderships in half a second, but one that limped kept them. An independent audit measured that on 40 VMs at af427d5 (earlier
measurements): against a quiet hold p99 / p99.9 of 7 / 12 ms, one machine that sent 100 ms late made the p99 205 ms; one that lost a tenth of its packets made the p99.9 786 ms;
and one with 1 Mbit/s made it 311 ms. The aim was twice the quiet figures from 2 s on, with nothing moved in a healthy or an overloaded fleet.

## Who judges

Only the last of these was built. The others were reasoned about.

| | Why not |
|---|---|
| Each node judges itself, by its commit times | It cannot tell its own fault from everybody's, and an idle node has no commits. |
| The root collects times and decides | The root's leader may be the slow one, and failover is promised without the root. |
| Each neighbour withholds support by its own opinion | One bad link would make its peers poll for ever, and would cost the leader one of the two failures that it can bear. |
| Race a probe against each slow write, as for [stuck leaders](stuck-leader.md) | It takes a write that is stuck for a whole lease. A write that takes 100 ms is over before anybody hears of it. |
| **Neighbours accuse in their heartbeats, and everybody counts the accusations** | Chosen. It needs no packet of its own while idle, and the slow node's opinion is one vote. |

The yardstick is the round trip within which half of a node's neighbours answer. With five nodes that is the second best of four, so two slow peers in one zone do not spoil it,
and a slow node's own yardstick is so long that it accuses nobody.

A stuck node asks for no support, and stands only after 2.8 s without a leader. We meant to treat a slow one alike, and saw while writing it that an ensemble which only that node can lead would then
go out again after each election. So a slow node is merely unfit, and its neighbours withhold support once, for a second.

## What we got wrong

- **Heartbeats alone miss a full link.** They have their own connection, and a fair queue, which is Linux's default, lets them pass the data. We noticed when the first bandwidth fault in the
  hooks had to be rewritten for each connection. Markers behind the data measure that now.
- **A thin link looks well when it leads nothing.** In the simulator a node with 1 Mbit/s passed the 16 KiB probes, returned, and was set aside again. Its probes are now 64 KiB.
- **Three times the norm is not enough in overload.** The rows below are 40 two-core VMs, with 16,384 requests under way from each of four generators.

  | Margins | Half of the requests are writes, for 30 to 70 s | 80% of the requests are for one row, for 30 to 40 s |
  |---|---|---|
  | fixed | 7 nodes set aside; about 500 elections and 1,600 handovers | not run |
  | widened by the spread of the norm | nothing moved | 2 nodes set aside, as the row moved from one to the next |
  | and by the node's share of the requests | nothing moved | nothing moved |
  | the same, after the margins were narrowed (see below) | 2 nodes set aside | nothing moved |
  | and widened twice as fast, as now; on other VMs | **1 node set aside** in 70 s, with 102 handovers each way and no election | nothing moved |

  In that overload the usual round trip was 17 to 45 ms, and the slowest nodes' 45 to 130 ms. We first meant to excuse a node whose CPU is busy. But the hot row's node used only 0.7 of a
  core, since its network was the limit. So the excuse goes by requests.
- **Faster heartbeats hide lost packets.** TCP sends a lost heartbeat again when the next one arrives, so a loss shows as a stall of one interval. When busy nodes began to send every 22 ms, that fell below
  the margin of 25 ms, which we lowered to 14 without measuring the old one. Even then only 9 of 16 neighbours saw the loss, after 2.5 s. With 12 ms over twice the norm, 12 of 15 did, after 1.7 s.
- **A margin of 5 ms missed a delay of 10 ms** on the VMs, which tripled the p99. Worse, some neighbours found a majority among the witnesses that they knew, and caused 51 elections, while the node
  itself found none. The margin is now 3 ms, and a node that disagrees needs two thirds against it.
- **A stuck node was found slow too,** because its probes were lost on their way, and then sat out a probation for nothing. Stuck nodes are left to their own tests.
- **A congested node cannot hand over,** since its releases wait behind its data. Its neighbours no longer wait for that: in a script its last leadership leaves after 0.2 s instead of 0.9.
- **A return for want of room counted as a relapse,** and a seed ended with a probation of 40 s. See [bugs.md](bugs.md).

## Results

[The rehearsal](runs/rehearsal.md#lag-on-40-machines) has the figures from 40 VMs. From a little over 2 s on, every lag that was tried left the hold p99 and p99.9 within 1.5 times quiet, except for the delay of 10 ms
before its fix. A node is set aside after 1.1 to 3 s, so from exactly 2 s the slowest cases still miss at p99.9.

On one shared and very busy machine, each cluster on four cores, with no healthy node set aside:

| `tutti scenario lag` | Commit | Of 16 figures, within twice quiet | The misses |
|---|---|--:|---|
| `--nodes 5 --pause 8s`, at half of capacity | before the margins were widened | 6 | up to 4 times; 10 times for lost packets, found after 2.6 s |
| `--nodes 5 --pause 10s --writes 2000` | 1afe0e4 | 15 | starved: p99.9 2.7 times |
| `--nodes 10 --victim zone --pause 10s --writes 1000` | abbc060 | 15 | thin link: p99 2.3 times |

In the first, even slow syncs missed, which harm no commit. So some of that is the machine's noise, or four nodes doing the work of five; we did not separate the two.

## What is left

- **In heavy overload a node is still set aside now and then,** against an aim of none. The margins that find a delay of 10 ms in a calm fleet are a little too narrow there.
- The margins are constants, chosen on one kind of VM. On hosts with noisier neighbours, a machine that stalls for 20 ms three times in a few seconds will be set aside.
- Near overload, lag of a few tens of milliseconds is not found, and neither is it on a node that serves many times its share.
- A pause less often than every two seconds is not found. Nor is a fault between a node and its clients alone.
- The bound of fewer than half holds for each neighbourhood as its node sees it, and can be passed for a round when several step aside at once.
- A node that lags only while it leads is tried again after 10, 20, 40 s and so on, and each try costs its clients a second or two. Handing it back a few ensembles first would cost less.
- The root does not know who is slow, so a rebalance still places peers there.
