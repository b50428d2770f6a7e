package auth

import (
	"os"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/knownbug"
)

func TestKnownL42NoPasswordsAreMadeBesideAnAuthorityOfYourOwn(t *testing.T) {
	dir := t.TempDir()
	if _, err := ensureAuthority(dir); err != nil {
		t.Fatal(err)
	}
	if err := Generate(dir, []string{"localhost"}, time.Hour); err != nil {
		t.Fatal(err)
	}
	_, failure := os.Stat(Admin.passwordFile(dir))
	knownbug.Expect(t, "L42", failure)
}
