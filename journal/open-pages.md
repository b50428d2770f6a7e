# Open-addressed pages, one hash for a key, and huge pages

**Problem.** The [key table](key-table.md), with its prefetching and hashing, took 22 µs of the 60 that a write costs over five copies, and 1.2 µs of a
read's 3.6 (earlier measurements). A profile of a node at the peak of writes agreed: about 37% of its CPU. An insert moved half of a page's sorted slots, so all of
those were prefetched. Every write also touched the digest of a sixteenth of the page. The leader hashed each key five times, and a follower twice.

**How it was measured.** All figures are from a VM whose other cores were overloaded throughout, so that one binary's times vary by 30% between runs.
Alternating runs of a cluster could not tell the binaries apart: the old one took 58 and then 44 µs a write, and a new one 47 and then 59. So clusters
were compared in pairs that ran *at the same time*, with ten nodes on two cores, by the CPU time of their processes. That doubles the pressure on the
caches, so only the ratio within a pair means anything. No latency was measured well enough to report.

## Two tables

Both have an index of 8-byte slots, in the order of their hashes but with gaps, so that a change moves a few slots. Both only append records, because readers keep slices of them.

- **Chunks** (cf4a51e). One index for up to 4,096 keys, and one log of chunks of up to 64 records, in the order of their writes. Keys with timers
  have chunks of their own. A cleaner moves what is left of the emptiest chunk. Growth copies no record, and a snapshot shares only the list of chunks.
- **Pages.** As before, a page has the slots and the records of one bucket, and a full block of records is replaced by a copy of the live ones.
  But a page has about 320 keys, so a usual table is one page, which lies within the table itself. Only whole pages keep a digest and an earliest timer.

`go test ./internal/protocol/kv -run '^$' -bench Sale -benchtime 1x -cpu 1` gives the nanoseconds for a request of one to four seats on one copy, hashing and
prefetching included. These are medians of three, with small pages of memory. Only the last column passes hashes along, which by calculation is worth about 50 ns.

| | Sorted pages | Chunks | Pages |
|---|--:|--:|--:|
| **900,000 seats in 4,096 tables:** writes of a first sale | 1,398 (1,206–1,892) | 1,027 (889–1,353) | 884 (806–884) |
| writes to skewed rows afterwards; with a snapshot of every table in turn | 1,545; 1,556 | 1,726; 1,719 | 878; 965 |
| a read; one key swept | 599; 752 | 747; 389 | 439; 265 |
| bytes for a key of 52, after the first sale; at the end | 99; 103 | 126; 129 | 91; 99 |
| **12M seats:** first sale | 2,116 | 1,078 | 1,378 |
| afterwards; with snapshots | 2,402; 2,860 | 1,432; 1,375 | 1,722 (1,367–2,935); 2,229 |
| a read; one key swept | 1,354; 581 | 795; 211 | 1,365 (1,125–2,455); 310 |
| bytes for a key | 96; 98 | 103; 104 | 90; 98 |
| **One table of 3M seats:** first sale; afterwards; a read | 1,485; 1,915; 947 | 1,247; 2,423; 1,262 | 1,275; 1,311; 973 |
| **16 KiB values:** first sale; afterwards; a read | 15,211; 16,785; 844 | 16,738; 17,551; 651 | 15,527; 14,646; 395 |
| **With huge pages,** skewed writes and a read, at 900,000 | 1,229; 510 | 1,333; 350 | 894; 358 |
| and at 12M | 1,551; 663 | 1,155; 586 | 1,074; 837 |

**Pages were kept.** They win on a sale of the expected size, and are the only design that takes no more memory than the old one. Chunks win at 12M keys, reads above all.
Much of that was a fault in the prefetching of pages, which is described below; the two were not compared again after it was mended.

**Wrong guess.** Chunks were expected to win everywhere, since they copy less. But a table of 140 keys cannot spread the cost of two half-empty chunks and
its descriptors, and so must be cleaned often. Cleaning was a seventh of that benchmark's profile.

## What the pages gave up

| | Before | Now |
|---|--:|--:|
| Ending one key in a page where all keys have timers (`-bench LoneExpiry`) | 1.6 µs | 7.8 µs |
| A repair of 500 keys in 4M, both sides (`go test ./internal/protocol/repair -bench .`, one run) | 26 steps, 31 ms | 35 steps, 131 ms |
| The same with every key different; onto an empty table | 4.7 s; 4.9 s | 5.6 s; 3.8 s |
| What the first write to a page copies after a snapshot | about 1.5 KB | about 4 KB |

A repair now hashes the entries of any bucket that is finer than a page, and stops a step at about 16,000 of them. A flag in each slot lets the search for what is due skip keys without timers.

## Smaller choices

- **Keeping each entry's digest in its record** saves hashing the old entry again, which takes 30 ns. But its 8 bytes took a key from 98 bytes to 110. Paying for them with a
  spare fifth in place of a third gave 925 ns for a skewed write, against 971 without the digest: no difference in that noise. It was dropped, because it copies more.
- **The hash functions stay.** SipHash is now 2% of a node's CPU at the peak of writes. No faster function could repay keeping the old one to check old disks.
- **A start loads keys in the order of their hashes,** which makes long runs of slots. Bisecting after 16 steps took a key from 449 to 339 ns in tables of 3,000 (`-bench LoadInOrder`; it was 918 with sorted pages).

## On a cluster

Each figure is the CPU for a request with the change, over that without, in one pair of simultaneous runs.

| Change | Writes | Reads |
|---|---|---|
| The pages, with hashes passed along and less prefetched | 0.90, 0.88, 0.93 | 0.95, 0.98, 1.00 |
| Only passing hashes along; by calculation under 1% | 0.79, 1.01 | 0.97, 1.03 |
| Only prefetching 13 cache lines for a read in place of 30, and one round of locks fewer | 1.03, 0.97, 0.84, 0.98 | **1.11, 1.04, 1.08, 1.03** |
| Only huge pages | 0.86, 0.85, 0.86, 0.81 | 0.89, 1.09, 0.93, 0.93 |
| Collapsing into huge pages, against asking for them at the start | 1.01, 0.97, 0.98 | 0.95, 0.89, 0.99 |
| Only touching 200 MiB of the heap at the start | 0.76, 0.94, 0.99, 1.05 | 0.99, 0.99, 1.01, 0.98 |
| **All that was kept,** before the checks for nil were mended | **0.77, 0.73, 0.83, 0.77** | **0.89, 0.92, 0.91, 1.02** |

**Prefetching less made reads slower** at first. To take the address of a field, Go checks the pointer for nil by *reading* through it, so each prefetch
waited for the very line that it was to load. `go build -gcflags=-d=nil` lists those checks, and an explicit comparison with nil removes them. The pages of large tables had the
same fault, and the first table above was measured with it. In simultaneous runs, mending it took a read among 12M keys from 1,551 and 2,077 ns to 851 and 1,033,
and a write of the first sale from 1,536 and 1,636 to 1,213 and 1,317. Among 900,000 keys, in turn, a read went from 590 (574–674) to 369 (368–661), and that write from 1,186 to 866 (851–1,140).

**Huge pages** were the largest single gain for writes. Go no longer asks for them, and many distributions give them only on request. Two ways were tried. One marks 256 MiB of
the heap with `MADV_HUGEPAGE` at the start. That covers no later growth, and lets the kernel compact memory inside a page fault, perhaps under the node's lock.
The other, which was kept, calls `MADV_COLLAPSE` from a goroutine of its own whenever the heap has grown, and only where seven pages in eight are in use. An idle node of five
took 175 to 185 MiB with it, and 173 to 181 without. A heap below 64 MiB is left alone.

**Touching the heap beforehand** was not kept. A node of a five-node cluster has been through 170 MiB by the time that it has started, so little is left to touch. Its effect on the first second's latency was not measured.

## What is left

At the peak of writes, with the store and the peers as they were before, the table, its hashing and its prefetching are now about a fifth of a node's CPU, or 9 to 10 µs a write, where the aim was 5. `Apply` is 10%, of which 3.7 points go on
replacing full blocks, mostly on allocating and clearing them. Prefetching is 8%, and most of that is the 22 cache lines of a peer, all of which a write loads. Lookups are 3%.
So the next gains are a smaller peer, and blocks that are used again. The latter needs a limit on how long a reader may keep a slice, and so does overwriting a record in place.
