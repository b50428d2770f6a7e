# A16: two suspicions about logins and waits

[An earlier review](second-review-of-scripts-and-gateways.md) suspected both. Both are real, and one is fixed.

## The waits that a Go client has not sent yet

While a node read nothing, every new wait was added to its connection's queue, until the client gave the node up after three seconds. In a gateway, callers choose how large that gets.
Now, once 4 MiB are unsent, a new wait polls instead. That costs it up to some tens of milliseconds. `client.TestWaitsForANodeThatReadsNothingTakeBoundedMemory` fails without the fix.

## Guesses from ever new addresses: open

A gateway asks the cluster about each password that it does not know yet, and the nodes allow one address 50 wrong ones a second. Addresses that have failed go last. But 400 first guesses, from 400 addresses,
kept an honest first login out (`gateway.TestKnownA16GuessesFromEverNewAddressesKeepAFirstLoginOut`). Passwords that the gateway knows already are not affected.

We made no change. Until the cluster has been asked, an honest first login and a first guess look the same, so no order of asking helps, and asking faster is guessing faster.
A gateway could check passwords itself if it were given their digests, but that is a new feature, and it now holds no secrets.
Keeping digests of the passwords that it has seen on disk would not help the first login either, and would be such a secret.
