# The rehearsal

Results, conditions and commands are in [runs/rehearsal.md](runs/rehearsal.md). The order was 100 processes on one machine,
10 VMs, 50 VMs with four of the five events, and then 240. No run gave a wrong answer, and none needed a change to the store.

## The generator wasted packets

The plan was one packet for each node and tick. On 40 servers at the full rate, a generator sent 200,000 TCP segments a second
(`/proc/net/snmp`, which also counts the tunnel's own). A worker handed its requests to the client 128 at a time, to keep its lock
short, and each lot woke the writers: three requests to a packet on 40 nodes, and it would have been one on 200. On five local
nodes that never showed. `58b446e` starts a tick's requests together.

| | Workers | Segments/s, generator | Segments/s, server | Server CPU | Hold p50, ms |
|---|--:|--:|--:|--:|--:|
| 128 at a time | 4 | 200,000 | 47,000 | 74–91% | 13.8 |
| a tick at a time | 2 | 52,000 | 29,000 | 55–64% | 7.0 |

The number of workers changed too, so not all of the gain is the fix's.

## Stalls with no fault

Quiet sales had outages of 0.5–1.4 s, and no election. The first guess was a lost wake-up in the client, since one generator
stalled while the others did not, and ten seconds of echo alone had shown nothing over 53 ms. So an echo ran *beside* a 45 s sale:

| Generator | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| longest read, ms | 263 | 259 | 271 | 508 | 177 |
| longest echo, ms | 197 | 254 | 256 | 455 | 144 |

`ss -ti` showed retransmissions on the tunnels' connections and on none of Tutti's. So it is the network, under the sale's bytes. A
stall on one path costs no election, because a lease needs only two of four neighbours: the default of 350 ms gave none that
was needless on 200 machines. It did on seven overloaded ones.

## Choices

- **Few large generators.** Packets are generators × nodes × ticks, so 15 generators have one worker each and a tick of 20 ms.
  The price is a burst of about 270 packets, and a bare echo with the same bursts has a median of 6.2 ms. Five servers with a 5 ms
  tick therefore show lower waits than 200 do.
- **63,000 writes a second.** At 60,000, the default mix settles at about 19,600 winning holds, short of the 20,000 required.
- **Checking on several cores.** The sale's records were 6.1 GB. Rows are independent, so `tutti bench merge` gives each core a share.
- **Clocks.** The generators drifted apart by about 2 ms a minute, and were 37 ms apart before the sale, near the 50 ms that the
  check can allow for. They were set from one machine first. `fleet clocks` gives a bound, not an estimate.

## Mistakes

- The first restart script took a dead process that had not been reaped for a live one, and left machines down. The sale was out for
  49 s. Those cuts are not among the 52, though their answers were checked with the rest.
- That looked like slow recovery, with eight of ten nodes up and most ensembles idle. It was the rule that after a restart of all
  its peers an ensemble needs all of them.

## The repeat that did not happen

The read path, the client and the root changed after `ae59d6f`, so the rehearsal was to be repeated at `0453978`. The procedure
and 51 power cuts passed on 11 VMs, but the 256 VMs for the sale itself could not be started. The published figures remain
those of `ae59d6f`. Nor could 61 VMs be had, for the full load on 40 servers at `3b7bcb3`, so that commit has not run on separate machines.

In its place, 240 processes on one machine went through the five events, once (`tutti bench --reads 150000 --writes 6300 --tick 20ms
--workers 1 --duration 130s`). That tries the root at full size, and no answer was wrong. Its waits are of no use: other tests
began on the machine about 23 s into the sale, and from then the generator could not keep its schedule. Median send lag was 7.3 s,
and the median read 7.1 s, so requests waited before they reached the client. Until then hold p99 was 11–73 ms, second by second.

## Two trials before the repeat

Both went through all five events, with the commands of runs/rehearsal.md. No answer was wrong, and no view went backwards.

| Commit | Two-core servers | Reads/s | Quiet hold p99, ms | Echo p99, ms | Longest outage, ms: freeze | root | zone | growth | all cut for 5 s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `52de5bc` | 15, and 2 added | 105,000 | 7.9 | 3.0 | 364 | 422 | 462 | 58 | 6,635 |
| `63215c2` | 29, and 5 added | 1,500,000 | 53.8 | 21.5 | 793 | 573 | 809 | 3,154 | 11,416 |

The second fleet was too small for its load, which came from eight generators: late in the sale its median machine used all of its
cores. The rate was held, but the rebalance brought 90 needless elections, 207 writes of unknown outcome and 20 s of slow reads.
It does not look like a regression: on 30 local nodes at an eighth of that load, the servers used 54.5 and 52.2 s of CPU in 15 s at
`ae59d6f`, and 55.7 and 50.3 s at `63215c2`. Ten of those machines only just carried the full load (hold p99 975 ms, 165 not applied).

At `52de5bc`, ten machines also had their power cut 54 times in 223 s, 12 times all together. Nothing acknowledged was lost, and the
longest outage was 3.3 s.

## The repeat

The 256 machines could be had later, and the sale ran twice on them: at `dc542bd`, and again at `d0400a2` because the simulator had meanwhile found a bug.
[runs/rehearsal.md](runs/rehearsal.md) publishes the second, which is the later code and had the worse tail. The 9.4 s after the heal did not come back
(172 and 265 ms), nor did the slow `rebalance --wait`.

**A scare.** Five eight-core machines had carried the full load with a hold p99 of 5.8 ms at `ae59d6f`. Now they gave 40, just after a round of speed work that had
been measured on one machine only. We suspected the raw socket calls. So we ran both commits alternately on the same five machines, each with its own generator:

| | Reads/s | Hold p50 / p99, ms |
|---|--:|--:|
| `ae59d6f` | 672,000; 781,000; 648,000 | 279 / 2,621; 266 / 3,310; 279 / 1,622 |
| `d0400a2` | 1,499,000 each time | 7.5 / 32; 11.6 / 36; 10.2 / 33 |

It was the machines, which were waiting 7 to 27% of the time for their hosts. Figures from two sets of VMs cannot be compared.

For the record, the first run, at `ae59d6f`:

| Phase | s | Reads/s | Writes/s | Holds won/s | Hold p50 / p99 / p99.9, ms | Read p50 / p99 / p99.9, ms | Not applied | Unknown | Longest outage, ms | Elections |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| cold start | 11 | 1,487,582 | 62,478 | 23,092 | 9.2 / 43.0 / 77 | 10.8 / 21.5 / 65 | 0 | 0 | 513 | 0 |
| quiet | 29 | 1,500,000 | 63,000 | 20,423 | 9.0 / 15.5 / 22 | 10.8 / 17.7 / 25 | 0 | 0 | 265 | 0 |
| a leader of 103 ensembles frozen for 8 s | 23 | 1,500,007 | 62,996 | 20,353 | 9.0 / 15.4 / 23 | 10.8 / 17.2 / 28 | 0 | 79 | 514 | 103 |
| the root's leader without power for 8 s | 20 | 1,500,004 | 62,999 | 20,371 | 8.7 / 14.7 / 20 | 10.5 / 16.6 / 25 | 0 | 35 | 593 | 22 |
| a zone cut off | 15 | 1,500,169 | 62,915 | 20,339 | 8.3 / 14.5 / 262 | 9.3 / 18.2 / 549 | 0 | 1,267 | 1,233 | 792 |
| the zone healed | 18 | 1,497,540 | 62,948 | 20,397 | 8.8 / 17.4 / 39 | 10.5 / 19.5 / 2,589 | 45,212 | 0 | 9,416 | 0 |
| 40 machines added | 53 | 1,500,000 | 63,000 | 20,361 | 9.6 / 18.9 / 27 | 12.0 / 21.8 / 29 | 0 | 0 | 659 | 0 |
| all 240 without power for 5 s | 13 | 1,251,145 | 53,021 | 13,505 | 15.6 / 4,981 / 5,112 | 129 / 5,440 / 5,964 | 3,383,424 | 18,562 | 9,857 | 4,178 |
| resumed | 29 | 1,489,377 | 62,554 | 20,103 | 10.4 / 25.3 / 46 | 13.2 / 27.6 / 44 | 0 | 0 | 355 | 0 |
| *bare echo* | 10 | | | | *6.2 / 11.9 / 19* | | | | *230* | |

Besides the one generator's 9.4 s, some links between servers never came back after the heal, as a bare TCP connection confirmed. That left 19 ensembles a peer short, and
`tutti rebalance --wait` took 65 s, waiting for handovers that could not finish.

## Left open

- A healed node takes its leaderships back when its peers can reach it, whether or not clients can. Waiting longer would have hidden
  this network's 10 s, but not a lasting cut. Only forwarding cures that, and it was not built.
- Past the limit, waits are uneven: on seven two-core machines the median read took 30 ms, and the p99 3.5 s.
- After a power cut of everything, the generators need 4 to 6 s longer than the servers. We did not find out how much of that is the Go client.
- `tutti rebalance --wait` is slow to give up on handovers across a broken link.
