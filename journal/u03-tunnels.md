# U3: through tunnels, one client counted as many

**How it showed.** It was suspected from the code, and `resp.TestAClientIsOneThroughAnyNumberOfTunnels` shows it. A client that hoarded memory through eight tunnels had a polite one refused, which needed less than the hoard in all.

**The cause.** A client is an address and a password, and the address of a tunnelled connection is that of the node in the middle. So one client had a share for each node of the cluster.

**The fix.** All tunnelled connections with one password are one client. We did not have the node in the middle name the client's address, since the far node cannot check that, and any client could then name many.

**An independent review broke that fix twice.**

- A connection could borrow, say that it was tunnelled, and go on borrowing under the client that it had left. The ledger forgot that client with its last account, so each new connection was a new client.
  The ledger now keeps a client for as long as it holds anything. The test is `resp.TestAClientIsOneWhateverItSaysAfterBorrowing`.
- Places for connections still went by the middle node's address, so one client could keep them all. Tunnelled connections now also count together. At first they counted only so, and a second review showed that one address could then call half of its connections tunnelled and keep every place. The test is `resp.TestOneClientCannotKeepEveryPlaceThroughTunnels`.

**One client could still keep every place,** with exactly half of its connections direct and the rest through tunnels, since neither part was over half. The tunnels that it opened *from* the node also took
places that were counted for nobody, so it had up to a quarter of them to spare. This was seen by reading, and `resp.TestOneClientCannotKeepEveryPlaceByEveryWayAtOnce` shows both.
A node cannot know whose the tunnelled connections are, so it now assumes the worst: they count with the busiest address, and the larger of the two parts pays. A tunnel counts for the address that opened it.

Nobody pays for a newcomer whose address has about as many places. Before, an address that called its own connections tunnelled could push out everybody else's tunnels
(`resp.TestNobodyLosesAPlaceToAnAddressThatHasAsMany`).

An independent check showed that this had caused a new bug. A client with 12 connections called them tunnelled, and so made a "majority" together with an honest address. That one fell from 57 connections to 13, since those that it had lost
went on counting until they had ended. A newcomer's own tunnelled connections now count against nobody, and a lost place stops counting at once
(`resp.TestAClientCannotMakeAnotherPayByCallingItsOwnConnectionsTunnelled` and `resp.TestAnAddressDoesNotPayTwiceForAPlaceThatItHasLost`).

For memory and time, a client that connects both ways still has two shares, as one with two addresses does. That keeps nobody out.

**What it cost.** Honest clients that all need tunnels have one share among them, instead of one for each node in the middle. Their ordinary requests are not charged in any case.
On a node with no place free, an address with a little over a quarter of the places can now lose one, if tunnelled connections have nearly as many.
