# Every run of 0.5.0 beside 0.4.0

[Performance](../../docs/performance.md) has the commands and the medians. The releases took turns, 0.4.0 (7d5a5695) first. No run was dropped or repeated.

## Orders, at 5d055793

The machine's host was busy from the fourth run on. The 32 cores waited for it for 0.9, 1.5 and 69 s in all during the runs of 0.4.0, and for 1.8, 123 and 98 s during those of 0.5.0.
A client's higher rates are left out once a sale has a p99 over 500 ms or an unanswered request, so no run reached 4,800. Times are in milliseconds.
"Before" and "after" are the hottest show's p99 on each side of its sell-out, and 0 means that no order heard of one. Errors are attempts that failed; their kinds were not kept.

```
release run client offered won p50 p99 before after follow-up-p99 cpu-µs unanswered errors
0.4.0 1 rueidis 200 122 10.84 63.01 67.46 33.2 57.82 15925 0 0
0.4.0 1 rueidis 2400 312 6756.61 14304.82 14229 0 14306.9 13724 11175 0
0.4.0 1 ioredis 2400 330 6546.43 13042.52 13061.22 0 12903.88 12622 11825 0
0.4.0 1 rueidis-pool 2400 1523 13.61 112.84 22.36 765.27 27.32 2994 0 0
0.4.0 1 rueidis-pool 3600 2154 19.69 1234.45 335.69 1924.83 652.15 2530 0 116
0.5.0 1 rueidis 200 128 5.84 10.42 11.64 9.61 10.3 12108 0 0
0.5.0 1 rueidis 2400 1505 12.05 76.42 21.75 78.72 76.1 2916 0 0
0.5.0 1 rueidis 3600 2168 91.08 950.36 40.33 963.73 944.52 2247 0 62
0.5.0 1 ioredis 2400 1474 26.11 347.75 52.34 354.04 344.74 3098 0 0
0.5.0 1 rueidis-pool 2400 1551 7.75 16.01 16.85 19.48 15.28 2846 0 0
0.5.0 1 rueidis-pool 3600 2293 9.06 22.49 17.33 47.12 22.13 2124 0 0
0.4.0 2 rueidis 200 132 8.88 32.29 40.03 27.75 30.66 14944 0 0
0.4.0 2 rueidis 2400 312 7009 14122.26 14130.33 0 14106.39 12989 11224 0
0.4.0 2 ioredis 2400 314 6704.47 13052.02 13029.03 0 13004.28 12497 11643 0
0.4.0 2 rueidis-pool 2400 1508 14.21 351.14 22.39 803.89 60.36 3071 0 0
0.4.0 2 rueidis-pool 3600 2165 29.21 1566.47 307.66 2581.2 1163.89 2726 0 296
0.5.0 2 rueidis 200 129 5.93 9.95 9.28 10.23 9.57 12117 0 0
0.5.0 2 rueidis 2400 1446 37.48 489.39 55.06 505.48 481.79 2596 0 0
0.5.0 2 rueidis 3600 1497 204.52 7213.7 185.84 7540.59 2956.81 2626 0 15763
0.5.0 2 ioredis 2400 1266 75.32 3428.76 72.16 3825.91 812.03 2677 0 12629
0.5.0 2 rueidis-pool 2400 1534 7.88 15 12.54 25.92 13.45 2922 0 0
0.5.0 2 rueidis-pool 3600 2280 13.94 127.67 31.76 517.98 97.22 2123 0 0
0.4.0 3 rueidis 200 133 90.63 504.48 507.06 512.36 508.3 15199 0 0
0.4.0 3 ioredis 2400 294 6280.62 13516.97 13484.74 0 13601.07 15149 12260 0
0.4.0 3 rueidis-pool 2400 1414 153.64 1491.25 521.15 2706.01 1061.52 2784 0 370
0.5.0 3 rueidis 200 137 8.09 19.21 19.1 12.98 17.53 12219 0 0
0.5.0 3 rueidis 2400 1526 12.47 93.68 23.17 101.6 93.28 2884 0 0
0.5.0 3 rueidis 3600 1831 116.88 3637.81 39.88 3832.82 1220.28 2566 0 10547
0.5.0 3 ioredis 2400 1372 71.24 2395.39 91.25 2450.43 1002.83 2644 0 4951
0.5.0 3 rueidis-pool 2400 1535 15.06 34.98 39.04 49.42 27.98 2635 0 0
0.5.0 3 rueidis-pool 3600 2138 29.71 1393.73 64.87 1622.89 985.64 2302 0 4
```
