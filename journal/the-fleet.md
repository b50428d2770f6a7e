# The fleet on separate machines

## The questions

On one machine, forty nodes reach half the peak of five, because they share the same cores and each packet carries less. That machine cannot answer these:

1. **Does the new store survive real power cuts?** The fault disk of `tutti chaos` replaces the file system, so the store's own system calls have never lost unsynced writes. Ten servers in five zones, which are two cells, can answer that.
2. **Does the peak of writes grow with the fleet?** The aim is 6.4 times from 5 machines to 40. That takes 40 servers. They also run as eight clusters of five, and with 0.2.0, so that all figures come from the same machines.
3. **Does the brief's size hold when packets are the limit?** Each client talks to every node, so a packet to one of 200 nodes carries a fifth of what it does with 40. We run 200 only if the second answer leaves that in doubt.
