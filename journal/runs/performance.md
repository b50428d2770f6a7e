# Performance

Through the Go client, five Tutti nodes on 16 cores serve the on-sale's mix 27 times as fast as etcd, and winning
writes 13 times as fast. They hold the full load of 1.5M reads and 60,000 writes a second, with a hold p99 of about 10 ms. They miss the targets for the
read p99 at that load, Redis Cluster's peak through the same client, twice the floor, and the p99 with 10M keys.
Those comparisons are from dc542bd. **The peak of writes has since fallen by about 11%**; see [Since then](#since-then).

## Targets

Figures are from commit dc542bd, and are the median of three runs with the range in brackets, unless they say otherwise.
The sections below give the commands.

| Measure | Target | Measured | Verdict |
|---|---|---|---|
| Full load for 30 s (27e5b1a) | 1.56M requests/s held | held in all three, with no failure, election or handover | met |
| | hold p99 10 ms | 10.0 ms (9.2–10.9) | **met in two of three**, barely; runs of 20 s at 939e1c7 gave 10.8 to 22.5 |
| | read p99 2 ms | 4.6 ms (3.7–4.7) | **missed** |
| Peak of the mix | 10 times etcd | 27 times with the Go client; 8.2 times with rueidis | met with the Go client |
| | Redis Cluster's, through the same client | 0.94 of it (0.89–1.03) | **missed** |
| Peak of winning writes | 10 times etcd | 13 times (12.6–15.2); Tutti's has since fallen by 11%, and etcd was not run again | met |
| Hold p99 at 20,000/s | half of etcd's | 1.61 ms against 6.14 | met |
| | twice the floor | 2.2 times the floor's 0.73 ms | **missed** |
| Stampede on one row | 300,000/s | 410,000/s (375,000–414,000) | met |
| | other rows' p99 at most doubles | 1.42 times (1.27–2.02) | met, but for one run on a busy host |
| Four times the writes | quick refusals, 80% of useful work, no election, bounded memory, normal in 1 s | refusals in 0.6 ms; 99% (96–100); none; under 1.2 GB; about 1 s | met |
| 900,000 holds expiring | hold p99 at most doubles | 1.3 times (1.3–1.5) | met |
| 10M keys | 150 bytes a key | 143 bytes (143–144) | met |
| | p99 1.5 times that at 900,000 | 2.0 times (1.0–3.4) | **missed** |
| | restart in 15 s | 5.9 s (5.8–6.3) | met |
| 30 minutes of churn (one run, 9f582a2) | memory, disk and p99 level off | 755–784 MB; 116–648 MB, with no trend; hold p99 1.8 ms | met |

## Conditions

- Commit dc542bd, against the baseline 8b4f5f1. Go 1.26.8, etcd 3.7.4 from its Go module, Debian's
  Redis 7.0.15, rueidis 1.0.80. [bench/README.md](../../bench/README.md) says how Tutti and etcd are set up.
  Redis had five masters with a replica each, and synced on the master alone, so it promised less than the other two. The commands below run Valkey 9 in its place.
- 32-core AMD EPYC virtual machines with 125 GB, Linux 6.18 and one ext4 disk that all the servers
  share. Servers have 16 cores and the load the other 16, over loopback. Systems take turns on one machine, each
  from a cold start with no warm-up. No run gave a wrong answer.
- The machines ran nothing else, but **their hosts had other tenants**. "Wait" is the share of the time that
  the cores waited for the host. It was 3% in the third round of peak writes, peak reads and four cores, and
  under 1% wherever no figure is given.
- Most runs are short; the commands give their lengths. The rolling snapshot weighs more in long ones.
- CPU is in microseconds for each answered request, for all servers together, idle work included.

## Since then

    go run . -systems tutti -duration 20s full
    go run . -duration 6s overload             # its first step is peak-writes
    go run . -duration 30s full                # the last column

The first two commits ran in turn on one machine, three times each. The last column is from another machine. Wait was at most 0.2%.

| | af427d5 | 939e1c7 | 27e5b1a |
|---|---|---|---|
| Full load: hold p50, ms | 2.2 (2.1–2.2) | 2.7 (2.3–2.7) | 2.7 (2.6–3.0) |
| Hold p99, ms | 19.5 (8.0–25.6) | 12.9 (10.8–22.5) | 10.0 (9.2–10.9) |
| Read p99, ms | 3.8 (3.2–5.1) | 4.4 (3.2–8.0) | 4.6 (3.7–4.7) |
| Server CPU | 7.4 (7.3–7.4) | **7.9** (7.7–7.9) | 8.0 (7.9–8.0) |
| Memory, MB | 782 (774–789) | 839 (835–850) | 853 (848–857) |
| Peak, thousand winning writes/s | 193 (191–205) | **172** (163–173) | |
| Server CPU at that peak | 59 (56–61) | 64 (64–68) | |
| Failed requests at that peak | 0, 43, 0 | 384, 0, 0 | |
| Four times the writes: thousand winning/s | 187 (177–199) | 165 (165–166) | |
| Memory in that flood, MB | 1,169 (1,133–1,251) | 1,337 (1,302–1,338) | |
| Bystanders' hold p99, ms | 135 (88–154) | 152 (143–154) | |
| Bystanders' read p99, ms | 56 (38–114) | 107 (100–114) | |
| Elections, in all of these | 0 | 0 | 0 |
| Handovers at full load | not counted | 0, 130, 309 | 0 |
| Handovers at the peak of writes; in the flood | not counted | 131, 1, 1; none | |

The peak of writes is 11% lower, a request at full load takes 7% more CPU, and a hold's median is about 0.4 ms longer. The p99s differ by less than their noise.
The handovers at 939e1c7 appear to be those of a new cluster that was still evening out its leaders. The benchmark now waits for that, and has counted none since.
[The journal](../write-cost.md) has what is known of both.

Checkpoints have since been paced again, a small heap is collected less often, and nodes with many neighbours join more messages into a frame. In five runs of 0d0e1a5 in turn with f0aa786, on a busy host, the hold p99 at the full load
was 17 ms (9–39) against 41 (25–49), and the peak of writes was unchanged. Five nodes then took 1,140 MB, not 830. Against af427d5 the p99 differs by less than its noise. [The journal](../the-wait.md) has the runs.

At 410f17b, on a busy host, the hold p99 at the full load was 22 to 46 ms, and the peak was 132,000 to 161,000 winning writes a second, with up to 185 failed requests.
[That is within the noise](../audit-after-the-first-fixes.md#what-the-fixes-cost-in-speed) of 47501fc on the same machine.

## The full load

    go run . -v full
    go run . -baseline OLD -systems baseline -duration 20s full

Two of the first three runs met a busy host, so three more were made on another machine. Each of the six held 1.5M reads and
60,000 writes a second, 48,700 of them winning (20,000 new holds), with none failed or dropped, on 12 cores and 810 MB.

| Run | Wait | Hold p50 / p99 ms | Read p50 / p99 ms | First second: hold / read p99 | Median second | Worst later second | Generator's lag, p99 ms |
|---|---|---|---|---|---|---|---|
| 1 | 3.1% | 3.3 / 10.4 | 1.0 / 5.5 | 49 / 39 | 8.6 / 4.5 | 13 / 27 | 1.2 |
| 2 | 3.1% | 3.1 / 10.5 | 1.0 / 5.2 | 55 / 40 | 8.0 / 4.3 | 16 / 22 | 1.2 |
| 3 | 0.1% | 2.3 / 5.8 | 0.9 / 3.0 | 64 / 44 | 5.0 / 2.7 | 7.7 / 14 | 0.8 |
| 4 | 0.3% | 2.3 / 6.7 | 0.9 / 3.3 | 68 / 46 | 5.0 / 2.7 | 9.0 / 19 | 0.9 |
| 5 | 0.9% | 2.5 / 9.5 | 0.9 / 4.4 | 64 / 40 | 6.0 / 3.5 | 14 / 23 | 0.9 |
| 6 | 2.3% | 2.9 / 13.4 | 1.0 / 5.6 | 45 / 27 | 7.8 / 4.2 | 22 / 13 | 1.3 |

The cold first second is the worst of each. No second had a read p99 under 2.1 ms.
The baseline, in turn with runs 1 to 3, did not hold the load: it answered 1,290,000/s (1,247,000–1,424,000), with a
hold p99 of 201 ms (141–221) and a read p99 of 1,688 ms (1,360–2,130).

## Side by side

    go run . -baseline OLD -duration 8s -systems floor,tutti,tutti-tls,baseline,etcd,valkey latency
    go run . -baseline OLD -duration 6s -systems tutti,tutti-tls,tutti-rueidis,baseline,etcd,valkey peak-mix
    go run . -baseline OLD -duration 6s -systems tutti,baseline,valkey peak-writes
    go run . -duration 6s -systems etcd -concurrency 2048 peak-writes    # etcd's best depth
    go run . -duration 4s -systems tutti,etcd,valkey peak-reads

| At 20,000 requests/s | Hold p50 ms | Hold p99 ms | Read p99 ms |
|---|---|---|---|
| floor | 0.49 (0.46–0.53) | 0.73 (0.68–0.78) | |
| Tutti | 1.12 (1.04–1.17) | 1.61 (1.53–1.73) | 0.73 (0.72–0.78) |
| Tutti, TLS | 1.18 (1.17–1.23) | 1.81 (1.66–1.89) | 0.79 (0.72–0.85) |
| baseline | 1.34 (1.25–1.36) | 1.92 (1.76–1.95) | 0.75 (0.75–0.82) |
| etcd | 2.69 (2.65–2.69) | 6.14 (5.89–6.14) | 6.97 (6.91–7.29) |
| Redis Cluster | 0.78 (0.74–0.87) | 1.31 (1.20–1.49) | 0.94 (0.87–1.05) |

| Peak of the mix | Thousand requests/s | Hold p99 ms | Server CPU | Load CPU |
|---|---|---|---|---|
| Tutti | 2,366 (2,254–2,534) | 23 (21–24) | 5.5 | 5.9 |
| Tutti, TLS | 2,046 (2,038–2,236) | 33 (28–34) | 6.5 | 7.0 |
| Tutti, rueidis | 707 (671–730) | 15 (15–16) | 15.8 | 20.8 |
| baseline | 1,263 (1,187–1,340) | 28 (28–29) | 11.3 | 8.2 |
| etcd | 86 (85–96) | 147 (143–166) | 156 | 110 |
| Redis Cluster, rueidis | 756 (709–794) | 12 (11–13) | 6.3 | 19.7 |

| Peak of writes | Thousand winning/s | Hold p99 ms | Server CPU | Failed requests |
|---|---|---|---|---|
| Tutti | 188.0 (179.9–194.7) | 61 (42–74) | 60 | 0–893 |
| baseline | 114.6 (112.6–124.7) | 84 (78–104) | 104 | 0–1,412 |
| etcd | 14.3 (12.4–15.3) | 244 (231–319) | 936 | 0 |
| Redis Cluster | 186.2 (178.8–215.8) | 67 (60–94) | 35 | 0 |

**Over the baseline**, the mix's peak is 1.9 times as high (1.8 to 2.1, pair by pair), for half the CPU
a request. The peak of writes is 1.6 times as high, and a quiet hold's median and p99 are 16% lower.

**TLS** with passwords takes 10 to 14% off the peak, and adds 0.2 ms to a quiet hold's p99.

**CPU.** At 200 reads to a write, Tutti answered 2,804 thousand requests/s (2,490–2,897) at 4.3 µs each, Redis 828 (703–871)
at 5.2 and etcd 115 (81–117) at 117. Without the writes' share, **a read costs about 4 µs; a write costs 60 µs** (59–63) over its five peers.

**Was the generator the limit?** For writes, no: it used 2 of its 16 cores. At Tutti's peaks of the mix and of reads it
used 14, and the servers 12 to 13, so those figures may be partly its own. With rueidis it used 15 against either
store, while Redis used 5 and Tutti 11: **that comparison is bounded by the client**.

**A supplement, with the servers as the limit.** On four cores, of which each store used 3.6, Tutti reaches two thirds of Redis
Cluster through rueidis (0.66 to 0.74, pair by pair). The target's verdict is that of 16 and 16 cores, above.

    go run . -duration 6s -server-cpus 0-3 -load-cpus 4-31 -systems tutti-rueidis,valkey peak-mix

| Servers on 4 cores, load on 28 | Thousand requests/s | Hold p99 ms | Server CPU | Load CPU |
|---|---|---|---|---|
| Tutti, rueidis | 394 (326–410) | 39 (37–53) | 9.1 | 24.7 |
| Redis Cluster, rueidis | 592 (442–597) | 17 (17–25) | 6.1 | 23.7 |

## Through a gateway

    go run . -duration 6s quiet
    go run . -duration 5s -systems tutti-gateway -gateway-cpus 0 -server-cpus 2-15 peak-mix
    go run . -duration 5s crowd
    go run . -duration 5s -server-cpus 0-7 -load-cpus 8-31 crowd
    redis-benchmark -t set,get -P 128 -r 900000 -n 1000000 --threads 4    # against a gateway under taskset -c 0

| Measure | Target | Measured | Verdict |
|---|---|---|---|
| Added to a quiet hold's p99, through rueidis | 0.2 ms | 0.17 ms (0.14–0.27), on 1.60; 0.22 ms (0.09–0.27) to its median | **met in two of three** |
| One core, pipelined: `GET`, 128 deep; 16 deep | 400,000/s | 443,000/s; 333,000/s | met only by deep pipelines |
| One core, pipelined: the on-sale through rueidis | 400,000/s | 314,000/s (279,000–328,000) | **missed** |
| 10,000 unpipelined connections, 16 cores for all servers | Redis Cluster's rate and hold p99 | 358,000/s (356,000–379,000) and 55 ms (52–64), against 220,000/s (215,000–225,000) and 279 ms (266–295) | met |
| The same on 8 cores | | 145,000/s and 110 ms, against 153,000/s and 172 ms | the rate is **missed** by 5% |

The first, third and fourth rows are three runs at 27e5b1a. The second is one run at 8d04489, and the last one run at 7cf16c1 on a busy host.
In `crowd` the gateway shares the servers' cores. Redis has five masters either way, so it cannot use 16 cores: it takes 21 µs of CPU for a request, and Tutti
41 µs, of which the gateway takes 31. [clients.md](../../docs/clients.md#what-the-gateway-does) has the waits in a failover.

## Latency against load

    go run . -runs 1 -duration 3s -systems tutti,valkey,etcd sweep

![p99 against offered load for Tutti, Redis Cluster and etcd](performance/sweep.png)

One run, 3 s a step, on a busy host (4% wait). The last point of each line is a load that was not held. Tutti held 1.6M/s for
those 3 s with a hold p99 of 14 ms and a read p99 of 5.3 ms; Redis held 200,000/s, well under its peak, and etcd 50,000/s.
A second try, not drawn, met a busier host (6%): Tutti held 1.6M/s at 52 and 24 ms, Redis 200,000/s and etcd 25,000/s.

## Under stress

    go run . -v -duration 6s stampede overload
    go run . expiry
    go run . -duration 10s large

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| **Stampede** (run 3: 5% wait): requests/s on the row | 410,000 | 414,000 | 375,000 |
| Other rows' hold p99, calm → stampede, ms | 2.30 → 3.26 | 2.08 → 2.65 | 3.07 → 6.21 |
| Their read p99, ms | 1.34 → 1.52 | 1.17 → 1.33 | 1.61 → 3.55 |
| **Overload** (run 3: 5% wait): winning writes/s, peak → flood | 187,700 → 188,400 | 194,100 → 186,600 | 156,900 → 155,800 |
| Refusals, p50 / p99 ms | 0.6 / 3.5 | 0.6 / 6.3 | 1.0 / 19 |
| Elections | 0 | 0 | 0 |
| Memory of five nodes, peak → flood, MB | 722 → 1,151 | 722 → 1,174 | 755 → 1,136 |
| Bystanders' worst second, hold / read p99 ms | 164 / 103 | 135 / 81 | 145 / 120 |
| Their hold p99 in the flood's last second and the next three, ms | 51, 1.9, 1.9, 1.8 | 53, 1.7, 1.8, 1.9 | 114, 5.8, 2.4, 2.3 |
| **Expiry**: hold p99, before → during, ms | 2.30 → 2.98 | 2.00 → 2.94 | 2.21 → 2.91 |
| **10M keys**: memory of five nodes, MB | 12,506 | 12,537 | 12,490 |
| Hold p99 at 100,000 requests/s, 900,000 keys → 10M, ms | 2.72 → 5.38 | 2.46 → 8.32 | 2.21 → 2.14 |
| Read p99, ms | 1.65 → 1.92 | 1.53 → 1.87 | 1.26 → 1.18 |
| A node killed under load is back and caught up, s | 5.8 | 6.3 | 5.9 |

**In the flood**, every refusal was the Go client's own `ErrBusy`, which it gives once a node falls behind. The holds that it let through had
a p99 of 0.6 to 0.7 s, and some flooded row went about 3 s without an answer other than a refusal. No bystander's request failed.

**10M keys.** Each node had 9.97M keys (from the audits) of 120 bytes with the value, which leaves 143 bytes a key, fixed
costs included. The hold p99 is measured straight after the fill. Two further runs at d0400a2, made to look into it, gave 1.08 and 1.49 times. In the
second, which was profiled, the fill's last compaction was still taking 23% of the nodes' CPU 15 s later. That is the likely cause of runs 1 and 2.

## Churn

    go run . -v -runs 1 -server-cpus 0-15 -load-cpus 16-27 -json churn.json churn

![Memory, disk and hold p99 over 30 minutes](performance/churn.png)

One run at 780,000 requests/s, at 9f582a2, on a 32-core Intel VM with 16 cores for the servers and 12 for the load. None of 1,404 million requests failed,
and there was no election. From the fifth minute on, memory stayed between 755 and 784 MB. Disk use rose and fell with the compactions, between 116 and 648 MB, with no trend.
The median second's hold p99 was 1.5 to 1.8 ms in each five minutes, and the whole run's 1.8 ms. The worst second had 104 ms; builds and tests ran on the other four
cores and the same disk at times. An earlier attempt, at 0d9d3c3, collapsed after 22 minutes, when other tests were started on its own cores.

## Other clients and sizes

    go run . -runs 1 -duration 5s unpipelined
    go run . -runs 1 -duration 3s -systems tutti,valkey,etcd values

One run a row: thousand requests/s, and the hold p99 in ms.

| | Tutti | Redis Cluster | etcd |
|---|---|---|---|
| 5,000 unpipelined connections | 377, 61 (rueidis: 406, 91) | 178, 172 | |
| the same again, 12% wait | 246, 135 (rueidis: 312, 96) | 166, 195 | |
| 16 B values | 1,119, 5.3 | 436, 4.9 | 75, 31 |
| 256 B | 1,051, 5.7 | 406, 4.7 | 70, 29 |
| 1 KiB | 883, 19 | 347, 6.0 | 66, 32 |
| 16 KiB | 99, 541 | 89, 62 | 37, 91 |

The first row was repeated because ten of rueidis's requests to Tutti ended with their outcome unknown, probably as the generator ran out
of file descriptors. None did the second time.

## Repeating this

Run the commands in `bench/`. `OLD` is `cmd/tutti` built at 8b4f5f1. The figures' points are kept beside them:

    go run ./plot -log <../journal/runs/performance/sweep.csv >../journal/runs/performance/sweep.png
    go run ./plot <../journal/runs/performance/churn.csv >../journal/runs/performance/churn.png
