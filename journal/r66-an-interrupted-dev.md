# R66: `tutti dev` gave no way on after an interrupted first start

An independent test pressed Ctrl-C before "ready". Every later start then failed with "already initialised" and advice that did not apply, since the cluster existed but the file of its ports did not.

The error now says to delete the directory, which `e2e.TestDevSaysWhatToDoAfterAnInterruptedFirstStart` checks. We did not have `dev` delete it, since a client may have reached the nodes before "ready". Resuming would have to tell an unfinished `init` from an unfinished restore, which is much code for a directory of a few seconds' age.
