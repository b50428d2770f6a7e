# T16: a test of the box office failed on slower machines

**How it showed.** `TestAFaultAtEveryStep/long_outage` failed in `.ci/run` at d4dc2fb3. Two journeys ended with "context deadline exceeded". It had failed once before on a very busy machine, and we put that down to starvation without reading its log. That guess was wrong.

**The cause.** The test freezes a journey at each step, and wakes it when all else is at rest. Two of those steps are inside `Consumer.deliver`, which started its own deadline of ten seconds. The freeze usually took a little less than that. Where it took longer, the delivery rightly gave up without sending anything, and the test called that a failure. The box office lost nothing: the audit at the end of the same run passed.

**The options.**

- Accept that error in the test. But then a slow machine would never try the late request, which is what the test is for.
- Start the deadline in `Consumer.Run`, which calls `deliver`. The web server does so already for every other step. We chose this, and the program behaves as before.

**The test.** The long outage now always outlasts the deadline, so it is stricter than it was. With the deadline in its old place, it fails with the same two lines.

**The cost.** None.

## Looking for others

We then ran all of `.ci/run` beside a load of 140 on 32 cores, and read every failure.

- `TestAUsersLifeFromAddToRestore` expected a refusal to be a watch's first event. Progress comes by a timer, and came first. The test now passes over those events.
- Two tests of backups could not found their clusters of 256 ensembles within two minutes, under the race detector. That looks like [a storm of elections](s19-long-rounds-of-ticks.md), which is a known issue. The tests are unchanged, but their lane now has three cores for each cluster, where it had two.
- In a second such run, `TestARemovalOfSeveralNodesFailsIfAnyIsCalledOff` called a removal off as soon as the root showed it. But the root had changed its leader before confirming that order, so the command, which was still running, gave it again. The test now waits until the command has given its orders.
