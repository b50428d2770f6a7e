# F113: remembered addresses were never renewed

An independent test found it. Five nodes were rolled onto new IP addresses, and DNS went down ten seconds later. `tutti backup` then failed, since a node dialled its own old address. An idle gateway sometimes knew only one node's new address, and served nothing once that node died.

## Cause

`hosts.Book.Expect` looked a name up only if it had no address at all. After that only a dial renewed it. The Go client also called it only when the map changed, which may be before DNS does.

## Fix

`Expect` looks a known name up again after four seconds, and the Go client calls it for every member once a second, as nodes did already. Among more than 16 names the period is a quarter of a second for each, so one process makes at most four look-ups a second.
At a fixed period of four seconds, 200 nodes would have sent DNS 10,000 a second. They now send 800, and learn of a move within 50 s. That is the cost.

`hosts.TestAnExpectedNameFollowsItsHostWithoutADial` fails without the fix.
