# A20: a round trip that grows is taken for overload

A connection of the Go client learns its round trip only downwards. If the path grows longer, an idle node seems to have a queue, and calls get `ErrBusy`. [A window that tries other sizes](overload-and-distance.md) has since closed this. Before that, two ways to let the estimate rise, up to `Quiet`, were tried and undone.

| Attempt | Result |
|---|---|
| It rises with every slower answer, as fast as time passes. | The bug no longer showed. But two stalls of 60 ms then failed 190 of 2,500 calls, at a node with four times the capacity (`TestAStallIsNotTakenForTheNodesRate`). |
| It rises to the quickest answer of each period of 100 ms. | The bug still showed, and `TestAFloodIsStillRefusedWhileItsNodeHiccups` failed, since 258 calls were neither served nor refused at once. |

Answers' times alone did not tell distance from a queue. A probe that waits in no queue, or emptying the connection now and then to measure it, was untried then.
