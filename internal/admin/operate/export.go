package operate

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/brightgate/tutti/internal/admin/backup"
)

// Export writes the keys of a backup that have a prefix, as of its last cut at or before a time, unless that is zero. It needs no cluster.
func (o Operator) Export(ctx context.Context, to io.Writer, dir, prefix string, at time.Time) error {
	b, err := backup.OpenAt(ctx, dir, at)
	if err != nil {
		return err
	}
	defer b.Close()
	describeBackup(o, b, at)
	bar := newBar(o, "keys read", b.Total().Keys)
	keys, err := b.Export(ctx, to, prefix, bar.show)
	if bar.end(); err != nil {
		return fmt.Errorf("the export is incomplete: %w", err)
	}
	o.say("Exported %s.", count(keys, "key"))
	return nil
}
