# S60: a gateway's queue of logins never recovered

**How it showed.** An independent test of logins started a gateway during a fault of 3 s. Of 120 connections from one address that kept trying with right passwords, none had got in 17 s later. Release 0.3.0 does the same.
[Asking every node at the first login](l16-revocations-that-a-node-missed.md) had made one paused node enough to start it.

**The cause.** One address's logins go one at a time, and each that fails delays the next by 20 ms. With over 70 waiting, each had used up its time when its turn came. So none asked the cluster, and all failed.

**The fix.** A login that is too late still gets `TRYAGAIN`, but the gateway then asks about its password, for one such login at a time. The next try finds the account open.
Letting late logins fail without the delay would let a guesser try known passwords at full speed. Refusing them unchecked would lock out a client that shares a guesser's address.

**The test.** `gateway.TestALoginThatIsAlwaysLateGetsInAtALaterTry`.

**The cost.** A gateway that is stopping may wait 1.4 s for that question.
