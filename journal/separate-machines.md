# Release 0.5.0 on separate machines

## The questions

One machine has one disk, one kernel and no distance, so it leaves these open. Each was given the smallest cluster that can answer it.

1. **Does a power cut lose an acknowledged write or order?** [The last 28 cuts](overlapping-commits.md#on-five-machines) had no gateway and no feed, and always struck all nodes. Five servers and four machines for the load can answer it.
2. **Does one slow disk stay hidden, and does the shared morning pass, when each node has a disk of its own?** That takes five servers, and for the morning six generators.
3. **Do writes and orders grow 7 times from 5 machines to 40?** Earlier runs had [a flaw in the placement](where-the-time-goes-now.md#shows-that-shared-five-nodes). That takes 40 servers and ten generators. We go to 200 only if it stays open whether they hold 600,000 writes a second.
4. **Does the bad day hold with real delays between three sites?** That takes 15 servers and four machines for the load.

A fifth came out of the second. **Why did handing over from a slow disk stall orders, when slow syncs alone do not on one machine?** Five servers can answer it, with the program and its log first on that disk and then in memory.

## The answers in short

1. **Nothing acknowledged was lost in 141 power cuts.** One audit failed, because its client broke the rule of `KEEP`.
2. **A slow disk is hidden, but handing thousands of leaderships over from it is not.** We found one cause, and orders still stalled in one trial of two after its fix. **The morning is missed:** these machines cannot carry its load, and their bare round trip alone breaks its limit.
3. **Writes grow 7.5 times, and orders 2.6 to 3.7 times.**
4. **The bad day gives no wrong answer, and meets four of its seven lines.** It misses the p99, the peak and the lost zone. A sell-out stalls orders for over 10 s, and so can the copying that follows a zone's loss.

All this took 205 core-hours.

## The machines

They are virtual, and their traffic goes through tunnels on their own cores, which is slow. Servers have four cores unless a section says otherwise.
**Their hosts were busy.** Under load, the median server lost 3 to 35% of its time to other tenants, and the worst 50 to 70%. On the 40 idle servers a bare round trip took 3.0 ms with a p99 of 24, and a bare sync 0.7 ms with a p99 of 10. So no time here says what a real network would give.

## Power cuts

Five servers ran 6302dc87 with 4,096 ensembles, except in the last run. A cut was drawn at random every 4 to 8 s on average, and the nodes started again a second later, with no runtime directory. Meanwhile four machines sent all of this:

- Two sales of `bench/shop`, each through its own gateway, with a seat map and a feed. One had rueidis at its defaults and a sell-out, and the other 512 connections.
- `tutti bench` with a pool, and again with `--basket 3`.
- `fleet mixed`, which checks 20 promises, and `fleet watch`, which checks that no view goes backwards.

| Run | Cuts of one; two; three; all | Orders offered a second | Winning writes of `tutti bench` | Entries of the feeds | Lost or wrong |
|---|---|--:|--:|--:|---|
| The release's binary, overloaded | 8; 5; 5; 11 | 1,200 | 735,719 | 569,688 | One audit failed, see below |
| The same at a lighter load | 2; 8; 9; 9 | 300 | 580,520 | 407,497 | none |
| Through the page cache | 11; 8; 7; 14 | none | 531,127 | | none |
| The same again | 4; 4; 10; 2 | 300 | 435,654 | 218,893 | none |
| A new boot id at each start | 4; 6; 1; 4 | 300 | 398,126 | 434,130 | none |
| One cut of 15 s, with only the sales and no feed | 0; 0; 0; 1 | 400 | | | none |
| At 8b10e7ac on eight cores, with chosen cuts about 10 s apart | 1; 1; 1; 5 | 300 | 370,849 | 269,016 | none |

- These cuts drop the page cache, but keep direct writes. So two runs had a node that was built never to ask for direct I/O, as on a filesystem that refuses it. Only those test that the log is synced before a reply. The direct path's flush has [its own test](overlapping-commits.md#cutting-the-power-under-it).
- The cuts do not reboot the kernel either, so timers run on. In one run each start got a new boot id, which makes holds end late, as the guarantees say. Its shops allowed 20 s for that, and `fleet mixed` was left out.
- In the third run the first cut came before the shops had opened, so they refused to start. The fourth run makes up for it.
- **The failed audit** found three seats sold to an order whose payment had been refused. The feed still had the whole story. The payment had applied, and its answer had not reached the shop. Its saved reply ended after two minutes, and a copy that came 144 s after the first was a new request, which failed. That is the documented limit of `KEEP`, which `shop` does not heed. The next four runs gave it ten minutes.
- Under these loads, 4,096 elections took 7 to 9 s, so many cuts struck a cluster that had not recovered, and most requests had to be repeated. Nodes were often set aside meanwhile, as unable to commit. The shop with 512 connections was still far behind at the end of three runs, with up to 120,000 requests unanswered, and so was the other in the first. We suspected a lasting collapse. But after the lone cut of 15 s, both shops had worked off their backlog 11 to 14 s after the start.

## One slow disk

Two generators sent 30,000 reads and 2,000 writes a second, and a shop 200 orders, at 6302dc87. One disk at a time was capped at 20 operations a second for 10 to 12 s, which makes a sync take 300 to 600 ms. A cell has the p99 in ms: in the calm before, with the cap, and in the calm after.

| The slow node | Hold | Read | Order |
|---|---|---|---|
| A follower, with all leaders on another node | 22; **33**; 24 | 9; **11**; 12 | 65; **89**; 55 |
| Another | 24; **32**; 27 | 12; **15**; 18 | 55; **79**; 60 |
| A third | 27; **29**; 20 | 18; **11**; 13 | 60; **61**; 113 |
| A leader of a fifth | 51; **81**; 58 | 31; **44**; 45 | 241; **495**; 276 |
| Another | 58; **40**; 36 | 45; **25**; 21 | 276; **179**; 156 |
| A third | 36; **112**; 106 | 21; **58**; 53 | 156; **610**; 528 |
| A leader that was getting its share back | 38; **37**; 45 | 24; **26**; 30 | 165; **437**; 243 |
| A leader of a fifth, capped at 200 | 106; **59**; 40 | 53; **32**; 25 | 528; **290**; 208 |
| The leader of all, capped at 200 | 20; **20**; 14 | 13; **8**; 9 | 113; **67**; 48 |
| The leader of all | 14; **447**; 38 | 9; **197**; 24 | 48; **4,530**; 165 |

Against the mean of the two calms, a follower's disk gave at most 1.4 times for holds and 1.1 for reads, which meets the aim of 1.5. For a leader of a fifth it was 0.9 to 1.6 times for holds and up to 1.6 for reads, where the calms themselves differ by up to 3. The leader of all misses by far.

**The disk was hidden, and the cure was not.** For four seconds that leader made three syncs a second, and no order took over 62 ms. Then it was set aside, and the stall lasted just as long as its 4,096 handovers. Three more trials at 037dac15 showed the same, with orders of up to 2.5 s.

- We first guessed that the release of a follower waits for the leader's sync. It does not.
- We then guessed page faults on the program's own file, or its log. There was no major fault, and the stall was the same with both in memory.
- During the handovers the node used just over one core, sent a sixth of its usual packets, and its pings took 250 to 360 ms. That pointed to its lock. `BenchmarkSlowDisk` with all leaders on the victim then showed it on one machine: `Core.Tick` took 1.3 s, half of that to choose heirs. Each tick of the whole node chose an heir for every leader that was waiting to hand over, and only then found that there was no turn for it.

The commit "ensemble: have leaders that wait to hand over ask less often" followed. In two trials at 8b10e7ac, on other servers with eight cores, the longest plain hold of the handover took 121 and 134 ms, against about 100 in the calm. The longest order took 320 ms in one, but **3.1 s in the other,** with 2,088 requests refused as overload. We did not find out why.

## From 5 machines to 40

This is 037dac15. Clusters of 40 and of 5 took turns on the same servers, and each of the three small ones had other machines. The large ones had ten eight-core generators, and the small ones two.

For plain writes, each generator had a sale of its own on 1.8M seats with even demand. It kept 4,096 requests under way for 10 s, or 2,560 on five machines. The rates are of the seconds that all generators shared.

| Winning writes | 5 machines | 40 machines | Ratio of medians |
|---|---|---|--:|
| Thousand a second | 124, 130, 120 | 930, 928, 731 | **7.5** |
| Hold p99, ms | 328, 118, 205 | 414, 283, 844 | |
| Requests refused or in doubt, % | 0, 0, 0 | 0.12, 0.45, 1.34 | |

The closed loop overloads the 40, and so none of their runs answered 99.9%. Even the slowest is above 600,000, and 200 machines had reached 771,000 at an earlier commit. So we did not go to 200.

For orders, each generator had a gateway and one connection of rueidis. Sales lasted 8 s, with `-sell-out=false -turn-away`. A cell has the orders won a second in the three runs, and then their p99 in s.

| Machines | Offered a second | Even | Skewed |
|--:|--:|---|---|
| 5 | 2,500 | 1,974 (0.2), in the first run only | |
| | 4,000 | **3,024**, 3,110, 2,290 (0.4, 0.3, 4.8) | 3,054, **3,039**, 1,713 (0.5, 0.3, 3.2) |
| | 6,000 | 2,879, **4,538**, **2,718** (4.5, 0.2, 4.9) | **3,793**, 2,760, **3,298** (2.2, 6.2, 3.0) |
| 40 | 8,000 | | **4,996**, 4,675, 3,577 (1.9, 2.6, 8.8) |
| | 12,000 | 6,644, 8,392, 7,884 (3.2, 2.2, 3.1) | |
| | 14,000 | | 4,514, **8,666**, **8,922** (4.9, 4.5, 3.0) |
| | 20,000 | **12,854**, 7,242, 8,466 (2.7, 4.9, 5.3) | |
| | 30,000 | 12,840, **11,148**, **9,265** (6.4, 11.3, 10.1) | |
| Ratio of the medians of each run's best, in bold | | **3.7** | **2.6** |

No answer was wrong. At 30,000 the runs left 2, 63,456 and 37,274 requests unanswered. The five machines that won 4,538 were not at their peak. One run with 512 connections to each gateway won 8,066 of 20,000, and left 14,708 unanswered.

**We expected the even sale to grow as writes do,** since it has no hot pool. It did not, and the median server of the 40 was idle for about 40% of the time. In every sale some server lost 49 to 71% of its time to its host, and in 11 of the 16 sales ensembles had to elect by the hundred.
We infer that those few set the pace. A plain write needs one leader, but an order needs up to six, and holds up all that follow it on its connection. Five machines show the same: they won 4,538 when none lost over 4%, and 1,713 when one lost 58%. So the growth of orders on quiet machines is still unknown.
In the two best skewed runs the busiest server sent 24 and 28 MB a second, which is beyond where [a hot pool's link gave out before](where-the-time-goes-now.md#what-stands-in-the-way).

## The shared morning

This is b8e3c8bd, with TLS, on five eight-core servers. Four machines each ran one sale after another, a fifth had the pool, and a sixth the bots and their gateway. The verdict is that of `bench`, from the same code. It differs from [the benchmark](../bench/README.md#the-shared-morning) in three ways:

- The generators have machines and addresses of their own.
- The 12M seats were stored with `MSET`, and not sold.
- In the last two runs the fans sent 33% of their reads and writes. The bots were as always.

| Fans' load; length | Aim | Full; 48 s | A third; 48 s | A third; ten minutes |
|---|--:|--:|--:|--:|
| Requests answered, % | 99.9 | 45.6 | 99.986 | 99.974 |
| Hold p99 in the median second, ms | | 2,081 | 42 | 53 |
| In the worst sale; the worst second | 10 | 4,981; 5,023 | 170; 942 | 410; 1,507 |
| Read p99 in the worst second, ms | 10 | 5,046 | 827 | 1,655 |
| Longest outage, ms | 300 | 31,790 | 1,610 | 2,471 |
| The fans' share of the wins, % | | 83 | 33 | 32 |
| A bare round trip meanwhile, p50; p99, ms | | 6; 40 | 7; 34 | 9; 45 |
| The slowest bare sync of a median second, ms | | 6 | 5 | 5 |

No answer was wrong. The full load ran for about seven seconds, and then collapsed, long before the freeze. Two servers were then sending 70 MB a second through their tunnels, and one of them lost a third of its time to its host.
At a third, every second was over 10 ms, and the best had 19. But a bare round trip had a p99 of 19 ms even with no load, so no store could pass here, and the disks are not what stops it. The freeze cost 407 ms in the long run. In its three worst seconds, two minutes later, one server lost two thirds of its time to its host. The bots made 43,000 writes in its median second, so the brake did little to them.

## The bad day

Fifteen servers stood in three sites, 20, 40 and 60 ms apart, with TLS, 12M stored seats and the settings of [the benchmark](../bench/README.md#the-bad-day). Three eight-core machines in zone a each had a gateway and one connection of rueidis, and a fourth checked the answers. Sales were offered 1,500 orders a second for 12 s, or for 16 s with zone b cut off at half time. The reboot and the power cut dropped unsynced writes, and were timed by writing to every ensemble, with no sale. We did not run the near layout.

Two days ran at b8e3c8bd. The client's window changed after that, so most lines ran again at 8b10e7ac. Each figure is one run. No answer was wrong, and all 12M seats were there after each power cut.

| Demand | Aim | b8e3c8bd, no sell-out | With one | 8b10e7ac, no sell-out | With one |
|---|--:|--:|--:|--:|--:|
| The calm p99, ms | 75 | 429 | 11,548 | 404 | 11,124 |
| The same with 512 connections | 75 | | | | 5,249 |
| Beside a rival, over the calm p99; it caused no `OOM` | 2 | 1.06 | 0.44 | | |
| Until hot rows have spread, s | 10 | 3.0 | 3.4 | | |
| Orders won a second, of 8,000 offered | 5,000 | 1,852 | 3,006, with `-turn-away` | 2,798 | |
| A zone is lost: the longest wait, s | 2 | 12.1 | 16.7 | 6.2 | 18.5 |
| Requests refused as overload | 0 | 14,345 | 22,003 | 6,521 | 23,165 |
| Requests unanswered | 0 | 664 | 7,190 | 0 | 4,683 |
| The longest outage at a further reboot, s | 10 | 0.15 | 0.40 | | 0.21 |
| Until every seat serves after a power cut, s | 30 | 9.9 | 9.8 | | 9.5 |

- **Losing the zone costs little, but making good the loss does.** In the five seconds after the cut, the longest order took 0.7 s in one run and 1.5 s in the other, with no sell-out. Then healing began, one leader sent 69 MB a second, its pings took three or four times as long, and orders stalled. So copies are not paced by what the link has to spare. That is the cause as far as timing can show it, since we made no run without healing. The default `--heal-after` of ten minutes would only put it off.
- With the zone still dark and the copying long over, a further sale at 8b10e7ac had a p99 of 5.9 s, with 9,419 refusals. So 1,500 a second is near what is left, at 60 ms for each commit.
- **A sell-out stalls every show,** as it did [on 200 machines](where-the-time-goes-now.md#what-stands-in-the-way). We suspected the latest changes to sweeps. But 6302dc87 had a p99 of 14.5 s on the same servers, with no stored seats.
- The three peaks left 19,880 to 44,591 requests unanswered. With a sell-out and 4,000 offered, 1,589 won.
- **Hot rows did not spread at first,** in two tries of 15 s. The benchmark's 128 readers reached only 13,000 reads a second over this network. Their leader was the only peer of those ensembles in zone a, and a copy takes 50,000. The figures above are with 2,048 readers.
- An attempt at a whole day with 6302dc87 hung while a later client stored its seats, and gave no figures. We did not find out why.
