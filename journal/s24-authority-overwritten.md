# S24: a renewal overwrote the authority's key

**How it showed.** An independent check followed the alert for a certificate that is about to end. It said to run `tutti certs` in a directory with `ca.key` and `node.crt`. With just those two files, the command
made a new authority over the only copy of `ca.key`, and reported success. No node would start with the new certificate, and the old authority could never sign another.

**The cause.** The command took any directory without `ca.crt` for an empty one.

**The fix.** It now makes no authority beside `ca.key`, `node.crt` or `node.key`, and says where to get `ca.crt`. The alert names that file too.

**The test.** `auth.TestARenewalWithoutTheAuthoritysCertificateOverwritesNothing`.

**The cost.** None.
