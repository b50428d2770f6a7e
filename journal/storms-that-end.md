# Storms of elections that end

## The problem

With about a twentieth of a core for each node, a fleet that had lost its leaders did not get them back ([S19](s19-long-rounds-of-ticks.md)). Two earlier attempts had made the pace of campaigns slower, in vain.
The simulator has the storm: five nodes, 100 ensembles, 4 ms of CPU for each message, and a pause of three nodes. This time we counted its messages, in the four seconds from 16 s.

| Build | Polls | Prepares | Seals | Releases | Whole within 20 s |
|---|--:|--:|--:|--:|---|
| As it was | 1,208 | 756 | 54 | 0 | no |
| Campaigns slow down | 388 | 322 | 843 | 228 | no |
| And support lasts longer | 0 | 21 | 1,736 | 4 | no |
| And seals slow down | 59 | 374 | 484 | 197 | **after 7 to 13 s,** in seven runs |
| All that, without the longer support | | | | | no, in eight runs |

There were three loops, each hidden by the one before. That is why no single change had helped.

1. **Repeats outran answers.** A poll was repeated after 5, 11 and 22 ms while answers took a second, and all five members stood. Tokens limited only how many campaigns began.
2. **Winners lost their support.** Each burst stopped the whole process for longer than a term, which ended all its leaderships again.
3. **Seals outran their acknowledgements,** just as the polls had.

## What was built

**One factor stretches every wait of an election:** the price of a token, the turns, the repeats of requests and of seals, and the patience. It doubles in each round of half a lease in which the node has asked for something and has fallen behind,
and halves after four calm ones. "Behind" means that the round ended half as late again as it should, or that data to every neighbour takes over a lease. We left out the existing flag for strain, since an ordinary peak of clients sets it.

**A node whose whole process has been stopped for a term, twice within four leases, takes silence for a sign of life,** for four leases. Busy nodes already did that when flashes came, but a process under a quota sends no flashes. Longer support is always safe.
The price is a failover of 1.6 s, until this node has run undisturbed for 5.6 s.

A wrong turn: at first a busy node counted as stopped too, and the presumed sign replaced a later real one. That made the test of the known issue L34 pass, by cutting the patience with every overloaded leader. It was no fix, and was taken out.

Such a node counts as strained in other ways too: its leaders wait for a late lease, and it objects to no stuck leader. Without the last, 9 of 24 streams failed. But it must still notice that its own work has jammed, as seed 1021 showed.

## On real processes

Nine nodes with 4,096 ensembles shared one core with 16 busy loops. Six were frozen for 3 s. One run each, on a shared machine:

| | Ensembles that served |
|---|---|
| Before | 2,903 after 12 s, 2,722 after 22 s, 3,451 after 33 s, and all after 38 s |
| After | all at the first look, after 9 s, and at each of seven more |

## What is left

The test also watches a further minute. With one of 24 streams of random numbers, a second, smaller storm came in it. Service on processes that each run only a tenth of the time (T4) still has gaps of 4 s.
