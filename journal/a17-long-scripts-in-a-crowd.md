# A17: in a crowd, no long script finished

## How it showed

Scripts share the processors in slices of 0.2 ms, and the one that has had the least goes on. So when long scripts far exceeded their share, they advanced together, and all ran out of their second half done.
These are the scripts of about 4 ms that finished in 4 s on two processors, in one run on a busy machine:

    go test ./internal/resp -run '^$' -bench CrowdOfLongScripts -benchtime 1x

| Callers | Before | After |
|---|---|---|
| 2 | 496 | 493 |
| 200 | 18 | 388 |
| 800 | 2 | 346 |

## The fix

A run that has had five slices needs one of its client's few places, half as many as there are processors and at least two, and keeps it to its end. It must get the place within two thirds of its second.
A short script needs none, so it still passes a flood of long ones. A script gives its place up before it waits for its client, or for the cluster.

**That alone was not enough:** with 800 callers only 12 finished, since the crowd's first five slices took all the time. So a connection remembers a script that ran out of time, and asks for a place before it starts that one again.

**At first all clients shared the places.** An independent review showed that a greedy client could then keep them all, while its long scripts waited behind its own short ones, and so fail another's scripts of 3 ms.
So each client has its own. `resp.TestOnlyAFewLongScriptsRunAtATime` fails without them.

**Then a crowd of *clients* still ran out of time together.** Of the scripts of 250 clients, in the benchmark above, none finished. So a long script now also needs one of a few common places, twice as many as one client may have.
The client that has lately had the least gets the next. A script keeps such a place for at most 250 ms, and then goes on without it. So greedy clients cannot keep the places until it is too late for others, which was the fault of the first version.
Now 421 finished, in one run. That and the other figures here were taken with a limit of 200 ms. With 600 and with 1,500 clients about 90 finished each second, of the 130 for which there is time, but none in the first second, which the crowd's first slices take.

`resp.TestLongScriptsOfManyClientsDoNotRunOutOfTimeTogether` fails without the common places, and `resp.TestAFewClientsCannotKeepEveryPlaceForLongScripts` without the limit of 250 ms. The first makes the check that showed the bug,
but on a simulated clock. By the real one, on cores that were shared five ways, none finished in the first second, and about three quarters of the usual number in three. Under the race detector, which makes a script
twenty times slower, none finished in three seconds either.

## What it cost

A script of a few milliseconds can wait for whole runs of others, where it used to share slices with them. Under overload it is refused after 0.67 s, instead of 1 s.
Beside three clients that flooded the node with endless scripts, a polite one's script of 4 ms took up to 194 ms, where it had taken up to 32 ms. None failed. Beside one such client it took as long as before.
