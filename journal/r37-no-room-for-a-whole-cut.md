# R37: a whole copy that did not fit made no room

**Who found it.** An independent test of backups.

**How it showed.** A follower restarted on a full disk, found its last file damaged, and then neither deleted nor saved anything.

**Cause.** It pruned nothing while it knew of damage, so as not to delete the last sound cut.

**Fix.** It prunes then too, but only what comes before a whole file that passes a check.

**Test.** `backup.TestAWholeCopyThatDoesNotFitMakesRoomAndSparesTheLastSoundCut`.

**Cost.** Such a try reads a whole file before it deletes any.
