# R44: `user revoke` gave up on nodes that were cut off from the root

**Found by** an independent test. With its first three addresses cut off, the command failed, although the fourth reached the root.

**Cause.** Each such node tries for 8 s before it says so, and the command has 20 s. Every other command that needs the root went round the nodes in the same way.

**Fix.** After one such wait, the client asks all the other nodes at once to catch up with the root, which changes nothing, and uses the first that does.

**Test.** `admin.TestOnlyOneNodeThatIsCutOffFromTheRootIsWaitedFor`.

**Cost.** While the root is down, a command makes one more call to each known node every 9 s.
