//go:build go1.27 || untestedgo

// The tag untestedgo lets today's Go test this file.

package beacon

import "time"

// UntestedGo reports whether the beacon has to wait for the scheduler, like any goroutine.
const UntestedGo = true

func (t *thread) run() { t.loop() }

func (t *thread) sleep() bool {
	time.Sleep(time.Duration(t.nap.Nano()))
	return true
}
