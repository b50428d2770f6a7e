// Package e2e tests Tutti from outside: real processes, real signals and real sockets, with
// every client's history checked.
package e2e

import (
	"testing"

	"github.com/brightgate/tutti/lab/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }
