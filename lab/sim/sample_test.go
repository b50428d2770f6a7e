package sim

import (
	"flag"
	"testing"
)

// The whole of this package takes about half an hour of one core, so a bare go test runs a sample.
var wholeSuite = flag.Bool("all", false, "run every seed and script, as .ci/run does; a test that -run names is always run whole")

func sampling() bool { return !*wholeSuite && flag.Lookup("test.run").Value.String() == "" }

// sample returns how many of a test's seeds or trials to run. They are the first ones, so a sample fails only if the whole does.
func sample[N ~int | ~int64 | ~uint64](whole N) N {
	if sampling() {
		return (whole + 9) / 10
	}
	return whole
}

// skipInSample is for a script that takes over five seconds, and has no trials to sample.
func skipInSample(t *testing.T) {
	if sampling() {
		t.Skip("it runs with -all")
	}
}
