# S51: phpredis crashes on a redirect to a node that is not in its map (open)

**The cause** is in `cluster_update_slot` of phpredis 5.3.7. It looks for the unknown node among the replicas of the slot's last master, and that list is a null pointer if there are none. Tutti shows no replicas.
The library's later source throws an exception there.

**What we tried.** A stand-in server listed each node as its own replica in `CLUSTER SLOTS`. PHP then survived one such redirect, but crashed on a second, since the node that it had added has no list either.
The false replica would also be shown to every client that opens without a word, as phpredis does. So we did not keep that.

Forwarding for all such clients, with no redirects, would leave [their scans wrong](w90-leaders-that-maps-lack.md) after every restart. A crash is at least noticed.

`clients.TestKnownS51PhpredisFailsOnARedirectToANodeThatIsNotInItsMap` shows the bug with the real library.
