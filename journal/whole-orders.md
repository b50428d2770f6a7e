# A benchmark of whole orders

## The problem

The headline figures were of single writes from the Go client. A shop sends one `CAS.DO` for several rows, a pool and a fan's limit,
from a stock client, through a gateway. An earlier trial of that won 250 orders a second, so the figures said little about a real sale.

## The choices

| Question | Choice | Why not the other |
|---|---|---|
| Part of `tutti bench`, or a program of its own? | `bench/shop`, which drives `tutti dev` | A release must link no Redis library, and one program has to measure old releases too. |
| Open or closed loop? | Open, with each wait counted from when the order fell due | A closed loop sends less when the store is slow, and so hides the queue that fans would feel. |
| ioredis | A small Node.js program that relays for the Go one | A second shop in JavaScript would repeat the whole sale and its checks. The price is two pipes in its figures. |
| When does a pool sell out? | The hottest show's, at about half time | Both the calm and the sold-out sale are then in one run. |

## First results

Three runs of each, in turn, on a quiet machine, with 2,400 orders a second offered on 512 connections of rueidis:

```sh
go run -C bench ./shop -tutti /path/to/tutti -clients rueidis-pool -rates 2400 -duration 8s
```

| Median (range) | 0.4.0 | With tickets in memory, and frames |
|---|--:|--:|
| Orders won a second | 1,492 (1,486–1,520) | 1,567 (1,549–1,568) |
| A winning hold's p50, ms | 15.0 (14.3–15.3) | 9.2 (8.8–9.4) |
| Its p99, ms | 1,157 (1,117–1,224) | 62 (50–83) |
| The hottest show's p99 after it sold out, ms | 2,123 (1,771–2,159) | 179 (133–225) |
| A payment's p99, ms | 539 (538–566) | 15 (15–18) |
| Requests that failed, and were sent again | 133 (71–143) | 0 |

Every answer was right. The runs do not say which of the two changes gained what. A p99 of 25 ms is not yet met at this rate,
and one connection's orders still run singly if they share a slot: in a noisy run of 0.4.0, rueidis at its defaults won 155 a second.
