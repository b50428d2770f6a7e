# R9: a seat map was sent keys that are not seats

**How it showed.** A watch of `{gig:stalls}:` got three keys for a hold of two seats.

**The cause.** `best.lua` kept each order's receipt under the seats' own prefix.

**The fix.** The receipt is now `order:{gig:stalls}:ID`, which has the same hash tag and another prefix.

**The test.** `seating.TestBestAvailable`, in its part "puts only seats under the seats' prefix", fails without the fix.

**The cost.** Whoever sends the new script must name the new key, and is told so otherwise. A request that is repeated across the change of script is not recognised.
