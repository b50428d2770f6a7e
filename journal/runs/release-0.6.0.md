# Every run of 0.6.0 beside 0.5.0

The releases took turns on a quiet machine with 32 cores, 0.5.0 (b7d1bb33) first. Both had their compiler's profile, and the new benchmark programs drove both. No run was dropped, and no answer was wrong. [Performance](../../docs/performance.md) has the medians.

    go build -o bench/tutti ./cmd/tutti && cd bench
    on="-tutti ./tutti -server-cpus 0-15 -load-cpus 16-30"
    sale="go run ./shop $on -duration 5s -settle 4s -clients rueidis -home own"    # or rueidis-single; or pool
    $sale -rates 3000
    $sale -rates 3000,12000 -sell-out=false    # only 12000 for rueidis-single
    $sale -rates 3000,12000 -crowd arena
    go run . $on -runs 1 -duration 10s -systems tutti full peak-writes peak-reads
    go run . $on -runs 1 -duration 10s -systems tutti-gateway-tls peak-writes

## Orders

The new code is 4a857afc for rueidis at its defaults, and efad2555 for one connection. Times are in ms.

In run 2 of 0.6.0 at its defaults, with keys of their own, the hottest show's p99 rose from 14.2 to 28.3 ms at its sell-out. In the other eleven such sales it fell.

0.6.0 had no error, and left nothing unanswered. In the arena at 12,000 with the pool's tag, 0.5.0 left 3,781 requests unanswered in run 2, and had 21 errors in run 3. On one connection it had 1,396, 6 and 3 errors at 12,000 with keys of their own, 5, 2 and 2 with the tag, and one at 3,000.

```
release | run | client | home | sale | won p50 p99 seat-map-age-p99
0.5.0 | 1 | Defaults | own | 3,000, a sell-out | 1879 9.65 38.94 98.75
0.6.0 | 1 | Defaults | own | 3,000, a sell-out | 1907 7.14 13.3 96.42
0.5.0 | 2 | Defaults | own | 3,000, a sell-out | 1872 10.73 43.99 98.85
0.6.0 | 2 | Defaults | own | 3,000, a sell-out | 1876 7.4 16.6 99.68
0.5.0 | 3 | Defaults | own | 3,000, a sell-out | 1888 8.5 36.32 99.18
0.6.0 | 3 | Defaults | own | 3,000, a sell-out | 1853 7.27 13.01 100.25
0.5.0 | 1 | Defaults | own | 3,000, none | 2324 11.98 33.28 94.82
0.6.0 | 1 | Defaults | own | 3,000, none | 2317 7.48 13.8 99.36
0.5.0 | 2 | Defaults | own | 3,000, none | 2365 10.09 18.5 104.92
0.6.0 | 2 | Defaults | own | 3,000, none | 2316 7.56 14.85 102.75
0.5.0 | 3 | Defaults | own | 3,000, none | 2317 8.56 17.23 103.56
0.6.0 | 3 | Defaults | own | 3,000, none | 2346 7.8 15.07 99.89
0.5.0 | 1 | Defaults | own | 12,000, none | 6014 1352.6 2852 142
0.6.0 | 1 | Defaults | own | 12,000, none | 6591 1043 2390 328
0.5.0 | 2 | Defaults | own | 12,000, none | 5702 1560.5 3122 158
0.6.0 | 2 | Defaults | own | 12,000, none | 6409 1170.7 2823 265
0.5.0 | 3 | Defaults | own | 12,000, none | 6493 995.3 2180 134
0.6.0 | 3 | Defaults | own | 12,000, none | 7197 709.6 1400 352
0.5.0 | 1 | Defaults | own | 3,000, arena | 902 10.23 47.74 93.87
0.6.0 | 1 | Defaults | own | 3,000, arena | 916 6.83 13.13 92.48
0.5.0 | 2 | Defaults | own | 3,000, arena | 901 12.36 52.01 97.66
0.6.0 | 2 | Defaults | own | 3,000, arena | 889 7.12 13.96 91.33
0.5.0 | 3 | Defaults | own | 3,000, arena | 908 9.28 41.06 101.45
0.6.0 | 3 | Defaults | own | 3,000, arena | 898 6.95 14.24 95.53
0.5.0 | 1 | Defaults | own | 12,000, arena | 2373 1737.7 6035 134
0.6.0 | 1 | Defaults | own | 12,000, arena | 3050 545.1 1378 299
0.5.0 | 2 | Defaults | own | 12,000, arena | 2440 1376 6527 109
0.6.0 | 2 | Defaults | own | 12,000, arena | 3093 610.3 1379 255
0.5.0 | 3 | Defaults | own | 12,000, arena | 2615 721 4490 102
0.6.0 | 3 | Defaults | own | 12,000, arena | 3285 389.2 1079 282
0.5.0 | 1 | Defaults | pool | 3,000, a sell-out | 1932 9.96 41.79 98.34
0.6.0 | 1 | Defaults | pool | 3,000, a sell-out | 1874 6.82 11.12 93.23
0.5.0 | 2 | Defaults | pool | 3,000, a sell-out | 1900 11.11 46.25 95.09
0.6.0 | 2 | Defaults | pool | 3,000, a sell-out | 1897 6.64 11.69 97.56
0.5.0 | 3 | Defaults | pool | 3,000, a sell-out | 1884 8.74 35.12 98.24
0.6.0 | 3 | Defaults | pool | 3,000, a sell-out | 1879 6.72 12.72 97.41
0.5.0 | 1 | Defaults | pool | 3,000, none | 2350 10.16 19.63 100.55
0.6.0 | 1 | Defaults | pool | 3,000, none | 2333 7.05 11.54 100.92
0.5.0 | 2 | Defaults | pool | 3,000, none | 2328 10.47 19.92 105.9
0.6.0 | 2 | Defaults | pool | 3,000, none | 2362 7.16 12.56 101.79
0.5.0 | 3 | Defaults | pool | 3,000, none | 2326 8.58 15.93 102.23
0.6.0 | 3 | Defaults | pool | 3,000, none | 2306 7.29 13.23 101.19
0.5.0 | 1 | Defaults | pool | 12,000, none | 5934 1407 2866 140
0.6.0 | 1 | Defaults | pool | 12,000, none | 7075 735.8 1784 301
0.5.0 | 2 | Defaults | pool | 12,000, none | 5770 1560.4 3253 141
0.6.0 | 2 | Defaults | pool | 12,000, none | 6798 910.1 2441 278
0.5.0 | 3 | Defaults | pool | 12,000, none | 6051 1336.4 2646 142
0.6.0 | 3 | Defaults | pool | 12,000, none | 6929 793.9 1928 321
0.5.0 | 1 | Defaults | pool | 3,000, arena | 904 10.83 78.29 89.18
0.6.0 | 1 | Defaults | pool | 3,000, arena | 879 6.12 11.45 92.97
0.5.0 | 2 | Defaults | pool | 3,000, arena | 887 11.81 59.88 98.99
0.6.0 | 2 | Defaults | pool | 3,000, arena | 904 6.48 11.8 92.75
0.5.0 | 3 | Defaults | pool | 3,000, arena | 899 10.07 55.12 94.72
0.6.0 | 3 | Defaults | pool | 3,000, arena | 889 6.04 11.04 92.33
0.5.0 | 1 | Defaults | pool | 12,000, arena | 2214 2775.7 9610 122
0.6.0 | 1 | Defaults | pool | 12,000, arena | 3074 564.2 1533 288
0.5.0 | 2 | Defaults | pool | 12,000, arena | 2111 3751.2 10213 125
0.6.0 | 2 | Defaults | pool | 12,000, arena | 3220 533.3 880 258
0.5.0 | 3 | Defaults | pool | 12,000, arena | 2301 2308.4 8956 119
0.6.0 | 3 | Defaults | pool | 12,000, arena | 3251 486.1 924 279
0.5.0 | 1 | One connection | own | 3,000, a sell-out | 1878 8.18 52.15 96.46
0.6.0 | 1 | One connection | own | 3,000, a sell-out | 1869 6.93 11.46 94.1
0.5.0 | 2 | One connection | own | 3,000, a sell-out | 1849 7.93 45.87 91.84
0.6.0 | 2 | One connection | own | 3,000, a sell-out | 1908 6.85 12.26 92.21
0.5.0 | 3 | One connection | own | 3,000, a sell-out | 1883 7.92 41.1 95.24
0.6.0 | 3 | One connection | own | 3,000, a sell-out | 1877 7.15 12.01 98.47
0.5.0 | 1 | One connection | own | 12,000, none | 6015 1400.8 4131 278
0.6.0 | 1 | One connection | own | 12,000, none | 6734 959.4 2071 509
0.5.0 | 2 | One connection | own | 12,000, none | 5859 1430.2 2944 224
0.6.0 | 2 | One connection | own | 12,000, none | 6994 852.2 1867 373
0.5.0 | 3 | One connection | own | 12,000, none | 5874 1463.3 3233 205
0.6.0 | 3 | One connection | own | 12,000, none | 6208 1222.4 2414 434
0.5.0 | 1 | One connection | pool | 3,000, a sell-out | 1901 8.19 44.83 100.77
0.6.0 | 1 | One connection | pool | 3,000, a sell-out | 1875 6.62 12.14 99.45
0.5.0 | 2 | One connection | pool | 3,000, a sell-out | 1887 7.59 42.17 100.47
0.6.0 | 2 | One connection | pool | 3,000, a sell-out | 1891 6.32 10.16 103.08
0.5.0 | 3 | One connection | pool | 3,000, a sell-out | 1900 8.2 59.8 99.55
0.6.0 | 3 | One connection | pool | 3,000, a sell-out | 1878 6.63 11.12 105.47
0.5.0 | 1 | One connection | pool | 12,000, none | 5835 1423.7 3268 193
0.6.0 | 1 | One connection | pool | 12,000, none | 6757 874.8 1970 314
0.5.0 | 2 | One connection | pool | 12,000, none | 5801 1486.5 3439 225
0.6.0 | 2 | One connection | pool | 12,000, none | 7083 739.6 1596 342
0.5.0 | 3 | One connection | pool | 12,000, none | 5493 1749.8 4096 289
0.6.0 | 3 | One connection | pool | 12,000, none | 6773 994.1 1993 280
```

## Single commands

The new code is ea48659f. No request failed. The load `tls` is the peak of writes through a gateway.

```
release load requests/s winning-writes/s hold-p50 hold-p99 read-p99 lag-p99 cpu-µs gateway-µs
0.5.0 full 1559494 49087 2.72 6.40 2.27 0.85 6.5 0
0.5.0 writes 429503 419556 9.09 24.83 0 0 29.6 0
0.5.0 reads 3249263 13926 1.97 4.99 2.02 0 3.4 0
0.5.0 tls 195158 192025 21.25 39.94 0 0 62.2 21.58
0.6.0 full 1559441 49132 2.53 6.33 2.03 0.63 6.5 0
0.6.0 writes 443404 432870 8.96 22.02 0 0 28.7 0
0.6.0 reads 3185271 13692 1.90 4.74 1.97 0 3.5 0
0.6.0 tls 196989 193859 19.97 43.52 0 0 65.4 26.56
0.5.0 full 1559369 49131 2.50 6.46 1.98 0.55 6.6 0
0.5.0 writes 442164 431608 8.96 23.04 0 0 28.5 0
0.5.0 reads 3211852 13772 1.98 4.93 2.08 0 3.4 0
0.5.0 tls 195669 192473 21.25 39.94 0 0 62.5 21.77
0.6.0 full 1559540 49116 2.43 5.76 1.94 0.54 6.6 0
0.6.0 writes 444586 433941 8.96 21.25 0 0 28.7 0
0.6.0 reads 3539825 15069 1.76 4.03 1.95 0 3.2 0
0.6.0 tls 215065 211504 18.43 37.38 0 0 61.1 24.64
0.5.0 full 1559496 49111 2.30 5.31 1.77 0.51 6.5 0
0.5.0 writes 466573 454958 8.45 20.99 0 0 27.1 0
0.5.0 reads 3703216 15738 1.65 3.81 1.77 0 3.1 0
0.5.0 tls 228655 224724 18.18 34.30 0 0 53.7 18.66
0.6.0 full 1559542 49135 2.27 7.55 1.90 0.55 6.5 0
0.6.0 writes 486812 474201 8.19 18.94 0 0 26.1 0
0.6.0 reads 3586800 15258 1.74 3.74 1.70 0 3.2 0
0.6.0 tls 241148 237015 16.38 35.33 0 0 55.2 22.34
```

## Bytes

These are the bytes that the busiest node sent for an order. They were counted on four busy cores, at ea48659f without the compiler's profile, and so at a low rate.

    go run ./shop -tutti ./tutti -duration 5s -clients rueidis -nodes 40 -crowd arena -sell-out=false -rates 300 -home own

| Home | 0.5.0 | 0.6.0 |
|---|---|---|
| own | 3,814; 3,818; 3,804 | 1,486; 1,387; 1,344 |
| pool | 4,926; 5,021; 5,010 | 1,606; 1,578; 1,635 |
