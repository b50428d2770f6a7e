package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

func TestEveryModuleAndTagIsSearched(t *testing.T) {
	files := fstest.MapFS{}
	for name, source := range map[string]string{
		"a/a_test.go":              "package a\nfunc TestMain(m *M){}\nfunc TestA(t *T){}\nfunc Testify(){}\nfunc FuzzA(f *F){}",
		"a/new_test.go":            "//go:build new\n\npackage a\nfunc TestTagged(t *T){}\nfunc Example(){\n// Output: 1\n}",
		"a/long_test.go":           "//go:build long\n\npackage a\nfunc TestLong(t *T){}",
		"b/go.mod":                 "module b",
		"b/b_test.go":              "package b\nfunc TestB(t *T){}",
		"b/node_modules/c_test.go": "package c\nfunc TestC(t *T){}",
	} {
		files[name] = &fstest.MapFile{Data: []byte(source)}
	}
	got, err := declaredTests(files)
	if want := []string{"a TestA", "a FuzzA", "a TestTagged", "a Example", "b TestB"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("found %q (%v), want %q", got, err, want)
	}
}

func ended(test, action, said string) string {
	const event = `{"Package":"` + module + `a","Test":%q,"Action":%q,"Output":%q}` + "\n"
	return fmt.Sprintf(event+event, test, "output", said, test, action, "")
}

func TestATestMustRunToItsEndInSomeLane(t *testing.T) {
	for name, c := range map[string]struct {
		lanes []string
		want  string
	}{
		"passed":           {[]string{ended("TestA", "pass", "")}, ""},
		"passed elsewhere": {[]string{ended("TestA", "skip", "short"), ended("TestA", "pass", "")}, ""},
		"a fair skip":      {[]string{ended("TestA", "skip", fairSkips[0])}, ""},
		"absent":           {[]string{ended("TestB", "pass", "")}, "a TestA ran in no lane"},
		"skipped":          {[]string{ended("TestA", "skip", "needs root")}, "needs root"},
		"a part skipped":   {[]string{ended("TestA/b", "skip", "") + ended("TestA", "pass", "")}, "a TestA/b was skipped"},
		"failed once":      {[]string{ended("TestA", "fail", "sold twice"), ended("TestA", "pass", "")}, "sold twice"},
		"timed out":        {[]string{ended("TestA", "pause", "panic: test timed out")}, "panic: test timed out"},
	} {
		var r results
		for _, events := range c.lanes {
			r.add("log", []byte(events))
		}
		got := strings.Join(append(r.failures, r.gaps([]string{"a TestA"})...), "\n")
		if (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
