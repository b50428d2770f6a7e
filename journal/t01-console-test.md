# T1: the console's test failed now and then

**How it showed.** `clients.TestConsoleFollowsACluster` froze a node, and waited in vain for "elected, epoch 2" in the list of elections.
It failed one full run of CI on a busy machine (earlier measurements).

**Cause.** The test was wrong. The page lists only the last twelve changes of leader. A preferred leader that loses its first election rests
for 8 leases, or 16, and is then handed its ensembles. When that came just after the freeze, hundreds of handovers pushed the elections off the list.

**Fix.** The test waits until no epoch has changed for 17 leases before it freezes the node. It demands the same of the page as before.

It also demanded that the console suggest `recover --lost` for a majority that was only frozen, which is the advice behind [W1](w01-one-sided-status.md).
It now demands the safe advice, and fails if `tutti recover` appears.

**Cost.** The test takes up to 6 s longer. Nothing else was tried.

The same handovers later moved a key between the moment when the test noted its leader and the moment when it looked at the page. It now waits for them there too.
