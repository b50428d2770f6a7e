# A read of many busy slots ran out of time

A review found it, by running a test of the simulator with other random numbers. With syncs of 15 ms, an `MGET` of 30 slots that were all being written could take over 1.4 s.

It had to guard all its keys, but let its guards go after 150 ms, and lost its turns after 300. It now takes a place in [every queue](one-order-of-waiting.md) at once, and needs no guards. `TestAReadOfManyBusySlotsGetsThroughOnSlowDisks` shows it, also for a user who may only read. A reader that never pauses costs the writers a fifth.
