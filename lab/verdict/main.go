// Command verdict judges a run of .ci/run from its lanes' logs, which are the output of go test -json.
// It prints the end of what each failed test said. It also fails the run if a test of the source tree passed
// in no lane, so that neither a new package, module or build tag nor a skip can lose a test.
//
//	go run ./lab/verdict [-complete=false] LOG...
package main

import (
	"flag"
	"fmt"
	"os"
)

var complete = flag.Bool("complete", true, "demand that the logs have every test under the current directory")

func main() {
	flag.Parse()
	problems, err := judge(flag.Args())
	if err != nil {
		fmt.Fprintln(os.Stderr, "verdict:", err)
		os.Exit(2)
	}
	for _, p := range problems {
		fmt.Println(p)
	}
	if len(problems) > 0 {
		os.Exit(1)
	}
}

func judge(logs []string) ([]string, error) {
	var r results
	for _, path := range logs {
		events, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		r.add(path, events)
	}
	if !*complete {
		return r.failures, nil
	}
	declared, err := declaredTests(os.DirFS("."))
	return append(r.failures, r.gaps(declared)...), err
}
