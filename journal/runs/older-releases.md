# Figures of older releases

These were in the manual until 0.5.0. They are of 0.3.0, [which was faster than 0.4.0](../cost-of-the-fixes.md), unless they say otherwise. [Performance](../../docs/performance.md) has the method and the present figures.

## Beside Valkey 9

The servers have five cores, and the client is rueidis. [The benchmark program](../../bench/README.md) has the command, and says what each system promises.

| Thousand a second | Tutti | Valkey, synced on three of five | Valkey, synced on the master alone |
|---|--:|--:|--:|
| Peak of winning writes | 211, in two runs | 42 (37–63) | 213 (170–243) |
| Peak of the mix | 692 (541–693) | 449 (437–520) | 767 (741–804) |

Only the mix against the master alone was run in turn with Tutti; Valkey's other figures are from an earlier day. In the middle column's two slower runs of writes, about 200 requests failed, so go by its best.

## The shared morning

Tutti does not pass [this test](../../bench/README.md#the-shared-morning). These are three runs of 30 s on a quiet 32-core AMD EPYC, with the bots behind a gateway. No answer was wrong.

    cd bench; go run . -runs 1 -duration 30s -v morning

| | Aim | Two runs in which the bots were found | One in which they were not, without huge pages |
|---|--:|--:|--:|
| Requests answered | 99.9% | 100%, 99.999% | 98.9% |
| Hold p99 in the median second, ms | | 15, 11 | 401 |
| In the worst second | 10 | 81, 33 | 4,981 |
| Seconds over 10 ms | 0 | 25, 18 | 30 |
| Longest outage, ms | 300 | 287, 310 | 7,139 |
| The slowest bare sync of each second, ms | | 3 to 18 | 6 to 26 |

Most slow seconds are at the leader of the pool, which has next to no processor to spare. [The journal](../the-shared-morning.md) takes them apart.

## One pool, and a running backup

One pool gave 86,000 to 89,000 takes a second, against an aim of 100,000. The flags of `tutti bench` were `--reads 0 --concurrency 2000 --unpipelined --standing 1 --abandon 1 --release 0 --claims 1000000`.

With `backup --follow`, the full load's hold p99 was 6.0 to 7.9 ms, against 5.6 to 6.6 ms without.

## Floods

    go test ./lab/e2e -run '^$' -bench '^BenchmarkFlood' -benchtime 1x

A sale of 2,000 requests a second runs beside a flood from another address. The aim is twice the calm p99. These are single runs, in which no request failed.

| Flood: connections × pipeline | Hold p99; read p99, ms | Through a gateway |
|---|--:|--:|
| None | 2.6; 1.8 | 3.0; 2.0 |
| Reads, 500 × 1 | 6.2; 4.6 | 3.0; 2.1 |
| Reads, 50 × 1,000 | 4.2; 2.1 | 7.1; 5.7 |
| Writes, 500 × 1 | 3.9; 1.9 | 4.6; 3.8 |
| Writes, 50 × 200 | 4.1; 1.9 | 6.7; 4.3 |
| Scripts, 500 × 1 | 3.7; 2.1 | 9.4; 8.3 |
| Scripts, 50 × 200 | 3.5; 2.1 | 10.5; 5.3 |

Those were measured with an earlier brake, which left a flood of writes more of its rate.

## Storms

    go test ./lab/e2e -run '^$' -bench 'Storm|Overload' -benchtime 1x    # from the repository's root

These ran on five cores of a busy 32-core AMD EPYC. The five nodes share one core, except for the one that takes the crowd.

| | |
|---|---|
| 10,000 TLS clients at once, at a node with two cores | all in after 5.5 to 8.4 s; none cut off, no election, under 400 MB |
| A freeze of 2 s under 500 gateways with TLS, one run | 16 requests fail |
| A restart of every node under the same, one run | 33 requests fail, and slow answers last 2.8 s; with one gateway, 9 and 0.4 s |
| The Go client offers four times the capacity, mostly reads | 88 to 102% of the peak is answered; 600 to 5,300 writes are left unknown |

## Beside etcd

This figure is from a version before 0.2.0. The linked page has its method.

| | Figure | Source |
|---|---|---|
| Beside etcd 3.7 | 27 times its peak of the mix, and 13 times its peak of winning writes | [Comparisons](performance.md#side-by-side) |
