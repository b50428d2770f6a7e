# L34: a leader that does no work stays for 5.6 s among overloaded nodes (open)

**Who found it.** A review of [the heartbeats](heartbeats-apart.md).

**How it shows.** A leader's process runs, but sends only flashes. Followers that are short of CPU themselves wait 16 lease periods for it, and not 4. `sim.TestKnownL34ALeaderThatDoesNoWorkStaysAmongOverloadedNodes` shows it.

**What we tried.** We gave such followers the usual patience. The leader was then replaced within 2 s, and the simulator's scripts of heartbeats and load still passed.

**Why it was not kept.** Those scripts are milder than a real flood. In the earlier measurements, sound nodes under large writes went 2.1 s without sending a heartbeat, and 2.5 s without one being read. Until its next heartbeat, such a leader
looks exactly like one that will never send another. So any rule that replaces the idle leader within 2 s also replaces those, and elections under overload are the worse bug. We did not repeat the floods with the shorter patience.
