# S30: one long password kept first logins out of a gateway

**Who found it.** An independent test of limits.

**How it showed.** A stranger sent a password of 1,015 bytes, less than once a second. Six of eight users with right passwords did not get in.

**Cause.** A gateway asked the cluster about one password at a time, for as long as that took. Nodes hang up on so long a login, and the gateway dialled again until its deadline. A wrong password beside silent nodes can take as long.

**Fix.** Credentials that no node would read are wrong at once. And a login's turn ends after 50 ms, though its question goes on. That adds at most 20 questions a second, and a node checks 50.

**Tests.** `gateway.TestAPasswordThatNoNodeWouldReadIsWrong` and `gateway.TestALoginThatGetsNoAnswerKeepsNoOtherOut`.

**A16 is still open.** A first login cannot be told from a first guess, and nodes give a gateway's address 50 guesses a second for all its callers. If a gateway could name its caller's address, so could any guesser, and that limit would be gone. So a fix needs gateways to prove to the nodes what they are, and they have no credentials for that.
