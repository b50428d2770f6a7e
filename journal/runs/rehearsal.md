# The rehearsal

Brightgate's on-sale at its real size, on 200 machines, with five things going wrong during one sale, at commit `d0400a2`.
**No answer was wrong, in 325 million.** [Two earlier runs](#three-runs) had none either. That is much older code:
repair, expiry, clocks, moves, the store and leadership have all been rewritten since, and the run has not been repeated.

| | Target | Measured |
|---|---|---|
| Seats sold twice, holds lost, stale reads, timeouts undone | none | none, checked across all 15 generators; every seat audited |
| Views that went backwards | none | none in 9,657 answers of `/v1/views`; all 240 nodes agreed at the end |
| Rate | 1.5M reads/s; 60,000 compare-and-sets/s, 20,000 winning | 1.5M; 63,000, of which 20,400 won a hold |
| Winning-hold p99 | 2.5 times the echo's | 67.6 ms against 16.6 ms: **4.1 times, missed** |
| Seats writable after a machine fails | 1 s | 0.49 s (freeze), 0.50 s (power cut of the root's leader), 0.88 s (a whole zone) |
| The sale resumes after the last restart | 15 s | every ensemble serving in 2 s; the last row answered in about 6 s |
| 40 machines added | 500 ensembles moved | 2,606, in 15 s, with no failed request and no election |

The miss is [mostly one generator's](#what-went-wrong). The design's own aims for a data-centre network, hold p99 of 10 ms and read p99
of 2 ms, are below this network's floor.

![Waits and rates through the sale](rehearsal.png)

| Phase | s | Reads/s | Writes/s | Holds won/s | Hold p50 / p99 / p99.9, ms | Read p50 / p99 / p99.9, ms | Not applied | Unknown | Longest outage, ms | Elections |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| cold start | 11 | 1,500,038 | 63,001 | 23,130 | 15.0 / 61.4 / 92 | 15.4 / 31.5 / 79 | 0 | 0 | 184 | 0 |
| quiet | 29 | 1,500,000 | 63,000 | 20,398 | 14.7 / 67.6 / 160 | 15.4 / 70.7 / 152 | 0 | 0 | 506 | 0 |
| a leader of 103 ensembles frozen for 8 s | 23 | 1,500,018 | 62,991 | 20,356 | 14.6 / 60.4 / 111 | 15.2 / 67.6 / 145 | 0 | 207 | 488 | 103 |
| the root's leader without power for 8 s | 20 | 1,500,003 | 62,999 | 20,334 | 14.5 / 39.4 / 61 | 15.1 / 41.0 / 67 | 0 | 28 | 501 | 21 |
| a zone cut off | 15 | 1,500,166 | 62,917 | 20,347 | 14.1 / 56.3 / 211 | 14.1 / 74.8 / 549 | 0 | 1,247 | 877 | 808 |
| the zone healed | 18 | 1,500,000 | 63,000 | 20,290 | 15.0 / 77.8 / 133 | 15.5 / 79.9 / 124 | 0 | 0 | 265 | 0 |
| 40 machines added | 53 | 1,500,000 | 63,000 | 20,302 | 16.6 / 103 / 182 | 18.2 / 101 / 166 | 0 | 0 | 452 | 0 |
| all 240 without power for 5 s | 13 | 1,233,006 | 49,921 | 13,452 | 197 / 4,915 / 5,046 | 446 / 5,833 / 6,619 | 3,649,867 | 8,928 | 12,079 | 4,097 |
| resumed | 28 | 1,496,676 | 62,860 | 20,159 | 17.4 / 688 / 1,802 | 19.2 / 770 / 1,835 | 0 | 0 | 12,247 | 0 |
| *bare echo* | 10 | | | | *9.2 / 16.6 / 24* | | | | *55* | |

Waits count from when a request fell due, and requests belong to the second in which they fell due. An outage is the longest
that one generator went unanswered on any row, and belongs to the second in which it ended. *Unknown* writes were each settled by a read.

Seen from outside the machines, the median used 67–71% of its cores and the busiest 90%, the network's tunnels included, and
no server held more than 5% of its 8 GiB. The largest `tutti` process, just after the sale, was 97 MB.

## Conditions

- 200 two-core VMs in five zones, and 40 more that were running but empty until they were added. No delay between zones.
  4,096 ensembles of five; the default lease, 350 ms; no TLS. The VMs' speeds differ by up to a factor of two, and their hosts
  had other tenants: over the 45 minutes that they ran, the generators' machines waited for their hosts for 5 to 44% of the time.
- 900,000 seats, one row taking 5% of the traffic and the rest skewed; 4.2 million holds won. Open loop, from 15 eight-core VMs.
- The VMs are joined by tunnels, and limited by packets. So each generator sends once every 20 ms, one packet of reads and
  one of writes for each node: about 13,300 packets a second. Getting such a burst out and back is most of the median wait.
- The echo ran just before the sale, on the same machines, in the same bursts and at that rate, while every server sent 1,200 a
  second to 20 others, in place of replication. Both rates are calculated from the load, and the echo's messages are only 64 bytes.
- A power cut kills the processes and drops what they had not synced. Cutting 240 machines took 1.4 s, and cutting off the zone 3 s.
- The generators' clocks were within 5 ms of each other, so the check across generators cannot see staleness shorter than that.

## What went wrong

- **One generator fell behind.** From the 20th second, its read p99 in each second was 80 to 250 ms, while that of the other
  fourteen, asking the same servers, was 15 to 36 ms. It sent a fifteenth of the requests, so it sets the p99 of the whole. Its machine waited
  for its host 27% of the time, but one that waited longer kept up, so that is not the whole cause. The figures above include it.
- **Clients recovered from the power cut more slowly than servers.** Every ensemble served 2 s after the last restart, but the generators had five
  seconds of requests waiting, and some ran up to 2 s late. Outages were back under a second 10 s after the last restart.

## Three runs

| Commit | Answers, none wrong | Quiet hold p99 / echo p99, ms | Longest outage, ms: freeze | root | zone | healing | growth | all cut for 5 s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `ae59d6f` | 324M | 15.5 / 11.9 = 1.3 | 514 | 593 | 1,233 | 9,416 | 659 | 9,857 |
| `dc542bd` | 326M | 38.9 / 22.5 = 1.7 | 552 | 524 | 755 | 172 | 316 | 14,059 |
| `d0400a2` | 325M | 67.6 / 16.6 = 4.1 | 488 | 501 | 877 | 265 | 452 | 12,247 |

The last two ran ten minutes apart on the same machines, and differ by one fix to handovers. The first ran on others. In it the network did not heal
all at once, and one generator could not reach the zone for 10 s more. At those commits *a client that could not reach a healthy
leader was not served*; it now [goes through another node](../client-paths.md). The [journal](../rehearsal.md) has more.

## Power cuts

Ten two-core VMs in five zones at `d0400a2`, busy with 60,000 reads and 12,000 compare-and-sets a second, had their power cut 54 times in 223 s: one
machine 17 times, one zone 25 times and all of them 12 times, each restarted a second later. The records were on other machines.
**Nothing acknowledged was lost**, none of 17 million answers was wrong, every seat was audited, and no view went backwards in 395 answers. The longest
outage was 5.8 s, with cuts as little as 1.6 s apart; 44,997 requests were not applied, and 38,631 writes had an unknown outcome.

After *every* machine has lost power, an ensemble waits for all five of its peers, since none can vouch for its own disk
([protocol](../../docs/protocol.md)). When a faulty script left two of ten machines down, more than half of the ensembles waited for
them. Restart every machine, or use `tutti recover --lost`.

Forty two-core VMs at `13fb280`, with 100,000 reads and 12,000 compare-and-sets a second from one generator, lost power on one machine once and on all of them
three times. Each time they were started again a second later. None of 10.6 million answers was wrong, and the longest outage was 3.2 s. Clients were back to normal about
two seconds after the processes started. In the one cut in which `status` caught the moment, the servers took 1.2 s of that.

## Ten minutes without a fault

The same forty VMs carried the full load for ten minutes, from five generators. The hold p99 was 16 to 22 ms with a tick of 20 ms, no request failed, the longest outage of any
slot was 186 ms, and no generator saw a wrong answer; their records were not merged. **Leaderships did move, although the aim is that none does:** nodes were set aside
14 times, all but once because their answers kept stalling, and there were 236 elections and 3,106 handovers. We did not establish whether the hosts really stalled those VMs.

## The fewest machines

The same load for 30 s at `d0400a2`, with no faults, no needless election and no wrong answer. Latency is that of the last 20 s.

| Servers | Generators | Carried it | Hold p50 / p99, ms | Read p50 / p99, ms |
|---|--:|---|--:|--:|
| **5 of eight cores** (5 ms ticks; four runs) | 10 | yes | 7.5–14.7 / 32–40 | 3.8–6.0 / 26–28 |
| 15 of two cores | 5 | yes | 28 / 109 | 14 / 213 |
| **10 of two cores** | 5 | yes | 36 / 130 | 17 / 248 |
| 7 of two cores | 5 | no: 91% of it | 60 / 160 | 30 / 3,539 |

Five is the least that ensembles of five allow. On quieter hosts, five eight-core machines had a hold p99 of 5.8 ms at `ae59d6f`. On these
five, run alternately with `d0400a2`, that commit answered only about half of the reads, three times out of three.

## Twenty freezes on 40 machines

Forty two-core VMs at `a1e68a8`, when the default lease was 500 ms, under the same full load from five generators (about 60% CPU).
Every 12 s one machine, leading about 102 ensembles, was frozen for 8 s; once it led the root too. No answer was wrong, and no
request failed except 1,793 writes whose outcome had to be read.

| | Target | Measured |
|---|---|---|
| Outage through the Go client, in the second of each freeze | 1 s | 512–576 ms |
| Elections | one for each ensemble led: about 2,049 | 2,052 |
| Hold p99 on the other ensembles, in five trials | at most 1.5 times the quiet 23.8 ms | 21–28 ms while frozen, 16–30 ms on waking |

There were also eight stalls of 1.0–1.2 s in the 285 s. They look like the network's, but two came in the second after a freeze,
and the record cannot tell the causes apart.

## Lag on 40 machines

Forty two-core VMs and four generators, at 24,000 requests a second, of which 920 are writes. Each fault lasted 15 s, and was tried once in each run. No answer was wrong in over 21 million, checked across
the generators. The VMs are joined by tunnels, and their speeds differ. Run A was at `1be885f`, with five zones; run B had the margins of `abbc060`, and three zones of 16, 16 and 8 machines.

The figures are the hold p99 / p99.9 over all seats, in ms. A sale keeps its figures by the second, so they count from about 2.4 s after the fault began in run A, and from about 2.2 s in run B.
**Counted from exactly 2 s, several p99.9s would miss,** since the second before still has waits of hundreds of ms. Each figure rests on about 4,500 holds.

| | Earlier, at `af427d5` | Run A | Run B | Set aside after, s |
|---|--:|--:|--:|--:|
| *quiet; the target is twice this* | 7 / 12 | 8.6 / 13.3 | 8.3 / 13.1 | |
| one machine sends 100 ms late | p99 205 | 9.0 / 12.2 | 9.0 / 15.0 | 1.1, 1.4 |
| sends 20 ms late | | 9.1 / 15.4 | | 1.2 |
| sends 10 ms late | | **25.6 / 28.9** | 8.6 / 15.1 | never, 1.3 |
| loses 10% of its packets | p99.9 786 | 9.2 / 13.1 | 9.1 / 13.1 | 2.5, 1.7 |
| has 1 Mbit/s | p99.9 311 | 8.7 / 13.4 | 9.1 / 12.9 | 5.1, 8.8 † |
| has a disk of 50 operations a second | unharmed | 7.5 / 10.2 | | 1.2 |
| is starved by eight spinning processes | | 9.7 / 13.2 | 7.5 / 10.9 | 2.1, 2.4 |
| has a quota of 5% of a core | | 8.7 / 12.0 | | 2.1 |
| pauses for 100 ms three times a second | | 8.2 / 10.9 | | 1.5 |
| a zone of 8 sends 100 ms late | | 12.4 / 18.9 | | 1.1–1.3 |
| a zone of 16, with two of every five peers, does | | | 12.3 / 19.5 | 1.2–1.8 |
| a zone of 8 loses 10% | | 10.2 / 17.4 | 8.8 / 15.7 | 1.6–2.6 |
| has 1 Mbit/s on each machine | | 10.0 / 16.4 | | 4.9–5.6 † |
| is starved of CPU | | 10.2 / 13.6 | | 1.8–3.1 |
| has slow disks | | 9.7 / 14.0 | | 1.2–1.4 |

† Such a machine's heartbeats are so late that it loses its leases first, like a dead one. Requests that were sent to it before that waited up to 2.3 s.

Each machine led again about 17 s after its fault had ended, or 27 s after a second fault. No machine that was well was set aside. A program that ate one machine's memory did it no harm in 35 s,
so memory pressure has only been imitated, by `tutti scenario lag`.

Run B also measured these:

| | Target | Longest outage of a row in each trial, ms |
|---|---|---|
| a machine is frozen | 250 | 165, 181, 220, 238, **392** |
| its process is killed | 250 | 159, 161, 162, 173, 173 |
| one generator is cut off from one machine | 500 | 158, 175, 270 |

No leadership moved in three healthy minutes at a million reads and 42,000 writes a second, which is about what the four generators could send, except for the return of a node that had been set aside before.
Thirty minutes were not tried. In overload, one machine was set aside in 70 s, against a target of none; [the journal](../slow-nodes.md) has those runs.

Five two-core VMs at `8896b23`, at the same 24,000 requests a second, had a quiet hold p99 / p99.9 of 4.6 / 7.7 ms. From 2.2 s after one of them began to lag, it was 4.9 / 7.8 for a delay of 100 ms,
7.6 / 10.8 for one of 10 ms, 5.9 / 9.1 for a loss of 10% and 7.2 / 10.9 for 1 Mbit/s. In the 23 s after that last fault had ended, the p99.9 was 199 ms, which we did not trace. No answer was wrong.

## With the present rules

The sections above are from before the rules of leadership were [redesigned](../few-rules.md). The rules have been mended in several places since the runs below. These are from 40 two-core VMs in five zones and five generators, at the full load, which nearly fills their CPUs.
No generator saw a wrong answer; their records were not merged.

At `2a706e8`, 30 healthy minutes had no election, no node set aside and no failed request. The hold p99 was 63 to 68 ms, and the longest outage of a row 587 ms. Ten freezes and ten kills
each caused one election for each ensemble that the node led, and outages of 328 to 588 ms.

At `0d0e1a5`, with ten generators, four freezes cost 291 to 435 ms, and 14 s of too many writes caused no election, set-aside or failed request of the sale. Its hold p99 went from 53 to 148 ms.

Another fleet had these lags, once each, on a build from just before `3a41207`, which was about 0.3 s slower to judge, and had a margin of 2% for lost packets. The figures count from 3 s after the fault began.

| | Hold p99 / p99.9, ms | Set aside after, s |
|---|--:|--:|
| *quiet; the target is twice this* | 36 / 63 | |
| one machine loses 10% of its packets | 48 / 88 | 2.3 |
| sends 100 ms late | 42 / 64 | 1.6 |
| has 1 Mbit/s | 53 / 84 | it lost its leases first |
| is starved by eight spinning processes | 50 / 84 | never |
| pauses for 100 ms three times a second | 56 / 123 | never |
| has a disk of 50 operations a second | 55 / **256** | never; a sync stalled, and it lost its leases |
| a zone of 8 loses 10% | 59 / 92 | 2.2–2.4 |
| a zone of 8 sends 100 ms late | 67 / 108 | 1.5–1.7 |

## Other faults on 10 machines

Ten two-core VMs at `d4d3945` (lease 500 ms), busy with 60,000 reads and 12,000 compare-and-sets a second, gave no wrong answer through these:

| Fault | Longest outage |
|---|--:|
| a zone cut off from everything | 633 ms |
| a zone cut off from other nodes, but not from clients | 674 ms |
| all that one machine sends is lost | 579 ms |
| one disk capped at 10 operations a second | 67 ms |
| one clock set an hour ahead, and back | 278 ms |

[bench/fleet](../../bench/fleet/README.md) says how to do it again.
