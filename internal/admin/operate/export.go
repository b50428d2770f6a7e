package operate

import (
	"context"
	"errors"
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
	o.print().describeBackup(b, at)
	bar := o.print().newBar("keys read", b.Total().Keys)
	keys, err := untilInterrupted(ctx, func() (int, error) { return b.Export(ctx, to, prefix, bar.show) })
	if bar.end(); err != nil {
		return fmt.Errorf("the export is incomplete: %w", err)
	}
	o.say("Exported %s.", count(keys, "key"))
	return nil
}

// untilInterrupted is for work that heeds ctx, except while a pipe holds it up. It is then left behind, and the process must end.
func untilInterrupted[T any](ctx context.Context, work func() (T, error)) (none T, _ error) {
	var result T
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = work()
		ended <- err
	}()
	select {
	case err := <-ended:
		if ctx.Err() == nil {
			return result, err
		}
	case <-ctx.Done():
		select {
		case <-ended:
		case <-time.After(200 * time.Millisecond):
		}
	}
	return none, errors.New("interrupted")
}
