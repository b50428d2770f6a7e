// Package unscheduled lets a goroutine keep a thread that Go's scheduler takes to be in one long system call.
// No other work can hold that thread up, and it needs none of Go's processors.
//
// Between Enter and Leave, which one function must call, all code must be nosplit and norace. It must not allocate, store
// a pointer or panic, and the collector does not look into its frames.
package unscheduled

import _ "unsafe" // for linkname

// The runtime has promised to keep these two (go.dev/issue/67401).

// Enter gives up the goroutine's processor.
//
//go:linkname Enter runtime.entersyscallblock
func Enter()

// Leave waits for one.
//
//go:linkname Leave runtime.exitsyscall
func Leave()
