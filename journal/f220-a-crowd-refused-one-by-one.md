# F220: a crowd at a present seat was refused one by one

An independent test found it in [the new order on one connection](takes-are-concurrent.md), before that was released. 600 orders of the form `IFEQ seat free SET seat fan` took 1.4 to 2.8 s, where 0.5.0 needs 0.35 s. Every answer was right.

## Cause

Such an order looks like a payment, and a payment is prepared without a check. But a basket that is tried beside its rivals may not prepare, so it learnt nothing. After four tries it waited for all of them, and the crowd then ran in single file.

## Fix

A basket that can only be refused is always checked. And there is no last try: after each, it waits for twice as many rivals. So its tries grow with the logarithm of the crowd, and no crowd falls back to single file.

`sim.TestACrowdOnOneSeatIsRefusedTogether` fails without the fix. It has no cost that we know of.
