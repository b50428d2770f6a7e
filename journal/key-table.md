# The key table

**Problem.** The first table (1cd0464, with the benchmarks at d7405fa) kept a slice of entries for each bucket, and two allocations
for each key. At ten million keys one collection took over 2 s of CPU, which is four leases. Doubling the buckets of a large table
stopped its ensemble for 0.2 s, and finding expired keys read every key.

**Choice.** Linear hashing over pages of about 128 keys. A page is a sorted array of 8-byte slots and one append-only block of
records, neither with pointers. A full block is replaced by a copy of its live records, so slices that readers hold stay valid.
Pages keep a digest and an earliest expiry for each sixteenth of themselves. Values over 1 KiB get their own allocation.

Two other designs were considered and not built. One open-addressed index for each table must be rehashed all at once, or be two
indexes for a while. Segments shared by the whole table need a cleaner, and a way back from a record to its slot. Pages bound both
jobs with one mechanism.

`go test ./internal/kv -run '^$' -bench 'Node|Pauses' -benchtime 1x -cpu 1 -count 3`: 100-byte entries in 4,096 tables, on a VM
that was also running other work. Medians, with ranges where they are wide. One core, so the times include collection.
The Go map has no digests, buckets or expiry.

| 10,000,000 keys | first table | Go map | pages |
|---|---|---|---|
| one collection, ms | 2,404 | 5,769 (3,480–6,349) | 48 (44–85) |
| overhead, bytes a key | 111 | 160 | 79 |
| insert, ns | 2,651 | 1,559 | 1,542 |
| overwrite, ns | 2,620 (2,074–2,930) | 1,565 | 2,512 |
| get, ns | 1,189 | 1,346 | 1,352 |

| 400,000 keys | first table | Go map | pages |
|---|---|---|---|
| one collection, ms | 57 | 73 | 2.6 |
| overhead, bytes a key | 108 | 124 | 83 |
| insert, ns | 1,139 | 679 | 529 |
| overwrite, ns | 1,357 | 923 | 1,259 |
| get, ns | 476 | 552 | 633 |

| one table of 1,100,000 keys, slowest call | first table | pages |
|---|---|---|
| insert | 210 ms | 3.1 ms |
| delete | 20 ms | 2.5 ms |
| `Expired`, with a few keys due | 41 ms | 0.03 ms |
| memory when 100 keys are left | 103 MiB | 23 KiB |

With `-cpu 4`, where the collector has cores of its own, the slowest insert was 161 ms against 0.4 ms. But there the first table
also overwrote faster at ten million keys: 2,027 ns against 2,340 (one run each).

**Wrong guess.** Reads were expected to get faster. They are 14% to 33% slower. A profile puts the time on the first touch of a
slot and of its record, which are cache misses one after the other. A table of one key also takes 470 bytes of overhead, up from
175. Pages were kept for what matters to a lease: short collections and no long pauses. Memory falls by 12% to 15% as well.

**What helped.** Overwriting first deleted a slot and inserted it again, which moved the whole cold array twice. Reusing the slot
took an overwrite from 2,656 to 2,340 ns (`-cpu 4`, one run each).
