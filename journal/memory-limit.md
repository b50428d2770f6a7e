# The memory limit

**Problem.** `--memory-limit` had no default, so a cluster that kept growing was killed by the kernel, all five nodes alike. And it counted keys and
values plus 80 bytes for each key, which was a guess.

**What keys cost.** The table now adds up the capacity of its own allocations as they change. `go test ./internal/kv -run Footprint -v` compares that
with the live heap after writing, overwriting and deleting:

| Values | Keys and values alone, as a part of the heap | The new count |
|---|---|---|
| 1 byte | 0.18 to 0.28 | 1.00 to 1.01 |
| 30 bytes | 0.33 to 0.48 | 1.00 |
| 900 bytes | 0.65 to 0.80 | 1.00 |
| mixed, 8 to 5,000 bytes | 0.77 to 0.86 | 1.00 |
| 33,000 bytes | 0.80 | 1.00 |
| 1 MB | 0.99 | 1.00 |

No constant for each key fits all of those, so we did not try a better one. During a repair the larger of the two tables is counted, though they
may differ in more than that.

**The default** is half of what is left after 256 MiB. The collector is also told to stay within 85% of the memory. The limit of the control group
comes from `automemlimit`, which reads both versions; we checked each against made-up files of limits, not under a limit that the kernel enforced.

One node was given the settings that 1 GiB leads to (`--memory-limit 384MiB`, `GOMEMLIMIT=870MiB`), filled as fast as one client could, and then overwritten:

| Values | Keys counted when growth stopped, MiB | Peak resident memory, MiB |
|---|---|---|
| 30 bytes | 431 | 873 |
| 900 bytes | 437 | 862 |
| 33,000 bytes | 385 | 867 |
| 1 MB | 409 | 895 |

Each is one run. The keys pass the limit by up to 14%, since fullness is judged at ticks and many tables grow at the same moment. A container of
less than about 512 MiB has too little left for the buffers of a busy node, whatever the limit.
