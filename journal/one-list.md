# One list of known issues, held to its tests

**The problem.** A review compared the known issues of 0.3.0 with this journal and the history, and found 46 admitted faults that the list left out or played down. Nine rows had gone without a fix in the commit
"docs: say each fact once, and keep limits where users look", because the manual had reached its limit of words. Seven others stood under "Limits that no design removes", and W30 among them has since been mostly fixed.

**The choice.** The list ends the README, and does not count against that limit. A line leaves only when its bug is fixed, and what a fix leaves over keeps a line. A bug is called unfixable only with a link to the proof.
The nine are back as L14, L24, L25, L26, L27, L28 (two of them), L42 and L80.

`lint.TestTheKnownIssuesAndTheirTestsAgree` requires a line for every `TestKnown` test, and such a test for every line that does not say "No test." Each of those tests fails once its bug is gone.
So a bug with a test can neither leave the list early nor stay in it late. Nothing guards a line without one.

**What the tests taught.** A test that expects a failure passes for any failure, so several of ours first run without the trigger, and require success.

- The first test of R43 looked at the new list of a view that had none, and so would have passed for ever.
- The first of L34 starved the followers so hard that nobody served until it gave up. It now shows 5.5 s, which is the 16 leases of the cause.
- R26 did not show while the simulator's caller paused at random. It does with the Go client's growing pauses, which confirms the cause that had been read from the code.
- L31 says that a plain read can starve among baskets. Twenty trials of 4 s, against four writers of its key with syncs of 15 ms, did not show that, so it has no test.
- L14 did not show with one early disk of three. It takes two.
