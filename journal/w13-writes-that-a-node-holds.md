# W13: a read passed a write that was waiting for its turn (partly open)

**Found by** a review of [the fence](admission.md). A node may hold a stock client's write for up to a second: when processors are short, when a flood is slowed, or while a script has closed the gate. The leader knew nothing of it meanwhile.
So a client that gave up without hanging up could read the key as absent on another connection, and the write then applied.

**The fix.** A write is listed by its keys when it is first kept waiting (`resp/held.go`). Once it is 100 ms old, commands of the same user and address wait for it. Other clients do not, or a slowed flood would slow them too.

**What failed.** The commit "resp: have a client's commands wait for its writes that a node is holding" listed scripts too. We then had 300 connections send long scripts on one key, while three more from that address used it. These are medians of one run each.

| | `GET` | `EVAL_RO` | A short script |
|---|---|---|---|
| Before | 1 ms | 1 ms | 2 ms |
| With scripts listed | 564 ms | 562 ms | 566 ms |

That breaks the promise that a short script passes a flood of long ones. The only other answer is to refuse a script that has been passed, and then no long one could finish on a key that is being polled. So scripts are not listed.

**Tests.** `resp.TestAClientsReadWaitsForItsWriteThatIsWaitingForATurn` fails without the fix. It holds the write at a gate, and no test covers the other waits. `resp.TestKnownW13AClientsReadPassesItsScriptThatIsWaitingForATurn` shows what is left.

**Also left** are timeouts under 100 ms, keys beyond a request's first 128, and writes behind the one that is held. A hang-up stops all of those.
