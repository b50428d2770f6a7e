package main

import (
	"strings"
	"testing"
)

func TestOnlyAFailedTestCatchesABug(t *testing.T) {
	const passed = `{"Action":"output","Test":"TestA","Output":"    a_test.go:1: a remark\n"} {"Action":"pass","Test":"TestA"}`
	for events, want := range map[string]failure{
		passed: {},
		`{"Action":"build-output","Output":"undefined: x\n"} {"Action":"build-fail"} {"Action":"fail"}`: {},
		passed + `{"Action":"output","Test":"TestB/c","Output":"    b_test.go:2: sold twice\n"}
			{"Action":"fail","Test":"TestB/c"} {"Action":"fail","Test":"TestB"}`: {"TestB", "sold twice"},
	} {
		if got, _ := firstFailure(strings.NewReader(events)); got != want {
			t.Errorf("got %q, want %q, from %s", got, want, events)
		}
	}
}
