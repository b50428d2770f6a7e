# Strangers on the peer and HTTP ports

An independent audit, with no password, held idle HTTP connections to a secured node that had 2,048 descriptors. The store could not
open its next file, and the node exited. Neither the HTTP port nor the peer port had any bound on connections.

A plain cap would stop the crash and hand the stranger the port: whoever holds every place keeps out health checks, operators and
restarted peers. So connections that have not authenticated have places of their own, and a newcomer takes the oldest place of the
address that holds the most. The limit on open files is divided at start, and the store's share is given to nobody else.

## When every stranger's place is new

The hard case is a flood that reconnects at once. We built four answers. A node of three was flooded with connections, each opened
again as soon as it was closed, while a health check with a new TLS connection ran 20 ms after the last. The flood either said nothing
or guessed passwords over TLS. These are single runs of 6 s on four cores of a shared machine, and the flood ran on the same cores, so only the
large differences mean anything.

| Health checks answered | 1,500 silent, another address | 1,500 guessing, another address | 1,500 silent, same address | 8,000 silent, another address |
|---|---|---|---|---|
| Always evict the oldest† | 34 of 34 | 0 of 6 | 30 of 35 | not run |
| Spare it for 100 ms, and refuse the newcomer† (3b55243) | 42 of 42 | 10 of 11 | 7 of 54 | not run |
| Spare it, and make the newcomer wait (77dd981) | 12 of 12 | 12 of 12 | 12 of 12 | 2 of 4 |
| Wait, but refuse while the kernel's queue is half full (615cfb8) | 12 of 12 | 12 of 12 | 12 of 12 | 16 of 17 |

† The peer port was flooded as well, and a check had 1 s instead of 2 s. The first row is the second with no grace.

Evicting at once lets a flood start thousands of handshakes a second, and probably lost its checks for want of CPU. Refusing was our first
choice, and is unfair at a shared address: the flood tries 25,000 times a second and the operator once. Waiting is fair, but the queue
is the kernel's, and when that fills it ignores every address alike. We kept the last. A check takes about 0.5 s under such a flood, and
the node peaked at 59 MB. With the threshold at a quarter of the queue, 1,500 connections were enough to start the refusals, and 11 of 97
checks from the same address were answered.

What remains: a flood large enough to start the refusals keeps out most callers at its own address. Nothing tells them apart before
they have authenticated. Connections that already have are not affected.

Two smaller things. TLS will buffer 256 KiB for anyone who claims to be sending certificates, so a stranger may send only 64 KiB in all.
And Go's HTTP server does not notice a closed connection while a request's body is unread, so a guess that waited its turn would have
outlived its place; the request's context now ends with the connection.

## Passwords without TLS

A node could take passwords from its environment with no certificates. Its client and HTTP ports then asked for a password, while its peer
port took `remove`, joins and votes from anybody. Proving a shared secret in the handshake was rejected, by reasoning: the passwords and
every frame would still be in clear, and it would be a second, weaker scheme to maintain beside one that `tutti certs` sets up in a
second. The configuration is refused. It follows that no node ever wants a password without TLS, so the command line and the Go client
can refuse to send one, with no flag to override them.
