package e2e

import (
	"errors"
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/knownbug"
)

// The node cannot tell this from an outage of the others, in which it must go on taking passwords.
func TestKnownL16ANodeThatIsCutOffTakesARevokedPassword(t *testing.T) {
	t.Parallel()
	s := startSecured(t, devcluster.Config{Nodes: 3, Ensembles: 1, Credentials: newCredentials(t)})
	password := s.run("user add olga --role write")
	s.revokeUnheard("olga", password)
	var failure error
	if overHTTP, byClient := s.awaitLogin(s.Nodes()[0], "olga", password); overHTTP == nil || byClient == nil {
		failure = errors.New("the revoked password works")
	}
	knownbug.Expect(t, "L16", failure)
}
