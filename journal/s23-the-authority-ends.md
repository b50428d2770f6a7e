# S23: the end of the authority came without warning

**How it showed.** An independent check renewed a node's certificate with an authority that was nearly ten years old. The metric said that 730 days were left, 15 s before every new connection failed. A restarted node advised `tutti certs`,
which reported success and did not help. Nothing was lost.

**Cause.** The metric, and so the alert, looked only at the node's own certificate. `tutti certs` did not look at its authority's dates.

**Fix.** The metric is the earliest end in the chain by which the node is accepted, so the alert warns 30 days before the authority or an intermediate ends. `tutti certs` refuses an authority that has ended. Both point to
[the way to change it](../docs/security.md#certificates).

**Test.** `auth.TestTheEndOfTheAuthorityIsSeenComingAndIsNotRenewedAway` fails without the fix. An independent review then found that `tutti certs --for-gateway` lacked the check.
It has it now, and `auth.TestAnAuthorityThatHasEndedSignsForNoGateway` fails without it.

**Cost.** None.
