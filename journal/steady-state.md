# A path of their own for writes and acknowledgements

## The problem

A write over five copies is four `Write`s and five `Ack`s. Each was a `Message` of 424 bytes, cleared, encoded and decoded by a table of fields, and the leader's own acknowledgement
went through the codec too. Each took two locks and a map look-up in the transport. Each prefetched the whole peer and, at the leader, the whole leadership and five followers: about
60 cache lines in six places. With the new table and log in place, a profile of winning writes on five nodes showed:

| | Share of the nodes' CPU |
|---|--:|
| Prefetching, of peers and keys | 17.4% |
| Encoding and decoding | 4.5% |
| Queueing in the transport | 3.4% |
| Ticks of peers | 3.4% |
| Handling acknowledgements, with the replies that they release | 3.6% |
| Saving marks | 2.9% |

## How it was measured

The machine was shared. Run in turn, four builds gave 38.5, 26.7, 36.3 and 42.4 µs for a write, in the order in which they were made, which says nothing about them. So two clusters ran **at the same time** on the same three cores,
each under `tutti bench --reads 0 --writes 60000 --concurrency 4096` for 4 s, and the nodes' CPU time was divided by their winning writes. Whatever disturbs one disturbs the other. Sharing the caches makes both dearer,
so only the ratio within a pair counts.

## What each change gained

| Change | µs for a write, before and after, in each pair |
|---|---|
| Small types, one encoding for all followers, one acknowledgement for each peer and sync, none to oneself through the codec | 43.1, 44.0 |
| Piles for each neighbour in place of locks for each message | 50.5, 47.7 |
| Hot state in adjacent lines, and a prefetch for each kind of call | 40.6, 38.2 |
| All together | 42.4, 35.0 |

## Wrong guesses, and what was left out

- **A prefetch can wait for memory.** After the peer's first step had moved into a method, that method took 4.2% of the CPU by itself. Go checks a receiver for nil by reading it, which is the very miss that
  was to be hidden. An explicit comparison with nil removes the read.
- **The sender's boot and generation once for each frame.** The generation must be the one that bound the peer when it acknowledged, and not the one at the sync (F5), so a frame would have runs of them.
  That saves ten bytes and a few nanoseconds, and the simulator could no longer lose or check each message by itself.
- **Saving the wire's bytes as the log's record.** Saving a key took 2.4%, of which 2.0% was the copy into the batch, which would stay.
- **One reading of the clock for a batch of requests.** It would save about 0.1 µs. But a node that is paused in the middle of a batch would start the rest as if no time had passed, where it now refuses those without a deadline.
- **Pointers for all cold state.** What lies after the hot fields costs nothing if it is never touched. Pointers are used where they bring hot fields together: in followers, which lie in an array, and in the watchdog and the expiry.
