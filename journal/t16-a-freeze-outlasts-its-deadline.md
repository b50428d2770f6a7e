# T16: a test of the box office failed on slower machines

**How it showed.** `TestAFaultAtEveryStep/long_outage` failed in `.ci/run` at d4dc2fb3. Two journeys ended with "context deadline exceeded". It had failed once before on a very busy machine, and we put that down to starvation without reading its log. That guess was wrong.

**The cause.** The test freezes a journey at each step, and wakes it when all else is at rest. Two of those steps are inside `Consumer.deliver`, which started its own deadline of ten seconds. The freeze usually took a little less than that. Where it took longer, the delivery rightly gave up without sending anything, and the test called that a failure. The box office lost nothing: the audit at the end of the same run passed.

**The options.**

- Accept that error in the test. But then a slow machine would never try the late request, which is what the test is for.
- Start the deadline in `Consumer.Run`, which calls `deliver`. The web server does so already for every other step. We chose this, and the program behaves as before.

**The test.** The long outage now always outlasts the deadline, so it is stricter than it was. With the deadline in its old place, it fails with the same two lines.

**The cost.** None.
