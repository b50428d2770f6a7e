# R47 and R48: two faults in a newcomer's first steps

An independent test of the README and the tutorial found both.

**Ctrl-C left a node running.** `tutti dev` lists the command that starts each node again, and says that Ctrl-C stops them all. It signalled only its own children, so a node that had been restarted by hand kept its ports, and the next `tutti dev` failed. It now also asks the kernel who holds the lock of each data directory, and stops that process. A file of process ids would have done too, but it can name a stranger once the id has been reused, and a lock cannot. `TestDevOutlivesANodeAndResumes` used to kill that node itself, and now waits for it to exit.

**The tutorial's first hold was refused.** The README's example had sold the same seats, and sends its reader on to the tutorial. The test gave each page a cluster of its own, so it could not see that. The README now uses another row, and the test runs both pages in order on one cluster, which has the default number of ensembles.
