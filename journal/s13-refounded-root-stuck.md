# S13: a root that lost a founder stayed down for ever

**How it showed.** Three of five machines were destroyed, and one of the two survivors failed while `recover --accept-data-loss` was founding the root again.
`status` said "Wait a moment" for ever, no command helped, and the last copy of the data could not be reached (earlier measurements).

**Cause.** `status` took every founding view for one that would finish. The root plans other founding views anew when a member is lost, but cannot do so for its own, and
`recover` founds it again only when `status` calls its data lost.

**Fix.** A root whose founding view has lost half of its members now counts as lost, like one whose joint view has. The same command founds it once more.

**Test.** `admin.TestARootThatLosesAFounderCanBeFoundedOnceMore`.

**Cost.** None. Nothing else was tried.
