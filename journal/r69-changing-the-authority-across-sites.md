# R69: dropping an authority closed every lane at once

**Who found it.** An independent test of nodes, on three sites 100 ms apart. It was a regression from 0.3.0.

**How it showed.** At the last step of the documented change of authority, requests took up to 1.4 s, and some got `TIMEOUT` or `NOTAPPLIED`.

**Cause.** Connections outlast the replacement of certificates, so every lane still rested on the old authority. [Dropping it closes such connections](l16-revocations-that-a-node-missed.md), with whatever is in flight, and a new one takes three round trips.

| Option | |
|---|---|
| Close them one by one, over some time | A leaked key keeps its connections for that time, and each lane still has a gap. |
| Let the node that drops the authority dial first, and then close | An impostor can draw that dial out. |
| **A node whose own certificate changes dials its lanes again** | Chosen. The last step then has no lane of a sound node to close, and stays as strict. |

**Fix.** Each end of a connection notes the certificate that it showed in the handshake. Five times a second, the transport looks for lanes on which that is no longer its own, and dials them.
The old connection is written to until the new one is up, and read for a second more. An empty frame makes the peer change over even on a quiet lane. Release 0.3.0 takes that as any other frame.
If the peer refuses the new certificate, the old connection stays, and the node tries again about once a second.

Both ends often get their certificates together. The lower node takes a connection that comes within a second of its own for a crossed dial, and keeps to its own, which the other would then close. So the higher node waits out that second.

**Tests.** `transport.TestQuietLanesMoveToTheNewCertificateOfEitherEnd` and `transport.TestALaneKeepsItsConnectionWhileTheNewCertificateIsRefused`.
On six real nodes, three changes of authority failed 4 and 13 requests before the fix. After it they failed none, and the slowest took 0.56 s, against 0.54 s with no change.

**Cost.** Each renewal of a certificate costs a handshake for each open lane. An authority that is dropped within about two seconds of the last certificate's replacement still closes the lanes that have yet to move.
The HTTP connections of calls between nodes are not renewed. The last step still closed about one connection for each node, which failed no request.
