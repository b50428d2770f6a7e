# Hashes with a secret

**Problem.** The key table placed names by xxh3, and repairs compared sums of xxh3 digests. Neither had a secret. An independent review
chose 20,000 names with one hash, after which one `EXISTS` held a node for 20 s (an earlier measurement, at af427d5). By the same trick,
two different values can have one digest, and a repair would then leave a peer with the wrong one. A secret seed would not help:
eight known bytes zero one of xxh3's multiplications, and xxh3 makes no claim against an attacker.

**Options.** The time for one hash, on one core of a shared AMD EPYC machine, from one run:

| Input | xxh3 | SipHash-2-4 | HighwayHash | SHA-256, before any HMAC |
|---|--:|--:|--:|--:|
| 20 B | 3 ns | 13 ns | 44 ns | 90 ns |
| 100 B | 7 ns | 41 ns | 49 ns | 135 ns |
| 16 KiB | 0.19 µs | 5.5 µs | 2.0 µs | 9.9 µs |

Go's `hash/maphash` was not measured. Its seeds cannot be shared between processes, and peers must agree on buckets.

**Chosen.** SipHash hashes names and short values, and HighwayHash first condenses any value over 192 bytes. Both are designed as
pseudorandom functions. A name's hash and a digest together take 45 ns for a value of 16 bytes, and 2.1 µs for one of 16 KiB
(`go test ./internal/kv -run '^$' -bench Digest`). A read cost about 4 µs and a write 60 µs over five peers (earlier measurements), so we
expect about 1% more for small values. That was calculated, not measured on a cluster. The same chosen names now leave `EXISTS` under 0.1 s.

**Where the secret lives.** `init` makes 32 random bytes, and they are part of the cluster's record in the metadata. So every node has them from
its first moment, and no change of password or certificate touches them. Deriving them from a credential would have made each rotation a rehash of
every key. A copy is in the first record on the disk, because keys are loaded before the metadata.

**What we had not foreseen.** A backup's checksum was the leader's digest, which a reader can no longer compute. Putting the secret in the backup would
give it to whoever may export. Instead the leader checks its entries against its digest as it sends them, and ends the stream with a checksum that
needs no secret.

**What still leaks.** `SCAN` walks in the order of the hashes, so a client that may write and scan can find names that lie close together, by trial. It
cannot compute them, and each name with the same 32-bit tag costs it about four billion writes. Digests use a separate key, and no client ever sees one.
