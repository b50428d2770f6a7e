package operate

import (
	"context"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
)

// BeginRestore creates the cluster for a backup, and loads nothing.
func (o Operator) BeginRestore(ctx context.Context, b *backup.Backup, req admin.InitRequest) (*admin.Transfer, error) {
	return o.restoring(ctx, RestoreOptions{InitRequest: req, Given: func(string) bool { return false }}.request(b))
}

var PlanAgain = Operator.planAgain
