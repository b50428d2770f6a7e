# The standard loads at e86273e

These were the current figures before [lanes](../lanes.md), lookups and [the first second's stall](../first-second.md). They are medians of five runs, in turn with 89a749d.

| Load | Measure | Target | Now | 0.2.0 |
|---|---|--:|--:|--:|
| Full | Hold p99, ms | 10 | 24.6 (15.1–35.3) | 25.6 (14.7–34.3) |
| | Hold p50, ms | | 2.5 (2.4–3.2) | 3.6 (2.8–3.9) |
| | Hold p99 in the first second, ms | | 58 (38–76) | 70 (60–94) |
| | Read p99, ms | 2 | 4.8 (3.7–42.5) | 6.1 (4.5–11.5) |
| Quiet | Hold p50, ms | | 1.23 (1.10–1.38) | 1.17 (1.12–1.26) |
| | Hold p99, ms | | 1.95 (1.81–34.8) | 1.73 (1.68–2.33) |
| Peak of writes | Thousand writes/s | | 170 (152–172) | 130 (116–144) |
| | Server CPU for each, µs | | 50 (50–57) | 82 (75–89) |
| Peak of reads | Million reads/s | | 3.22 (2.97–3.45) | 2.69 (2.49–2.88) |
| | Server CPU for each, µs | | 3.8 (3.6–4.1) | 4.3 (4.1–4.6) |
| Peak of the mix | Million reads/s | | 2.75 (2.56–2.95) | 1.98 (1.79–2.20) |
| | Server CPU for each request, µs | | 4.9 (4.6–5.3) | 6.6 (6.0–7.3) |

