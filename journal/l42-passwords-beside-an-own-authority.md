# L42: `tutti certs` made no passwords beside an authority of your own

**Who found it.** A review of the history.

**How it showed.** With your own `ca.crt` and `ca.key` in the directory, the first run made a node's certificate and no passwords, so no node could start.

**Cause.** [A renewal must add no password](s12-renewing-certificates.md), and any authority was taken for the sign of a renewal.

**Fix.** A directory is in use if it has a node's certificate, a password, or an authority that the command made itself, which its name shows (`auth.InUse`).
Going by the node's certificate alone would make passwords where only the cluster's authority is kept.

**Test.** `auth.TestPasswordsAreMadeOnceBesideAnAuthorityOfYourOwn` fails without the fix.

**Cost.** A renewal in a directory that has nothing but your own authority looks like a first run, and makes passwords. Copy only the certificate and its key, as for any renewal.
