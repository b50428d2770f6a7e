# S50: an admin's imports took gigabytes

**Who found it.** The work on [long HTTP bodies](s29-long-http-bodies.md) left it open.

**How it showed.** Hundreds of a restore's batches at once made a node take gigabytes.

**Cause.** Each body was bounded, at 16 MiB, but their number was not.

**Fix.** A node reads imports only while their declared lengths add up to 16 MiB at most (`rpc.Rationed`). The others wait unread. Refusing them would have had a restore upload them again.

**Test.** `server.TestALargeImportWaitsUnreadForAnother`.

**Cost.** A restore's usual 32 batches still fit together. With values of 1 MiB, about ten do. An admin's upload that stalls can hold up others until the server's read timeout.
