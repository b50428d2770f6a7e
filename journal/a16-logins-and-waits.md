# A16: two suspicions about logins and waits

[An earlier review](second-review-of-scripts-and-gateways.md) suspected both. Both are real. One is fixed, and the other in part.

## The waits that a Go client has not sent yet

While a node read nothing, every new wait was added to its connection's queue, until the client gave the node up after three seconds. In a gateway, callers choose how large that gets.
Now, once 4 MiB are unsent, a new wait polls instead. That costs it up to some tens of milliseconds. `client.TestWaitsForANodeThatReadsNothingTakeBoundedMemory` fails without the fix.

## Guesses from ever new addresses

A gateway asks the cluster about each password that it does not know yet, and the nodes allow one address 50 wrong ones a second. Addresses that had failed went last. But 400 first guesses, from 400 addresses,
kept an honest first login out (`gateway.TestKnownA16GuessesFromEverNewAddressesKeepAFirstLoginOut`). Passwords that the gateway knows already are not affected.

**Trying again did not help either.** Beside a steady 200 to 1,000 guesses a second, an honest caller that kept trying for 8 s got in in none of eight runs. There were two causes.

- In an overfull queue, whoever came to the head had hardly any time left. The gateway asked all the same and gave up, but the question stayed in the node's queue for the gateway's address, so no later one was answered in time.
  Now the cluster is not asked about a login that has under 250 ms left.
- A second try waited behind all the first guesses. Now addresses whose last try failed take turns with the rest. That alone let the honest caller in in five runs of eight, after 3 to 6 s, and never beside 1,000 guesses a second.

With both, it was in after 1.2 s, at its first or second try, in four runs of four. When each guessing address also tried twice, it took 8 and 21 tries, and 2.1 and 3.4 s.
An independent check then measured it on a real gateway, where the limits on guesses and on strangers come first. A login took two or three tries beside 400 to 600 guesses a second, three to eight beside 1,000, and 13 beside 2,000. Before the change it took up to 18 at 600, and 24 at 1,000.
`gateway.TestGuessesFromEverNewAddressesDoNotKeepASecondTryOut` fails without either. The cost is that beside a guesser that keeps trying, new addresses have half of the gateway's questions.

**The first try can still be refused, and no order of asking can cure that.** Until the cluster has been asked, it looks the same as a first guess. Only about 70 of those that come together can be asked about in time, and asking faster is guessing faster.
A gateway could check passwords itself if it were given their digests, but that is a new feature, and it now holds no secrets.
Keeping digests of the passwords that it has seen on disk would not help the first login either, and would be such a secret.

**Nor can the gateway pass on each guess's address,** for the nodes to pace by. It has no credentials, so a node cannot tell it from a stranger that makes addresses up, who would then get 12,800 guesses a second in place of 50.
Passing them over a connection that has logged in gives the same to any user with the password for reading, against the admin's, and does nothing for a gateway that has just started.

## Logins at a gateway, in release 0.3.0

A [gateway](../docs/clients.md) has no password of its own. Give it `--ca`, and each caller logs in with one of the cluster's passwords.
The gateway opens connections with that password, which only callers with the same one share. So the nodes decide what a caller may do,
and coming through a gateway adds nothing. A read-only caller's transaction gets `NOPERM` at `EXEC`, not when a write is queued.

- A new password is checked by the cluster. A known one is checked again at most once a second, and stays good while no node answers.
  An unknown one then gets `NOTAPPLIED`, and is paced and logged as if it were wrong.
  At most 256 are in use at once. Strangers and guesses are bounded as on a node, and `/metrics` needs a password too.
  New passwords are checked one at a time, and addresses whose last try failed take turns with all others. [Guesses from ever new addresses](a16-logins-and-waits.md) can have the first tries with a password refused: one beside 200 guesses a second, and a dozen beside 2,000.
