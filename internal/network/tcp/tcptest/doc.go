// Package tcptest makes real sockets lose packets, on Linux and without privileges.
package tcptest
