# S12: renewing certificates locked every client out

**How it showed.** The alert says to run `tutti certs` again and restart node by node. Nothing went wrong until the last node had restarted, and then no client could connect.

**The cause.** Without `--hosts` the new certificate was for loopback only. Nodes do not check each other's names, and gateways tunnelled through whichever node still had the old one, which hid the mistake.
The command also made a new file for a password that had been moved to the environment, and the file wins.

**The fix.** A renewal keeps the hosts of the certificate that it replaces, a gateway's too, and adds no password to a directory that already has an authority. A node refuses to start with a certificate that does not cover
its advertised host, so a wrong `--hosts` stops at the first node.

**Tests.** `auth.TestARenewalKeepsTheHostsAndThePasswords` and `server.TestACertificateMustCoverTheAdvertisedHost` fail without the fix.

**The cost.** A cluster whose clients all override the name that they check must now have its advertised hosts in the certificate too. No password is made beside an authority that is already there, even your own: write the files yourself.
