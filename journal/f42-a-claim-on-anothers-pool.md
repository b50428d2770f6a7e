# F42: `RESIZE` let a user empty a pool outside its prefixes

**Who found it.** An independent test of 0.5.0.

**How it showed.** The house gave an agent a claim of 10, under the agent's prefix, on a pool under its own. The agent resized the claim to 1,000, and the pool was sold out. By trying sizes it could also learn what was left.

**Cause.** Rights were checked on the keys that a request names. A claim's pool is named only in the stored claim, but every change of the claim changes it.

**Fix.** A request's pass carries its user's prefixes. Any change of a claim whose pool is outside them is refused, before the pool is read. That covers `RESIZE`, `PERSIST`, `PEXPIRE` and deletes, alone, in baskets and in scripts. A claim is the only key whose change reaches a key that is not named.

Refusing only growth was the other choice. But `PERSIST` turns the house's held units into sold ones for good, and a delete puts sold ones on sale again. "Writes no other key" is easier to trust with no exception.

The error is `GUARDED`, and not `NOPERM`, because it is found while the request runs. `GUARDED` undoes a whole transaction and is saved as a request's reply, and the gateways of 0.5.0 treat it so too.

**Test.** `e2e.TestAClaimUnderAUsersPrefixGivesItNoPoolOutside`. A first fix added the prefixes at each read and each write, and a script still got through, since it reads by a third way. They are now put into the connection's pass at its login.

**Cost.** A user that is to confirm or release such claims needs the pool's key among its prefixes.
