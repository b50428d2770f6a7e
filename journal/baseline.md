# The baseline: 8b4f5f1

The first commit that runs an on-sale from start to finish: five processes, 4,096 ensembles, every answer checked. Nothing in it
was tuned. It has Pebble's own log, a key table of Go slices, and a goroutine for each frame sent.

Its first figures, on a 32-core VM that was also compiling and testing (load average 20 to 30), one run each:

| | |
|---|---|
| `tutti dev` until ready | 1.5 s |
| An idle node | 0.016 cores, 51 MB |
| `tutti bench` (15,000 reads/s, 600 writes/s), seconds without a fault | hold p99 1.8 to 11 ms, read p99 0.4 to 1.0 ms |
| The same, with a node stopped for 4 s (lease 500 ms) | longest outage 475 ms; 9 writes unknown, none undone |
| `tutti bench --reads 1500000 --writes 60000`, nodes and load on 16 cores each | not held: 1.47M reads/s, hold p99 223 ms, read p99 1,008 ms |
| `tutti bench --reads 0 --writes 60000 --concurrency 4096` | 78,000 winning writes/s |

[docs/performance.md](runs/performance.md) compares it with the present code on a quiet machine, and [hot-path.md](hot-path.md)
says what changed.
