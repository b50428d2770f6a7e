# A hold could end early on a clone of its machine

**The problem.** A node that restarts [counts the time for which it was down](l55-stalled-disk-and-restart.md), by the machine's oscillator, if the boot id is the same. Virtual machines that were cloned while they ran share a boot id, but not an uptime. So the count was capped by the system clock, and that entry admitted what was left: a disk that moves to an older clone whose clock is ahead too.

That is less unlikely than it sounds. A clone's system clock goes on from the snapshot together with its oscillator. Until a time daemon steps it, the two are ahead by the same amount, and the cap does nothing. It also broke the rule that no system clock can shorten a duration. In the simulator, `an older clone whose clock is ahead` ends a hold of a minute at once.

**No reading of clocks can fix it.** In one run a process is down for a minute. In the other its disk moves at once to a clone that is a minute ahead. Disk, boot id, oscillator and clock are the same in both. So something in the machine's memory must differ.

| Option | Verdict |
|---|---|
| Require the two clocks to agree | Not built. On a fresh clone they do. |
| Cap it by the fleet's time of day | Not built. The clones' clocks can be the fleet, and the time is not known yet at a start. |
| A random name for the machine, made at the first start | Not built. A clone that is made later has it too. |
| The runtime directory's token, which has the last batch's stamp | This was the first plan, and it is wrong. A token takes over the stamp of any disk that a node starts on. After one start on the clone, and a crash before the first sync, it would vouch for the other machine's waypoint. That is now the planted bug `logbook-takes-over-a-disk`. It would also have made holds late wherever `--runtime-dir` is not given. |
| A file in shared memory for each node | Not built. Nothing would ever delete those of nodes that are gone. |
| **A logbook of the last two stamps, in one table for all of a user's nodes** | Chosen. |

The time is counted only if the logbook has the stamp of the disk's last batch. A clone that was made before that batch lacks it. One that was made afterwards has an oscillator that has run on from that batch, for no longer than real time has. So a logbook that is cloned or rolled back with its machine is harmless, and it needs no flag.

The table is a sparse file of 1 MiB in `/dev/shm`, or in the runtime directory, and a node touches one page of it. Two nodes share a place once in 65,536 times. They then overwrite each other's stamps, which costs only lateness.

**What it gains besides.** The system clock is no longer read or saved with each batch, and setting it back no longer makes holds late.

**What it costs.** Two stores to memory for each sync. Timers stand still across a restart in three more cases: on an old copy of the disk, in a new container that has neither the old `/dev/shm` nor the old runtime directory, and at the upgrade, since no older release keeps a logbook. The simulator's check of lateness now excuses a swapped disk as it does a reboot. It no longer excuses a system clock that was set.

```sh
go test ./lab/sim -run 'AnotherOscillator|WhatTheMachineKnows'
go test ./internal/server -run OnlyOnTheSameMachine
go run ./lab/mutants -run 'odometer|logbook'
```
