# A cheaper fence

## The problem

Through a gateway whose CPU counts, rueidis made under half the writes that it had made at the nodes. A profile of pipelined holds gave 38% of the gateway's time to [the fence](fence-without-patience.md), 18% to sockets, and 3% to looking for hang-ups.
Each write made six objects, changed two maps, and took one lock three times. With 4,096 writes under way, all of that memory was cold again by the reply.

## The options

| Option | Verdict |
|---|---|
| One list for each slot, which every command looks through | It is the least code. But a read of a hot row would look at hundreds of writes. Not built. |
| A write that is alone in its slot makes no queues until another comes | It would save the most, but is a second fence in front of the first, and at this depth two writes in five would still take the long way. Not built. |
| **The same rules, in 32 shards** | Chosen. A ticket and its first entries are part of the command's own memory, queues are reused, and no map is touched unless two connections write one key. All its planted bugs still apply. |

A command takes the locks of all its slots, in order. The race detector found one mistake: the list of sleepers kept a ticket whose memory was in use again.

## Results

Three runs in turn on a quiet machine, with five nodes and the gateway on five cores. The later commit also shortens the rounds that stop all of a node's lanes, so the gateway's own CPU is the figure to go by.

```sh
go run -C bench . -server-cpus 0-4 -load-cpus 5-31 -systems tutti-gateway -duration 5s peak-writes peak-mix
```

| Median (range) | One lock | Shards |
|---|--:|--:|
| Winning writes, thousand a second | 78 (74–83) | 112 (104–124) |
| The gateway's CPU for each, µs | 19.8 (18.8–21.3) | 15.0 (14.3–16.4) |
| All servers' CPU for each, µs | 55 (52–57) | 39 (36–42) |
| The mix, thousand a second | 338 (337–357) | 385 (356–386) |
| The gateway's CPU for each, µs | 6.8 (6.7–7.2) | 5.9 (5.9–6.3) |

0.4.0 made 81,000 and 265,000 (an earlier measurement), so these are 1.4 times as much. The aim was 2.5, which allows 25 µs for a write and 7.5 for a request of the mix, in all. The nodes alone take 24 and 5.8.

## What was not done

**Hang-ups from epoll.** One call could ask about all sockets. But [W91](w91-hang-ups-in-the-kernel.md) showed two hang-ups that no poll sees: one that the kernel has put aside while a thread uses the socket, and a FIN that is still in a local client's own socket. Gateways run beside their applications, so the second question would stay, and it is three quarters of the cost.
A write could skip the look unless another command has used its slot since the last. That helps only where nobody reads the rows. For pipelines the looks are 3 to 4% in all.

**Reads that share an answer.** Two equal reads of one pipeline could. The sale's hottest row has a twentieth of the reads, and they ask for different seats, so we expect a few percent at most.

**Fewer hand-offs.** The rest of the profile is flat: a third of the mix is in sockets, and nothing else is over a tenth. A request passes through the caller's goroutine, a writer, a reader and a sender of replies. One loop for each core would remove those, and is a new gateway.
