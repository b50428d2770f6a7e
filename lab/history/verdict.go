package history

import (
	"errors"
	"fmt"
	"strings"
)

// Verdict is the result of checking one promise.
type Verdict struct {
	Promise string `json:"promise"`
	// Checked counts the observations that could have broken the promise. A verdict that rests
	// on none says nothing.
	Checked int `json:"checked"`
	// Broken counts the violations, and Examples describes the first few.
	Broken   int      `json:"broken"`
	Examples []string `json:"examples,omitempty"`
}

const maxExamples = 5

// Fail records a violation.
func (v *Verdict) Fail(format string, args ...any) {
	if v.Broken++; len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

// Err describes the violations, if there were any.
func (v Verdict) Err() error {
	if v.Broken == 0 {
		return nil
	}
	return fmt.Errorf("%q broken %d times:\n  %s", v.Promise, v.Broken, strings.Join(v.Examples, "\n  "))
}

// Verdicts are the results for several promises.
type Verdicts []Verdict

// Err describes all the violations, if there were any.
func (vs Verdicts) Err() error {
	var errs []error
	for _, v := range vs {
		errs = append(errs, v.Err())
	}
	return errors.Join(errs...)
}
