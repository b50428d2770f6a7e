package admin

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
)

func TestTheStatusNamesTheRefusedCertificateOfASilentNode(t *testing.T) {
	stranger := httptest.NewTLSServer(nil)
	defer stranger.Close()
	at, err := address.Parse(fmt.Sprint("127.0.0.1:", stranger.Listener.Addr().(*net.TCPAddr).Port-2))
	if err != nil {
		t.Fatal(err)
	}
	c, err := NewClient([]string{at.Client()}, auth.Client{TLS: new(tls.Config)})
	if err != nil {
		t.Fatal(err)
	}
	silent := &NodeStatus{Addr: at, CutOff: true}
	for try := 0; try < 20 && silent.Warnings == nil; try++ { // A busy machine may take too long over a handshake.
		c.noteRefusedCertificates(t.Context(), &Status{Nodes: []*NodeStatus{silent}})
	}
	if !strings.Contains(fmt.Sprint(silent.Warnings), "CERTIFICATE REFUSED") {
		t.Errorf("its warnings are %q", silent.Warnings)
	}
}
