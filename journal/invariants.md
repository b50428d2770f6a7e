# Checking invariants, not their consequences

## The problem

An independent review planted ten safety bugs. Seven passed every test, and an eighth failed one by accident (an earlier measurement, at 19f91e9). The review also gave a script for each, which
showed a wrong answer. We could have kept those scripts, but the ninth such bug would have needed a ninth.

The simulator did check that two leases never overlap, and that no quorum could elect a state without a committed write. But those break only when a whole quorum goes wrong at once, with a
candidate ready. Each planted bug broke the word of *one* peer, and then needed several coincidences before anybody could see it.

## The choice

Check what each single peer owes, at every step. The table gives the first of the 1,500 fixed seeds that failed with each bug, with no script.

| Planted bug | What is now checked | Seed |
|---|---|--:|
| A node that starts waits out too short a term | Whatever support a leader counts on, its giver is still giving, or is still in its quiet time after a start | 220 |
| Support is taken back from a slow node | The same | 5 |
| A longer term revives support that had ended | Support that was seen to end returns only as a new generation | 4 |
| Followers of a node that is set aside promise at once | A follower that a lease counts on would promise nobody else | 108 |
| A late promiser is proven | A seal vouches for a boot only after a majority have answered a round begun after that boot spoke | 7 |
| A seal that is sat out proves the peer | A peer that becomes proven holds the state that it was vouched for in | 46 |
| A token keeps an older stamp | After a start, the token rejects the disk without its last batch | 23 |
| A sweep trusts an uncommitted horizon | A fast read shows exactly the committed state | 163 |
| The time never runs out | The time that a node *would* tell after a pause of any length is right, or is none | 2 |
| A read asks only the newest sender | Nothing new: see below | 14 |

Two bugs needed the world to change, too. A simulated disk always had room after a restart, so no peer was ever unproven and overfull at once; now one fault restarts a node on a full disk. And the
history checker could always see the last bug, but no client ever looked. A client whose write has timed out now reads those keys at once, as the documents tell real ones to.

An independent review then planted nine more, and four got through. Two broke a lease: one counted a learner, and the other made a follower ignore a binding that it knew of, which fooled a check that asked
the follower. So the checkers now also count a lease's supporters for themselves, and look at what a follower really tells a candidate. The other two were in `--resume-after`, and have scripts.

None of the new checks has failed on the product itself. They needed five small accessors in it.

`go run ./test/mutants -tests 'Seeds$'` applies every deliberate bug with the seeds alone.
