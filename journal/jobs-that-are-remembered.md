# Jobs that are remembered

## The problem

Independent tests showed five ways in which an import or a delete undid later work or opened half a show ([F5](f05-a-command-cut-off-in-its-count.md) to [F9](f09-an-import-across-a-loss.md)). [The first design](one-show.md) fenced the orders of a run that had a number. But a command had no past before its `Begin`, a job had none after its last `Open`, and neither knew of generations.

## Where the past is kept

| Option | Verdict |
|---|---|
| In the root. | Jobs would fail while it is down, and it can be lost too. |
| In ensemble 0, one entry for each prefix. | It is unbounded, cannot be searched for overlaps, and goes with that ensemble's data, which is F8. |
| Every run in every ensemble. | A thousand runs of 40 bytes in 4,096 ensembles of five peers come to 800 MB. |
| **About a thousand runs in ensemble 0, and a dozen in each of the others.** | Chosen. It is at most 2.6 MB for each copy of 4,096 ensembles, and is written by the `Open` that they get anyway. |

Only the last was built, and those sizes are worked out, not measured. A job that is older than the memory is taken for a new one.

## One check for stale runs

Each order goes through `Command.do`, which compares every answer with the command's first. That replaced three separate checks, and covers the mending and `open --prefix` unasked. The server stays simple, since `Begin` applies only to the state that the command last saw.

A command that stalls before its first answer looks like one that started later. It is then judged as a repeat, which fails only if an opposite job has come between. Stamping runs with the time would close that gap. But the elapsed clock stands still in an election, so commands that follow each other in a script would refuse each other. The first answer must come within 10 seconds instead.

## What a repeat does

| Option | Verdict |
|---|---|
| Record that success was reported, and take a run after that for a new job. | An operator who has lost the terminal, and runs it again to be sure, still undoes refunds. |
| Say that the job is done, and succeed. | The keys may have gone, by a loss or `FLUSHALL`, and a script would open the sale. |
| **Compare, succeed only if the result still holds, and otherwise name `--again`.** | Chosen. |

## Before version 4

The closures have a new form, which waits for version 4. Keeping the old mechanism for version 3 would have kept five ways to lose data, so jobs are refused until `tutti upgrade finalize`. A node also refuses the orders of 0.5.0's command line. An old closure is read as one with no command and generation zero. A backup gets format 5 only from version 4 on, so a cluster that goes back can still read its own.

## What it costs

A job has two more rounds over the ensembles, and a small show's time is nearly all rounds. Three nodes with 4,096 ensembles shared four cores of a busy host with the command, which imported and deleted a CSV file of 60,000 keys. The releases took turns, each on a fresh cluster.

| | Import | Delete |
|---|---|---|
| 0.5.0 | 3.7, 2.8 and 3.4 s | 3.7, 2.7 and 2.8 s |
| Now | 6.1, 4.7 and 4.6 s | 4.7, 3.8 and 3.9 s |

Only one of those rounds falls in the time for which the prefix is closed.

## Wrong guesses

- **That a delete which finds no keys need do nothing.** An earlier delete that had stalled then deleted later sales. It now leaves a record.
- **That of two old closures which overlap, the lower run is over.** The mending renumbers runs, so one that was killed would have opened half a show.
- **That a run which was known at the start can be taken over at any time.** In 9 of 1,500 seeds, a second import took over an export that had reported success meanwhile, and shut its replay out.
- **That any unfinished job excuses a delete from the check for repeats.** An import that had changed no key let a repeated delete through.
