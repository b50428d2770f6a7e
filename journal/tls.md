# TLS: how nodes know each other, and what it costs

**Problem.** Whoever can speak on the peer port can vote and gossip. It must be closed to applications too, and they may hold
certificates from the same authority.

**Options** (reasoned, not built side by side).

| Option | Verdict |
|---|---|
| A shared secret in the handshake | no: one more secret, and TLS is needed anyway |
| Any certificate from the authority | no: an application's certificate would be a node's |
| A second authority for nodes | sound, but twice the files to hand out and renew |
| A certificate for each node id | no: the id is made with the data directory, so a wiped node could not come back unattended |
| One authority, and `OU=tutti-node` checked at both ends | chosen |

The price is that a node's key is as good as any other's; docs/security.md says so.

**Cost.** Five nodes with `GOMAXPROCS=2` and the load generator on one 32-core machine, which other work kept at a load average
of 42 to 78. Runs alternated, each on a new cluster:

    tutti dev [--credentials credentials]
    tutti bench [--ca ... --password-file ...] --reads 250000 --writes 10000
    tutti bench [--ca ... --password-file ...] --concurrency 4096 --duration 5s

| Run | Nodes' CPU, open loop | Hold p99 | Read p99 | Peak reads/s |
|---|---|---|---|---|
| plain | 58.5 s | 3.7 ms | 1.8 ms | 1,139,000 |
| TLS | 56.1 s | 6.3 ms | 3.8 ms | 1,212,000 |
| plain | 60.8 s | 4.5 ms | 1.8 ms | 1,058,000 |
| TLS | 43.6 s | 14.0 ms | 7.0 ms | 731,000 |
| plain | 43.0 s | 9.7 ms | 5.1 ms | 731,000 |
| TLS | 43.9 s | 10.1 ms | 5.5 ms | 688,000 |

The other work moved these figures more than TLS did. p99 was higher with TLS in all three pairs, but only the last pair ran
under like conditions, and there the difference is 4 to 9%.

A CPU profile suffers less from neighbours. In 6 s of one node under the open-loop load (`--serve-arg=--pprof`), reading and
writing through TLS took 24.7% of the samples, of which the sockets beneath took 19.8%: so TLS is **4.9%**, and 2.3% is the cipher.

**Repeated** at 5413593 on a machine that ran nothing else (its host had other tenants), 16 cores for the nodes, three runs in turn.
In `bench/`: `go run . -systems tutti,tutti-tls` with `-duration 8s latency` and `-duration 6s peak-mix`.

| | Plain | TLS and passwords |
|---|---|---|
| Hold p50 at 20,000/s, ms | 1.42, 1.29, 1.25 | 1.63, 1.42, 1.39 |
| Hold p99, ms | 2.50, 2.14, 2.81 | 2.65, 2.43, 4.54 |
| Peak of the mix, thousand requests/s | 1,684, 1,832, 1,133 | 1,405, 1,414, 1,074 |
| Nodes' CPU for a request at the peak, µs | 7.4, 7.1, 9.1 | 8.9, 9.1, 10.0 |

So the profile understated it: TLS takes **17%** off the peak (5 to 23%).
