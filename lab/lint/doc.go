// Package lint holds the house rules as tests: which folder may import which, what the protocol may touch, and how
// large a type may grow.
package lint
