# A large delete across slots never succeeded

An independent test of a full cluster found it. A `DEL` of 40 keys of 500 kB got `NOTAPPLIED` at every try, with no other client. It had two causes.

A mark holds its key's old value, and all of that counted against the budget for marks, which the request's own first marks used up. The old value already has room as a key, so it no longer counts. `TestALargeDeleteAcrossSlotsFitsTheBudgetForMarks` shows it.

And large writes to one ensemble are paced, so the cluster gave the first marks up before the last were made. Coordinators now [renew them](one-order-of-waiting.md). On four cores, 64 MiB in 64 slots went in 0.64 s, and 28 MiB in one ensemble in 0.66 s.

Marks still send the old values to the followers, so 300 MiB cannot go within a gateway's 1.4 s. Keeping the mark beside its key would mend that, but needs a new stored form. A fixed limit would refuse requests that worked in 0.3.0. So one that runs out of time after copying over 16 MiB, the limit for other commands, gets an `ERR` that says to use fewer keys. `TestARequestThatIsTooLargeToFinishIsNotToldToComeAgain` shows that.
