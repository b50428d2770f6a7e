# W12: the box office held seats twice, and misled the fan

**How it showed.** When the reply to a click was lost, Chromium sent the request again, and the fan got twice the seats. A payment that failed was not repeated, and its message vanished within a second.
A click on her own seat said that somebody else had it.

**The cause.** A request for seats had no id, so it was not safe to repeat. The page therefore repeated nothing itself, and guessed from the account instead.

**The fix.** The page gives each request an id, and the server writes it to the customer as a *wish* before it takes any seat (`examples/boxoffice/wish.go`). A copy carries on with the same hold, or gets the same answer.
The hold's own id is still chosen by the server, since whoever knows it could claim or free the seats. All requests are now safe to repeat, so the page sends each until it is answered, and says so meanwhile.
A seat that is among the customer's own gets a refusal that says that.

An independent review found that a wish whose request had died could then make a free seat look like her own, and that a copy of a request refused for the limit could succeed later.
Her next request now finishes any such wish, and refusals are remembered too. `TestARequestThatWasCutShortIsFinishedByTheNext` shows the first.

A customer's key keeps only her last 16 answers, so a copy that came after 16 further requests was at first taken for a new one. Her wishes are now counted, and a request names the count that its page had seen.
One whose answer may have been forgotten is refused (`TestACopyOfAForgottenRequestHoldsNothing`).

**Tests.** `TestThePageTellsTheTruthThroughABadProxy` and `TestCopiesOfARequestHoldItsSeatsOnce` fail without the fix. `TestAFaultAtEveryStep` strikes the new steps too.
`resume_test.go` guards four smaller parts, which an independent review could undo without any test failing. Each of its tests fails within a minute without its part.

**The cost.** A hold takes three writes instead of two, and a refused one takes one or two instead of none. A tab that has missed more than 16 requests of another has its next one refused, and is brought up to date.
