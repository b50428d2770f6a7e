# Every run of 0.5.0 beside 0.4.0

[Performance](../../docs/performance.md) has the commands and the medians. The releases took turns, 0.4.0 (7d5a5695) first. No run was dropped. The manual's figures are from [the final runs](#the-final-runs-at-d82f043b) and those after them.
Orders were measured twice, because the gateway's handling of overload changed after the first set. It was settled beforehand that the second would count, better or worse.

## Orders, first set, at 5d055793

This gateway still refused the new holds of a connection that was behind.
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

## Orders, second set, at 43083a00

The cores waited for the host for 2.1, 0.9 and 1.4 s during the runs of 0.4.0, and for 0.9, 0.9 and 37 s during those of 0.5.0. So the host was quieter, and not all of the gain over the first set need be the code's.
The commonest error of 0.4.0 was `NOTAPPLIED undecided`.

```
release run client offered won p50 p99 before after follow-up-p99 cpu-µs unanswered errors
0.4.0 1 rueidis 200 139 10.77 69.52 73.96 28.93 70.2 15641 0 0
0.4.0 1 rueidis 2400 317 7090.02 14135.81 14084.48 0 14137.33 12877 11264 0
0.4.0 1 ioredis 2400 314 6563.92 13118.54 13118.53 0 13162.64 13236 11533 0
0.4.0 1 rueidis-pool 2400 1540 14.59 150.95 184.38 915.25 48.7 3005 0 0
0.4.0 1 rueidis-pool 3600 2225 25.14 1287.34 361.67 2161.86 798.27 2597 0 224
0.5.0 1 rueidis 200 124 5.53 8.5 9.33 7.37 8.16 11256 0 0
0.5.0 1 rueidis 2400 1542 9.25 46.5 15.81 47.97 46.45 2794 0 0
0.5.0 1 rueidis 3600 2105 17.92 793.47 29.05 809.14 776.82 2192 0 0
0.5.0 1 ioredis 2400 1548 10.49 84.36 19.01 91.6 84.85 2832 0 0
0.5.0 1 rueidis-pool 2400 1552 7.65 16.36 23.93 20.64 15.89 2834 0 0
0.5.0 1 rueidis-pool 3600 2336 9.1 19.18 19.41 30.84 19.56 2131 0 0
0.4.0 2 rueidis 200 122 8.76 32.2 42.74 18.26 39.38 15538 0 0
0.4.0 2 rueidis 2400 323 6821.07 13909.94 13896.3 0 13938.79 12296 10953 0
0.4.0 2 ioredis 2400 328 6331.94 13013.42 13018.81 0 13056.04 12915 11434 0
0.4.0 2 rueidis-pool 2400 1505 14.05 147.99 43.75 349.89 22.21 3025 0 0
0.4.0 2 rueidis-pool 3600 2247 22.47 1157.92 290.57 1701.31 344.46 2604 0 204
0.5.0 2 rueidis 200 128 4.89 7.5 7.58 6.28 7.49 10596 0 0
0.5.0 2 rueidis 2400 1544 9.77 57.29 20.84 64.67 57.88 2812 0 0
0.5.0 2 rueidis 3600 2191 19.02 428.31 29.75 432.73 427.08 2112 0 0
0.5.0 2 rueidis 4800 2475 280.84 2243.61 213.39 2251.44 2240.75 2061 0 0
0.5.0 2 ioredis 2400 1544 10.75 73.14 18.51 78.69 75.1 2772 0 0
0.5.0 2 rueidis-pool 2400 1527 7.66 14 14.38 18.86 12.88 2903 0 0
0.5.0 2 rueidis-pool 3600 2273 9.15 31.03 37.81 29.5 31.08 2162 0 0
0.4.0 3 rueidis 200 125 8.51 26.75 32.72 21.12 24.1 14795 0 0
0.4.0 3 rueidis 2400 342 6973.79 13834.09 13830.22 0 13777.97 12019 11003 0
0.4.0 3 ioredis 2400 340 6341.38 12875.5 12875.5 0 12800.65 12168 11060 0
0.4.0 3 rueidis-pool 2400 1534 14.45 404.55 62.5 693.46 23.85 3101 0 0
0.4.0 3 rueidis-pool 3600 2164 22.73 1283.76 222.64 2319.27 669.84 2614 0 185
0.5.0 3 rueidis 200 127 5.57 32.75 89.19 7.14 8.41 10930 0 0
0.5.0 3 rueidis 2400 1536 10.36 53.49 17.8 57.17 54.8 2879 0 0
0.5.0 3 rueidis 3600 2150 19.54 506.59 34.31 529.09 510.09 2215 0 0
0.5.0 3 ioredis 2400 1538 24.89 147.32 147.33 141.06 148.38 2551 0 0
0.5.0 3 rueidis-pool 2400 1530 8.73 92.32 20.43 125.53 88.77 2855 0 0
0.5.0 3 rueidis-pool 3600 2293 9.56 20.36 19.67 32.94 21.23 2115 0 0
```

## Single writes, reads and baskets, at bddf7877

The cores waited for the host for 155, 32 and 4 s during the runs of 0.4.0, and for 71, 17 and 3 s during those of 0.5.0. Each cell has the three runs in order.

| Load | Release | Hold p50 | Hold p99 | The same, first second | Read p99 | Reads/s | Wins/s | Busy cores | µs a request |
|---|---|---|---|---|---|---|---|---|---|
| quiet | 0.4.0 | 1.65 1.5 1.33 | 2.46 2.59 1.84 | 2.75 2.62 2.14 | 0.76 0.77 0.66 | 19197 19195 19197 | 774 769 767 | 1.8 2.16 2.13 | 89.93 108 107 |
| quiet | 0.5.0 | 1.41 1.41 1.28 | 2.17 2.14 2.21 | 2.3 2.37 2.24 | 0.75 0.73 0.73 | 19197 19197 19197 | 771 777 771 | 1.7 1.17 1.89 | 85.34 58.78 94.45 |
| full | 0.4.0 | 4.8 3.49 2.94 | 11.01 8.96 6.4 | 13.05 8.0 19.45 | 4.74 3.39 2.5 | 1499548 1499631 1499688 | 48870 48904 48923 | 8.28 9.14 10.1 | 5.35 5.9 6.52 |
| full | 0.5.0 | 3.29 2.69 2.43 | 8.32 6.08 8.57 | 10.88 12.03 27.39 | 3.42 2.3 1.77 | 1499275 1499679 1499698 | 48939 48951 48956 | 8.53 9.76 9.25 | 5.51 6.3 5.97 |
| reads | 0.4.0 | 6.08 2.91 2.4 | 12.8 6.53 4.8 | 10.75 6.59 5.25 | 4.09 3.01 2.14 | 3425919 3653475 3691177 | 7845 8346 8416 | 8.39 10.34 10.72 | 2.44 2.82 2.9 |
| reads | 0.5.0 | 3.1 2.08 1.68 | 7.36 4.93 12.41 | 8.45 6.27 5.05 | 2.98 2.11 1.81 | 3213294 3324508 3529466 | 7377 7607 8058 | 8.81 10.06 10.62 | 2.74 3.02 3.0 |
| writes | 0.4.0 | 6.78 6.53 6.21 | 20.22 17.66 17.92 | 38.91 35.84 35.33 | | | 284087 297112 313777 | 10.83 11.08 11.33 | 38.13 37.3 36.1 |
| writes | 0.5.0 | 9.21 8.96 8.19 | 23.55 21.76 20.22 | 36.35 30.46 27.65 | | | 346491 360221 386960 | 12.6 12.97 12.79 | 36.36 36.01 33.07 |
| mix | 0.4.0 | 7.49 4.86 4.74 | 23.81 16.0 15.62 | 32.26 19.45 19.45 | 7.36 5.18 5.12 | 2762750 2902060 2935770 | 89924 94612 95824 | 10.96 11.77 11.95 | 3.84 3.93 3.94 |
| mix | 0.5.0 | 4.42 3.62 2.85 | 13.82 13.05 15.49 | 15.74 23.81 16.89 | 5.44 4.93 4.35 | 2623707 2668440 2809389 | 85677 87083 91784 | 11.2 11.55 11.82 | 4.13 4.19 4.07 |
| quiet-baskets | 0.4.0 | 4.67 4.61 4.35 | 6.4 6.14 6.14 | 7.74 6.72 8.32 | 0.85 0.82 0.8 | 19184 19184 19184 | 683 679 686 | 5.3 5.79 5.73 | 267 291 288 |
| quiet-baskets | 0.5.0 | 4.35 3.97 3.9 | 6.27 5.57 5.5 | 7.55 5.44 6.01 | 0.98 0.88 0.9 | 19185 19193 19185 | 675 672 675 | 5.22 4.44 5.24 | 263 223 264 |
| baskets | 0.4.0 | 27.9 25.6 23.3 | 101 97.28 78.85 | 137 131 102 | | | 9089 9564 10087 | 10.65 11.6 11.71 | 1172 1213 1161 |
| baskets | 0.5.0 | 37.38 35.33 35.33 | 125 123 120 | 152 150 139 | | | 9995 10338 10359 | 11.41 11.77 11.95 | 1141 1138 1153 |
| fleet | 0.4.0 | 13.57 9.34 8.32 | 29.7 23.81 20.99 | 35.84 27.9 27.65 | 8.96 7.93 7.62 | 499433 499523 499648 | 16940 16958 16941 | 13.26 14.34 14.44 | 25.68 27.77 27.96 |
| fleet | 0.5.0 | 7.04 7.17 7.68 | 19.71 17.41 17.15 | 26.37 21.25 20.48 | 7.68 6.33 6.01 | 499631 499517 499648 | 16966 16957 16956 | 14.01 13.81 13.53 | 27.11 26.74 26.18 |
| fleet-writes | 0.4.0 | 17.15 14.59 13.82 | 54.78 67.58 73.73 | 92.16 100 118 | | | 128316 137083 139441 | 14.01 14.31 14.23 | 109 104 102 |
| fleet-writes | 0.5.0 | 15.49 15.49 15.1 | 72.7 62.46 73.73 | 87.04 76.8 100 | | | 174368 184042 182842 | 14.39 14.51 14.66 | 82.51 78.83 80.21 |

## The same loads, at 530ff46a

The cores waited for the host for 113, 168 and 6 s during the runs of 0.4.0, and for 18, 15 and 9 s during those of 0.5.0. So the medians flatter 0.5.0.

| Load | Release | Hold p50 | Hold p99 | The same, first second | Read p99 | Reads/s | Wins/s | Busy cores | µs a request |
|---|---|---|---|---|---|---|---|---|---|
| quiet | 0.4.0 | 1.58 1.47 1.34 | 2.98 2.85 1.82 | 2.91 3.29 1.97 | 0.81 0.69 0.62 | 19195 19196 19197 | 771 774 775 | 2.08 2.37 2.23 | 104 119 112 |
| quiet | 0.5.0 | 1.44 1.47 1.36 | 2.43 2.4 2.24 | 2.75 2.78 4.03 | 0.77 0.85 0.78 | 19195 19196 19196 | 772 774 773 | 1.29 2.76 1.37 | 64.61 138 68.71 |
| full | 0.4.0 | 4 3.55 2.78 | 9.6 10.75 5.63 | 14.46 8.96 12.29 | 3.94 6.14 2.14 | 1499582 1499619 1499685 | 48966 48894 48975 | 8.4 8.81 9.41 | 5.43 5.69 6.07 |
| full | 0.5.0 | 2.72 2.59 2.5 | 7.49 6.97 9.6 | 24.06 12.93 9.73 | 2.37 2.46 2.43 | 1499759 1499774 1499686 | 48923 48917 48862 | 9.01 9.18 8.91 | 5.82 5.93 5.76 |
| reads | 0.4.0 | 4.99 5.38 2.56 | 11.01 11.26 5.05 | 9.47 10.88 5.25 | 3.46 3.68 2.03 | 3488785 3386615 3719514 | 7987 7769 8498 | 8.78 8.55 10.59 | 2.51 2.52 2.84 |
| reads | 0.5.0 | 1.82 1.73 1.73 | 4.54 4.35 22.78 | 5.18 5.82 4.93 | 2.08 2.11 1.87 | 3388007 3523327 3522798 | 7754 8072 8063 | 10.4 10.6 10.69 | 3.06 3 3.03 |
| writes | 0.4.0 | 6.78 6.72 6.08 | 17.92 17.15 19.2 | 26.62 34.3 39.94 | | | 283603 288293 318168 | 10.34 10.5 11.25 | 36.44 36.41 35.35 |
| writes | 0.5.0 | 8.06 7.81 7.74 | 19.97 19.71 20.73 | 30.46 33.28 31.74 | | | 379382 383501 379287 | 12.8 12.8 12.67 | 33.74 33.38 33.4 |
| mix | 0.4.0 | 10.11 9.6 4.42 | 22.27 20.73 14.97 | 25.09 23.81 18.94 | 6.46 6.21 4.74 | 2632869 2664839 2943743 | 85881 86864 96053 | 10.13 10.27 11.93 | 3.73 3.73 3.92 |
| mix | 0.5.0 | 3.01 3.26 3.07 | 11.52 12.93 17.41 | 16 20.22 22.02 | 4.35 4.74 4.54 | 2767201 2800960 2933768 | 90411 91509 95872 | 11.63 11.84 11.86 | 4.07 4.09 3.91 |
| quiet-baskets | 0.4.0 | 4.67 5.12 4.06 | 6.4 7.62 5.57 | 6.66 6.91 5.5 | 0.89 1.12 0.78 | 19185 19185 19188 | 677 676 683 | 5.48 5.27 6.25 | 276 265 315 |
| quiet-baskets | 0.5.0 | 3.81 4.06 3.71 | 5.7 6.08 5.7 | 5.7 6.14 6.21 | 0.89 0.85 0.81 | 19186 19187 19190 | 685 676 677 | 4.43 4.54 3.99 | 223 229 201 |
| baskets | 0.4.0 | 27.65 31.49 22.53 | 94.21 95.23 81.92 | 127 135 112 | | | 9176 8440 10098 | 10.48 9.08 11.75 | 1142 1076 1164 |
| baskets | 0.5.0 | 36.86 39.42 33.79 | 135 141 133 | 160 180 170 | | | 10044 9856 10370 | 11.15 11.06 11.37 | 1110 1122 1097 |
| fleet | 0.4.0 | 10.62 12.67 8.96 | 25.86 27.39 26.37 | 35.33 43.01 40.45 | 8.7 8.7 9.21 | 499446 499360 499575 | 16976 16932 16954 | 13.91 13.31 14.3 | 26.93 25.78 27.69 |
| fleet | 0.5.0 | 7.29 6.91 7.1 | 20.73 17.66 18.94 | 29.44 23.3 17.92 | 7.23 6.59 7.68 | 499569 499537 499683 | 16965 16944 16986 | 13.82 13.67 13.93 | 26.75 26.47 26.96 |
| fleet-writes | 0.4.0 | 14.21 17.92 14.46 | 66.56 52.73 62.98 | 86.02 69.63 69.63 | | | 137287 123753 135563 | 14.3 13.54 13.86 | 104 109 102 |
| fleet-writes | 0.5.0 | 14.46 14.46 14.85 | 62.98 65.02 61.44 | 82.94 79.87 92.16 | | | 194450 199679 195031 | 14.64 14.58 14.64 | 75.3 73.02 75.06 |

## The final runs, at d82f043b

"Wait" is the seconds for which the 32 cores, in all, waited for the machine's host. Times are in milliseconds. To save time we left out the peak of the mix, and 0.4.0 with other clients or rates.

- A load of single commands has: hold p50, hold p99, the same in the first second, read p99, reads/s, wins/s, busy cores, and µs a request.
- A client's sale has: offered, won, p50, p99, the p99 before and after the sell-out, the follow-ups' p99, µs a request, unanswered, and errors.

The wait does not explain all the spread. Turn 2 of 0.5.0 waited little, but each write took a third more CPU than in turn 1. We did not find out why.

```
# 0.4.0, turn 1: wait 158, all of it in the single commands
0.4.0 quiet 1.85 2.85 3.2 0.92 19193 768 3.35 168
0.4.0 full 6.53 15.36 14.97 9.21 1499112 48844 7.8 5.04
0.4.0 reads 6.85 13.95 13.44 4.42 3258012 7481 8.27 2.53
0.4.0 writes 7.42 20.22 40.45 0 0 264251 10.26 38.83
0.4.0 quiet-baskets 5.44 8.32 8.32 1.04 19186 685 6.37 321
0.4.0 baskets 28.16 101 133 0 0 9046 10.57 1169
0.4.0 fleet 12.03 27.14 40.96 9.6 499303 16941 13.74 26.62
0.4.0 fleet-writes 15.74 78.85 100 0 0 126202 14.12 112
0.4.0 rueidis 2400 302 7009 14094 14089 0 14109 13195 11337 0
# 0.5.0, turn 1: wait 9
0.5.0 quiet 1.42 2.3 2.37 0.76 19196 774 2.25 113
0.5.0 full 2.43 5.95 13.95 1.85 1499742 48953 9.37 6.05
0.5.0 reads 1.89 4.61 5.5 1.92 3245620 7452 10.29 3.16
0.5.0 writes 7.74 19.45 35.33 0 0 390295 12.98 33.26
0.5.0 quiet-baskets 3.87 5.89 6.53 0.85 19187 677 4.47 225
0.5.0 baskets 38.4 131 154 0 0 9910 11.45 1155
0.5.0 fleet 7.36 21.76 21.76 8.57 499573 16978 13.94 26.99
0.5.0 fleet-writes 15.23 71.68 95.23 0 0 178102 14.67 82.4
0.5.0 rueidis 2400 1537 8.35 33.6 15.4 35.7 34.2 2643 0 0
0.5.0 rueidis 4800 3024 15.5 75.9 34.1 79.3 76.5 1565 0 0
0.5.0 rueidis -sell-out=false 3600 2773 10.5 20.6 21.3 0 21.2 1906 0 0
0.5.0 rueidis -sell-out=false 4800 3711 14.2 25.4 25.4 0 26 1522 0 0
0.5.0 rueidis -sell-out=false 12000 5763 1791 3732 3732 0 3745 1124 0 0
0.5.0 ioredis 2400 1510 9.05 34.4 14.9 37.3 35.1 2715 0 0
0.5.0 rueidis-pool 3600 2294 8.7 17.9 18.6 27 17.5 2077 0 0
0.5.0 rueidis-pool 4800 2999 10.2 22.2 22.9 36.7 21.4 1667 0 0
0.5.0 go 4800 3080 7.24 14.1 13.3 23.7 13.6 1231 0 0
# 0.4.0, turn 2: wait 221, of which 216 in the single commands
0.4.0 quiet 1.6 2.4 2.78 0.79 19194 769 1.82 91.17
0.4.0 full 4.86 16.64 15.74 6.08 1499542 48898 8.7 5.62
0.4.0 reads 3.97 9.86 9.47 3.42 3364777 7715 9.58 2.84
0.4.0 writes 7.04 24.57 50.17 0 0 275400 10.89 39.53
0.4.0 quiet-baskets 6.21 16.0 21.5 2.5 19185 675 6.17 311
0.4.0 baskets 30.21 114 145 0 0 8994 11.19 1244
0.4.0 fleet 25.09 66.56 73.73 30.21 498724 16879 11.43 22.17
0.4.0 fleet-writes 28.93 113 150 0 0 75362 11.96 159
0.4.0 rueidis 2400 242 7683 14534 14536 0 14618 15278 12098 0
# 0.5.0, turn 2: wait 16
0.5.0 quiet 1.7 3.07 3.68 0.9 19197 768 2.17 109
0.5.0 full 2.91 9.09 18.69 3.13 1499706 48943 9.74 6.29
0.5.0 reads 1.92 5.18 6.66 2.37 3074261 7086 10.44 3.39
0.5.0 writes 9.98 28.16 52.22 0 0 292060 12.83 43.94
0.5.0 quiet-baskets 4.86 7.62 8.96 1.38 19186 683 5.16 259
0.5.0 baskets 48.64 154 180 0 0 8930 11.05 1238
0.5.0 fleet 8.13 25.6 25.09 10.37 499424 16970 13.85 26.81
0.5.0 fleet-writes 17.41 83.97 95.23 0 0 155887 14.61 93.73
0.5.0 rueidis 2400 1537 9.09 38.1 18.7 42 38.8 2787 0 0
0.5.0 rueidis 4800 3044 17.8 96.7 34.2 103 96.9 1573 0 0
0.5.0 rueidis -sell-out=false 3600 2759 12.7 23.4 23.4 0 23.8 1926 0 0
0.5.0 rueidis -sell-out=false 4800 3701 18.2 36.2 36.3 0 37.7 1539 0 0
0.5.0 rueidis -sell-out=false 12000 6262 1368 2983 2986 0 2993 1008 0 0
0.5.0 ioredis 2400 1538 8.98 36 16.1 38.5 36.3 2617 0 0
0.5.0 rueidis-pool 3600 2282 9.58 36.1 50.1 31.3 21.2 2120 0 0
0.5.0 rueidis-pool 4800 3044 15.2 54.3 64 68.2 48.3 1731 0 0
0.5.0 go 4800 3024 8.05 21.2 23.2 33.7 19.8 1313 0 0
# 0.4.0, turn 3: wait 15
0.4.0 quiet 1.63 2.69 2.72 0.78 19192 772 2.44 122
0.4.0 full 3.36 6.66 12.16 3.1 1499612 48914 9.36 6.04
0.4.0 reads 2.88 6.14 6.46 2.46 3542926 8087 10.3 2.9
0.4.0 writes 6.72 16.89 35.84 0 0 292300 11.14 38.12
0.4.0 quiet-baskets 4.54 7.17 11.26 0.86 19185 681 5.28 266
0.4.0 baskets 28.41 102 135 0 0 9284 11.73 1263
0.4.0 fleet 9.47 25.09 31.23 8.83 499472 16938 14.41 27.9
0.4.0 fleet-writes 14.97 108 115 0 0 114274 14.24 125
0.4.0 rueidis 2400 321 6773 14051 14036 0 14064 13109 11427 0
# 0.5.0, turn 3: wait 543, of which 413 in the single commands and 111 in the sales of rueidis at its defaults
0.5.0 quiet 1.46 2.59 2.81 0.81 19195 773 1.49 74.72
0.5.0 full 2.91 9.34 11.78 3.42 1499679 48915 9.39 6.06
0.5.0 reads 2.24 5.38 5.7 2.17 3126085 7181 10.17 3.25
0.5.0 writes 9.98 23.55 30.72 0 0 308284 12.78 41.46
0.5.0 quiet-baskets 4.74 7.62 8.32 1.18 19185 678 5.09 256
0.5.0 baskets 44.54 154 186 0 0 9219 11.07 1200
0.5.0 fleet 116 1180 82.94 1130 448280 15139 6.67 14.39
0.5.0 fleet-writes 64.51 397 434 0 0 35411 6.39 181
0.5.0 rueidis 2400 1505 9.62 70.3 16.1 78.2 66.5 2636 0 0
0.5.0 rueidis 4800 2288 681 2496 551 2550 2509 1539 0 0
0.5.0 rueidis -sell-out=false 3600 2782 15.1 50.9 50.1 0 52.4 1877 0 0
0.5.0 rueidis -sell-out=false 4800 3748 22.7 62.3 61.7 0 62.5 1514 0 0
0.5.0 rueidis -sell-out=false 12000 4555 3111 5979 5981 0 5970 1162 0 0
0.5.0 ioredis 2400 1531 9.54 37.7 16.9 39 38.4 2624 0 0
0.5.0 rueidis-pool 3600 2303 9.06 45.7 55.4 27.8 24.4 2001 0 0
0.5.0 rueidis-pool 4800 3025 12.2 45.6 53.9 54.6 43.6 1600 0 0
0.5.0 go 4800 3062 11.7 30.3 26.2 60.7 30.4 1140 0 0
```

## Valkey, the first version and a stalling disk, at 434814a1

Each release ran its own `bench`, for 4 s, with the servers on five cores, or on 16 for TLS. Valkey's store had lost the mark that keeps the audit from reading its timers, so that was mended first.

- A line with `peak-` has: requests/s, wins/s, hold p50, hold p99, read p99, µs a request, and requests that failed.
- The others are of `tutti bench`, and have: hold p50, hold p99, read p99, reads/s, wins/s, and requests that failed or were never sent.

```
# 0.4.0, Valkey and 8b4f5f1, turn 1: wait 72
0.4.0 tutti-gateway peak-writes 49225 48680 81.9 188 0 76.8 0
0.4.0 tutti-gateway peak-mix 214467 7621 18.4 43.5 41 18.1 0
valkey-majority peak-writes 47589 47116 82.9 195 0 93.3 0
valkey-majority peak-mix 427871 14800 26.4 65 24.8 9.85 0
8b4f5f1 full 77.8 340 1212 1142125 37786 1857069
8b4f5f1 writes 37.4 117 0 0 60827 0
# 0.5.0, turn 1: wait 147
0.5.0 tutti-gateway peak-writes 88614 87518 45.6 115 0 46.4 0
0.5.0 tutti-gateway peak-mix 320381 11200 12.3 28.7 29.2 14.2 0
0.5.0 full 3.55 22.8 5.25 1499243 49345 0
0.5.0 writes 14.5 30.2 0 0 216356 0
stall calm 8.57 23.8 13.3 599047 21080 0
stall stalled 4.99 16.3 8.96 598829 21077 0
# 0.4.0, Valkey and 8b4f5f1, turn 2: wait 74
0.4.0 tutti-gateway peak-writes 52792 52251 77.8 160 0 75.3 0
0.4.0 tutti-gateway peak-mix 215914 7672 17.9 47.1 42.5 17.7 0
valkey-majority peak-writes 46485 46005 85 188 0 91.7 0
valkey-majority peak-mix 280982 9897 43.5 80.9 28.7 11.7 0
8b4f5f1 full 80.9 385 1196 1160869 38383 1762270
8b4f5f1 writes 31.5 92.2 0 0 70766 0
# 0.5.0, turn 2: wait 123
0.5.0 tutti-gateway peak-writes 89526 88458 46.1 100 0 46.8 0
0.5.0 tutti-gateway peak-mix 234901 8329 16.9 36.9 35.8 16.8 0
0.5.0 full 9.34 29.4 14 1499148 49273 0
0.5.0 writes 8.83 30 0 0 328748 0
stall calm 2.69 6.08 2.69 599727 21130 0
stall stalled 6.4 15 8.13 599148 21120 0
# 0.4.0, Valkey and 8b4f5f1, turn 3: wait 34
0.4.0 tutti-gateway peak-writes 56333 55753 73.7 178 0 68.7 0
0.4.0 tutti-gateway peak-mix 239202 8447 16.6 40.4 36.9 16.9 0
valkey-majority peak-writes 38217 37827 70.7 229 0 90.9 86
valkey-majority peak-mix 314391 10986 38.4 75.8 27.4 11 0
8b4f5f1 full 60.4 166 827 1367794 44632 685071
8b4f5f1 writes 28.2 84 0 0 78827 0
0.4.0 tutti-tls peak-writes 369569 361685 9.98 32 0 30 0
# 0.5.0, turn 3: wait 2.7
0.5.0 tutti-gateway peak-writes 120910 119304 33.3 100 0 33.8 0
0.5.0 tutti-gateway peak-mix 375504 13090 10.8 25.1 22.8 11.7 0
0.5.0 full 2.59 8.19 2.53 1499284 49409 0
0.5.0 writes 8 25.6 0 0 376538 0
stall calm 2.05 3.65 1.5 599779 21122 0
stall stalled 2.02 3.46 1.42 599766 21130 0
0.5.0 tutti-tls peak-writes 403346 394091 8.96 41 0 29.1 0
```

## The three failures of scale

[The manual](../../docs/performance.md#the-three-failures-of-scale) has the runs that ended. The freeze, the plain rebalance and the fleet are of 6302dc87. The cores waited 400 s during the freeze, 670 during the rebalance and 162 during the fleet's run. The hold p99 was 197, 38 and 332 ms even before their faults, so their latencies say little.

Four runs gave no verdict. Both of their scenarios [passed later](../the-fleet.md#a-thousand-nodes-in-050).

| Run | Commit | What happened |
|---|---|---|
| `rebalance --faults`, 200 nodes gain 40, twice | 6302dc87, 2ef5dd9b | We cut both off at 150 s, after 21 and 41 kills. The cores waited 961 and 1,019 s. |
| `gossip --nodes 1000 --lease 5s` | 6302dc87 | It got SIGKILL after 186 s, a minute into the partition. We did not find the cause. |
| The same without its naive half | 2ef5dd9b | We cut it off at 190 s, in the phase without a push. The cores waited 738 s, and 24 GB were in use. |

We first guessed that nodes had grown and filled the memory, and then that gossip had slowed. Smaller runs on four cores show neither. The limits that we gave were too short, since a partitioned node's leaderships return at a pace that follows the lease.

| On four cores; no answer was wrong | 0.4.0 | 0.5.0 |
|---|--:|--:|
| `gossip`, 100 nodes: a node's own memory in the partition, MB | 12.3 | 12.4 |
| `gossip`, 400 nodes: one change reaches all; a burst does, ms | 295; 1,061 | 131; 921 |
| The same with no push and 20% lost, s | 21 | 20 |
| The whole run until its naive half, s | 241 | 245 |
| `rebalance --faults`, 20 nodes gain 4: kills; seconds | 17; 44 | 26; 55 |
| The same, 40 nodes gain 8, which moves 3,400 ensembles | | 26; 97 |

## Single figures

**Memory.** Five nodes of `tutti dev` on four cores stored 4.9 million keys by `MSET`, and we read their resident memory before and 10 s after. In turn, a key took 90.5, 92.2 and 93.1 bytes in 0.4.0, and 93.1, 93.1 and 91.2 at d82f043b.

**Leaders in one zone.** With 15 nodes on four shared cores, zones 20, 40 and 60 ms apart and `--leaders-in a`, a hold's p99 from that zone was 34 ms. [An earlier run](../zones.md) had 27, and others 40 to 117 beside other work.

## The shared morning

These are three runs of ten minutes at d82f043b, with the load on cores 16 to 30. All missed, and no answer was wrong. Times are in milliseconds.

| Run | Wait, s | Worst sale | Worst second | Median second | Seconds over 10 | Worst read p99 | Answered | Outage | Fans' share | Slow seconds with a slow bare sync | With over 20,000 bots' writes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 6,615 | 32,506 | 32,506 | 3,572 | 599 | 32,506 | 91.637% | 15,220 | 64% | 570 of 600 | 312 |
| 2 | 3,201 | 487 | 4,798 | 28.2 | 595 | 274 | 99.982% | 5,031 | 82% | 344 of 596 | 1 |
| 3 | 8 | 49.2 | 42.0 | 6.0 | 57 | 31.7 | 100.000% | 314 | 94% | 2 of 58 | 1 |

- In run 1 the host took 9 to 16 cores in the worst seconds. The brake did not hold the bots in 312 seconds, and we did not find out why.
- In run 2, seconds 430 to 438 rose to 4.8 s, although the host took no more than around them, and the bots were held. That is not explained.
- In run 3 the host took nothing, and the disk explains at most two seconds. Those of 20 ms or more were 0 (42), 9 (38), 10 (28), 14 (20), 15 (29), 42 (20), 81 (29), and the freeze at 300 (51). So the opening is the worst part.

## The bad day

These are at d82f043b, with a million seats and a sell-out. We made two runs of each, for want of time for a third. No request went unanswered. A sale's cell has won/s, p50 and p99.

| Run | Wait, s | Calm | Beside the rival | 8,000 offered | A zone is lost | Its longest wait | Hot rows, s | Reboot, s | Power cut, s |
|---|--:|---|---|---|---|--:|--:|--:|--:|
| Far 1 | 8 | 941 72 655 | 984 78 513 | 2,968 1,262 7,295 | 799 256 1,250 | 1,339 | 6.1 | 0.1 | 7.1 |
| Near 1 | 1 | 964 27 162 | 927 29 220 | 3,961 511 2,658 | 920 25 371 | 411 | 4.3 | 0.0 | 6.4 |
| Far 2 | 1 | 902 114 424 | 944 76 521 | 3,182 1,014 5,980 | 876 194 932 | 1,051 | 2.2 | 6.6 | 7.0 |
| Near 2 | 0 | 924 26 171 | 957 27 156 | 3,549 535 3,547 | 941 25 720 | 909 | 3.4 | 0.0 | 6.4 |

Earlier single runs had these figures, near and far. With no sell-out: 5,376 and 4,978 won a second, a p99 of 82 and 165 ms, and a longest wait of 0.36 and 0.65 s when the zone was lost. With one: 276 and 511 ms, and 0.53 and 6.9 s. With one and 512 connections: 45 and 223 ms, and 0.41 and 0.69 s.
