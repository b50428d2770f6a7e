# R43: an ensemble kept extra peers for good

**Who found it.** A review of the recovery from lost data.

**How it showed.** Data was given up while an ensemble was moving, and the old and the incoming peers all had copies. All of them founded it again, as they must, since any may have the last write. It then had four peers where the cluster has three, and no rebalance changed that.

**The cause.** Every step of a move added a peer, so no list could get shorter. The planner even had a rule to refill such a list when a member left, since that member could otherwise never leave.

**The fix.** The planner shortens any list that is too long, and that rule is gone. It drops first the members that are lost, leaving or down, then those in the most crowded zone, and then the fullest.
The last step of the move goes to the shorter list, through a learning and a joint view like any other, so a majority of the short list has every write before the others delete theirs.
Dropping one member at a time would also have worked. But `ok-to-stop` reasons about the lists on the way to a target, and this way there are no new ones.

A leader of 0.3.0 takes no step towards a shorter list, so its target would stay pending. Lists are therefore shortened only once cluster version 2 is required, which giving up data does by itself.

**The tests.** `sim.TestAListThatKeptEveryCopyReturnsToItsUsualLength` catches the planted bug `long-lists-stay-long`. `root.TestAListThatIsTooLongDropsTheMembersThatAreLeastNeeded` covers the choice.

**The cost.** One more change of view for such an ensemble, which copies nothing.
