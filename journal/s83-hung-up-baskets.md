# S83: a hung-up caller's baskets held up their seats

**Who found it.** An independent test of gateways, before any release.

**How it showed.** A caller pipelined 500 baskets and closed its socket. Others' commands on those seats waited 1.4 s, and some failed.

**The cause.** The hang-up was looked for only before a basket's decision. So each was still prepared and given up in its turn, while the rest stayed in [the fence](fence-without-patience.md).

**The fix.** It is also looked for before a write across slots starts. That costs a system call for each.

**Test.** `gateway.TestNoRequestAcrossSlotsIsStartedAfterItsCallerHasHungUp`.
