// Package beacon shows other machines that this process runs, even while Go's scheduler runs none of the goroutines that should say so.
//
// Go has no priorities. Behind thousands of busy goroutines, or while a collection waits for a thread that the kernel has
// put off, any goroutine can be seconds late. But one that is in a system call has a thread to itself, which neither the run
// queue nor the collector stops. A Beacon tells the runtime that it has entered such a call, and stays there. It sleeps, and
// if it has not been told to rest meanwhile, it *flashes*: it writes one byte to each of its sockets, or the next record of its Stock.
//
// The thread stops with the process, so a node that is frozen or killed is as silent as ever.
//
// That takes two private functions of the runtime. So a release of Go with which they have not been tested gets an ordinary goroutine.
package beacon
