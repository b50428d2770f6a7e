# Answers that cannot be made exact

We went through the known issues G2, G18, K19, K20 and K21 again, looking for a fix that needs no new argument. Nothing here was built. Each has two histories that leave a node with the same knowledge, and need different answers.

| Issue | The two histories | What we weighed |
|---|---|---|
| G2 | A request comes after its `KEEP`. It is a late copy, or a program is using that key again. | A filter of the keys whose replies have ended would be small. But it would refuse the second, which the manual allows, and at random some requests that are new. |
| K20 | A request finds no reply where data was given up. It is new, or its reply was lost and its other slots have applied. | Those slots may have been discharged long before. A cancel could trust the `KEEP` that it is given, but that is the cancel's own, and the request's may have been a day. |
| G18 | Two restores have the same backup and the same wrong clocks. | The start is [random already](g18-versions-and-wrong-clocks.md). More random bits would have to come out of the 53 that JavaScript can hold, and versions must still grow. |
| K19 | A node starts on a disk. That is its newest, or an old copy. | It must load the disk to find the neighbours that can tell. Until they have, it shows no view, and that is all that a client can observe. |
| K21, after `tutti resolve` | A watched part has been given one position, or another. | Only the lost decision had that. Storing it in each part first would add a commit to every watched order. The version that the key gets instead is lower, so the reply's version can only be refused. |
| K21, `CAS.WAIT` | A free seat was taken and freed just before the wait reached its leader, or it was not. | An absent key has no version, so only a record of every delete would tell. The seat is free either way, which is what the reply says. |

A date in each request would close G2 and K20, and is the first thing to add when a release may have features.
