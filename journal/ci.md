# CI in ten minutes

**Problem.** `.ci/run` took 27 minutes on 32 cores, and failed by chance (earlier measurements). Each step waited for the last. The simulator's scripts ran one at a time, for 420 s.
Most cluster tests ran twice, and 46 tests of known bugs a third time. And each package could start a cluster for every core, beside all the others, while leases count real milliseconds.

[docs/testing.md](../docs/testing.md#the-gate) describes the result. The figures here are single runs on nine cores of an AMD EPYC VM, whose other cores were busy. Planted bugs ran on the same nine, at idle priority.

## Lanes

On nine cores the lanes take turns, each on the share that it would have of 32. Only `clusters`, which would have 14, and the build got less.

| Lane | Cores | First run, s | Second run, at ef3e354, s |
|---|--:|--:|--:|
| build | 9 | 77 | 132 |
| `clusters` | 9 | 336 | 355 |
| `timed` | 4 | 170 | 179 |
| `clients` | 5 | 269 | 127 |
| `plain` | 6 | 196 | 156 |
| `modules` | 3 | 255 | 266 |
| `race` | 4 | 168 | 171 |
| `static` | 4 | 81 | stopped at findings; 80 at a later commit |
| All | 9 | 1,047 | 994 |

The first run had most libraries compiled already. The second began with no modules and no build cache, but with Debian's packages installed.
Between them, the tests of stock clients were made parallel. The second run failed, rightly: on three findings of staticcheck, and on a skip whose reason had been reworded. No test failed in either.

**The prediction for 32 cores is six to seven and a half minutes.** Building and installing take 60 to 130 s. Five lanes then start at once. `clusters` should need about 250 s with seven slots in place of five,
and the longest chain is `clients` and then `race`, at 300 s. The lanes will then share a disk, which these runs do not show.

| Option | |
|---|---|
| The old steps, all at once | Rejected on paper. Tests that time things would share cores with the simulator and the compiler. |
| A queue of single tests, each on two cores of its own | Rejected on paper. It packs best, but replaces `go test` with a runner that no contributor uses. |
| Every cluster test both plain and under the race detector | It might fit: the plain tests cost about 1,400 s of CPU. But the second run shows little that the first does not, so it went to `.ci/long`. |
| Lanes that are each a `go test` (chosen) | A lane can miss a test, so `lab/verdict` compares the logs with the source. That one rule also covers skips. |

## How many clusters at once

`-p` and `-parallel` bound only a product, and the packages differ a hundredfold in length. So `devtest` has slots, which all packages share. A slot is a listening port: it needs no cleaning up, and each network namespace has its own.

- **A slot for each cluster would deadlock** tests that start two. So a test holds one, and its subtests share it.
- **So would slots beside `-parallel`.** Tests that wait for a slot use up that limit, and the subtests of a slot's holder then never run. `devtest` lifts it.
- **The wait must not count** against a test's two minutes of patience, so `devtest.Context` takes the slot too. The cost is that tests with only stubs queue as well.
- **Two cores get four slots,** which is what `go test` gave them before. `e2e/fleet` takes 295 s there, of the ten minutes that `go test` allows a package.

On two cores, with only Go and coreutils, no build cache and no root, `go test ./...` took 14 min 36 s. Only `lab/clients` failed, as told below.

## The simulator

With every script parallel, the package took 136 s on nine cores. One script with 4,096 ensembles took 120 s of that, and 95% of its time goes to the checks after each step. We left those alone.
Go cannot order parallel tests, so only the two tests of seeds go first. They fill every core by themselves.

## Planted bugs

One at a time, a bug that a late script catches cost minutes. Three guesses about making that cheaper were partly wrong.

- **`-failfast` does not stop parallel tests** that have been started. The runner reads `go test -json`, and kills the run at the first failure.
- **The short tests first was not enough.** They cost up to 100 s of CPU, while 259 of the scripts take 8 s together. So `catchers.txt` notes which test caught each bug, and that one goes first. A bug then costs about 20 s of CPU, mostly to compile.
- **A failed test is not always a catch.** Ten bugs were "caught" by the test of the known bug R7, which fails when its one seed goes another way. The runner now skips the tests of known bugs, and ordinary scripts catch all ten.

The baseline of every package is gone too. It is enough that the test which failed with the bug passes without it.

At 8b5ac4b, just after the folders had moved, **388 of 388** were caught. That search used a copy of the runner that tried the cheapest scripts first. At d36b9c6 the runner itself caught **393 of 393**.
A starved test can fail for another reason, so the 51 that tests in real time catch were run again at normal priority, with the same result.

## What failed

Nothing was retried. Both failures were of tests that had just been changed, and came in that run on two cores and in the next one of their package.

| Test | Cause |
|---|---|
| `clients.TestNoLibrarySellsASeatTwiceWithWatch` | The test used go-redis's transaction after `WATCH` had been refused, and so had none. It now checks. |
| `clients.TestAbuseOfAGateway` | It and `TestAbuse` each hold over 10,000 descriptors, and the machine allows a process 20,000. They had been made parallel, and failed when they overlapped. They run in turn again. |

## Charts

`lab/scenario` now draws with gonum/plot: 105 lines in place of 145. A release does not link it. A build with `-tags lab` grows from 42 to 51 MB, and its resident memory at start from 30 to 36 MB.
Scenarios run that build, so their figures for a node's memory may rise by as much.

## Not yet shown

The lanes of `.ci/long` have not been run through that script.

## Two cores and ten minutes again, for 0.5.0

By then the simulator took 28 minutes of one core, which cannot pass Go's limit on two, and the gate took 686 s. The figures are single runs on a few cores of a busy machine, unless they say otherwise.

**We expected one cause in the simulator's profile, and there was none.** The checks after each step took 30%, spread over a dozen, and allocation 13%. No function had 3% to itself. Most of the rest is the protocol, which is what we want to run.

| Option | Gain | |
|---|---|---|
| Compare a node's own records without making room for 16,384 peers | from 4.4% of `TestSeeds` to 1.2% | Kept. Its two planted bugs are still caught. |
| Look each neighbour up once in the check of support | about 1% | Kept. The clock could not tell either change from noise, so these are shares of profiles. |
| Check only the peers that a step has touched | at most a fifth | Not built. The checker would have to believe the code about what it had touched. |
| Split the package | none | Each part would get ten minutes of its own, but a newcomer would still wait for all. |
| **A sample by default, and all with `-all`** | about five sixths | Chosen. It has the first tenth of each test's seeds or trials, and leaves out 18 long scripts. The gate and the planted bugs run all. |

A first version also cut two loops that made one story's 30 keys, and not 30 trials. That would have been another test, and not a sample.

**The gate's lanes** had taken 648 s (`clusters`), 452 (`modules`) and 405 (`plain`), and `race` had waited 251 s for cores and then taken 417.

| Change | Why, and what it gives by itself |
|---|---|
| The simulator, the tests that only compute and the static checks run at idle priority, on any core. | A cluster uses about 1.2 of its three cores, and needs the rest only in bursts. This frees six cores, and takes about half the work out of `race`. |
| `clusters` has 17 cores and six slots, where it had 14 and five. | Each cluster has as much as before. |
| The migrations have a lane of their own, which takes 295 s. | Timing each slot showed that they held a fifth of all. Two take over five minutes each, cannot be split since their ports are fixed, and began late. |
| The box office's tests build Tutti once, and not in each test. | They now take 259 s. |

On 32 cores, and with other work on some of them, the gate then took **522 s**, of which the build was 57. That run failed, rightly, since `lab/kubernetes` did not compile. Its tests add about a minute to `modules`.

| Lane | `clusters` | `sim` | `pure` | `static` | `migrations` | `timed` | `modules` | `clients`, then `race` | `plain` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Seconds | 464 | 442 | 432 | 351 | 269 | 264 | 264 | 223 and 209 | 82 |

On two cores, in a clean clone and with a warm build cache, `go test ./...` took about 22 minutes. That is the sum of two parts, since files of the cache were deleted under the first. The longest packages were `lab/e2e` with 395 s and `lab/e2e/fleet` with 319, and the simulator took 178.
One test failed, by [a bug in the root](l85-tests-on-a-busy-machine.md#a-sixth-on-two-cores).
