package main

import (
	"go/parser"
	"go/token"
	"testing"
)

func TestEveryBugStillApplies(t *testing.T) {
	for _, m := range catalog {
		changed, err := m.apply("../..")
		if err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
		for path, source := range changed {
			if _, err := parser.ParseFile(token.NewFileSet(), path, source, 0); err != nil {
				t.Errorf("%s: %v", m.name, err)
			}
		}
	}
}
