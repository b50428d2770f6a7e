package operate_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestABackupOfClosedSlotsSaysThatItLacksEarlierSales(t *testing.T) {
	const warning = "put back all that was sold in these slots, however long ago: "
	old := start(t, devcluster.Config{Nodes: 3, Peers: 3, Ensembles: 4})
	devcluster.Kill(old.Node("n2"), old.Node("n1"))
	old.succeeds("recover --lost n1,n2 --yes", "")
	old.succeeds("recover --accept-data-loss --yes", "Slots: 0-16383")
	closed := old.backup()
	old.succeeds("restore --check "+closed, warning+"0-16383")

	old.succeeds("open", "is open")
	file := filepath.Join(t.TempDir(), "show")
	var export bytes.Buffer
	devtest.Must(t, operate.Operator{Out: io.Discard}.Export(devtest.Context(t), &export, closed, "e1:", time.Time{}))
	devtest.Must(t, os.WriteFile(file, export.Bytes(), 0o600))
	old.succeeds("import "+file, `put back all that the file lacks in the slots "0-16383"`)
	old.succeeds("open --prefix e1:", "is open")
	if out, err := old.Admin(devtest.Context(t), "restore", "--check", old.backup()); err != nil || strings.Contains(out, warning) {
		t.Errorf("once the slots are open: %v\n%s", err, out)
	}

	fresh := launch(t, devcluster.Config{Nodes: 3})
	fresh.succeeds("restore "+closed, warning)
	fresh.succeeds("backup "+t.TempDir(), warning)
}
