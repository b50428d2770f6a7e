# F94: the console's figures disagreed, and two nodes down read like one

**Who found it.** An independent test of the console.

**How it showed.** With three nodes paused, "Requests" was 0 in one panel and 6,274 in another. With two paused, the page was as with one.

**Cause.** The chart counted the requests that were served, and the hottest tags and clients all that came, under one name. And the page never used `survives`, which `tutti status` prints.

**Fix.** The tables say "Received" or "Served", and the chart has a line for all that is received. If a node is down and no other can be spared, the verdict is red, and the alert says that one more failure can stop sales.

**Test.** `clients.TestConsoleWarnsWhenOneMoreFailureStopsSalesAndItsFiguresAgreeOnceItHas`. It freezes real nodes for the warning, and draws a made-up report for the figures.

**Cost.** None. The new line is an estimate from samples, as the tables are.
