//go:build long

package known

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// show runs the script of the bug that the test is named for, in a network namespace of its own.
func show(t *testing.T, env ...string) {
	bug := strings.TrimPrefix(t.Name(), "TestKnown")
	scripts, _ := filepath.Glob("testdata/" + bug + "-*.py")
	source, err := filepath.Abs("../..")
	if err != nil || len(scripts) != 1 {
		t.Fatalf("the scripts of %s are %v (%v)", bug, scripts, err)
	}
	cmd := exec.CommandContext(t.Context(), "unshare", "-n", "sh", "-c", `ip link set lo up; exec /usr/bin/python3 -B "$0"`, scripts[0])
	cmd.Env = append(append(os.Environ(), "TUTTI="+devtest.Binary(t), "TUTTI_SRC="+source), env...)
	out, err := cmd.CombinedOutput()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed && exit.ExitCode() == 1 && !strings.Contains(string(out), "Traceback") {
		err = fmt.Errorf("\n%s", out)
	} else if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	knownbug.Expect(t, bug, err)
}

func TestKnownF47(t *testing.T) { show(t) }
func TestKnownF48(t *testing.T) { show(t) }
func TestKnownF49(t *testing.T) { show(t) }
func TestKnownF50(t *testing.T) { show(t) }
func TestKnownF51(t *testing.T) { show(t) }
func TestKnownF52(t *testing.T) { show(t) }
func TestKnownF54(t *testing.T) { show(t) }
func TestKnownF55(t *testing.T) { show(t, "KIND=take") }
func TestKnownF56(t *testing.T) { show(t) }
func TestKnownF57(t *testing.T) { show(t) }
func TestKnownF73(t *testing.T) { show(t) }
func TestKnownF77(t *testing.T) { show(t) }
func TestKnownF78(t *testing.T) { show(t) }
func TestKnownF79(t *testing.T) { show(t) }
func TestKnownF80(t *testing.T) { show(t) }
func TestKnownF82(t *testing.T) { show(t) }
func TestKnownF84(t *testing.T) { show(t) }
func TestKnownF86(t *testing.T) { show(t, "TUTTI_OLD="+devtest.Release(t, "0.3.0")) }

func TestKnownK14(t *testing.T) { show(t) }
