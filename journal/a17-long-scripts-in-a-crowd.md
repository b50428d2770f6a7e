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
So each client has its own. A crowd of hundreds of *clients*, each with a long script, can therefore still run out of time together, unless they come through a gateway
(`resp.TestKnownA17LongScriptsOfManyClientsRunOutOfTimeTogether`).

`resp.TestOnlyAFewLongScriptsRunAtATime` fails without the places.

## What it cost

A script of a few milliseconds can wait for whole runs of others, where it used to share slices with them. Under overload it is refused after 0.67 s, instead of 1 s.
