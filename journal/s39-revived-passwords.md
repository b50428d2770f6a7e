# S39 and L15: a new root revived a revoked password

**Who found it.** A review of the history, and then an independent test of logins.

**How it showed.** Two nodes were down during `tutti user revoke`, and the other three were destroyed. After the recovery the revoked user overwrote a seat.

**Cause.** The new root kept the survivors' users. No survivor can tell whether it has missed a revocation.

**Fix.** The users keep their names and rights, and lose their passwords, as after a restore. That is part of [the era's](eras.md) first publication, so it also holds if the command is killed. `tutti user rotate --new-password-file` gives one back. An operator who has checked `tutti user list` may give `--keep-passwords`. Having `revoke` fail until every node has heard would also do, but one dead machine would then fail every revocation.

`revoke` also did not name a lost node that was running and had not heard. Now it does.

**Tests.** `admin.TestANewRootKeepsPasswordsOnlyOnTheOperatorsWord` and `admin.TestALostNodeThatRunsMustHearOfARevocation`.

**Cost.** After the loss of the root, named users are refused in all slots until they have their passwords back. The roles' own passwords still work.
