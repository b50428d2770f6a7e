# T11: the audit took a repeated confirm for a lost hold

**How it showed.** One run of the audit at 6d77daa reported P81 as broken: with full disks, just after a node had been killed, a confirm got null. A lost hold would look just like that, and the record did not have the key.

**Cause.** The check repeated its `CAS.SET` after an unknown outcome, and did not read the key. If the first copy has applied, the second must get null.

To see whether that was it, we had the same scenario confirm a hold in every ensemble, log each try, and read the key back. In 2 runs of 14, 34 confirms in all ended as unknown, because their leader went quiet, and their repeats got null. Each of those keys had the
confirm's value and no timer. No hold was lost there, nor in 77 more rounds of that fault with other settings. That cannot prove what happened in the first run, but it gives the same report.

**Fix.** The test was wrong. It now accepts null only after a copy whose outcome was unknown, and only if the key has the confirm's value and no timer (`goClient.confirm`). It also confirms four holds in every ensemble, where it confirmed one in all.
The check of a cluster whose memory is full does the same, and can now be run twice on one cluster. An independent review found the new checks at least as strict.

**Cost.** None.
