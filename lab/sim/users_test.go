package sim

import (
	"errors"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/quota"
	"github.com/brightgate/tutti/internal/protocol/root"
)

func TestARevocationOutlastsALateCopyARestartAndTheLossOfTheRoot(t *testing.T) {
	t.Parallel()
	tell(t, calm(5, 5), func(s *story) {
		s.settle()
		add := root.AddUser("write", []string{"seat:"}, quota.Limits{}, meta.PasswordHash{1})
		change := func(name string, how root.UserChange) root.Command {
			return root.ChangeUser(s.latest.Users.Copy().Revision, name, how)
		}
		knowOnlyBob := func(nodes ...*node) bool {
			return !slices.ContainsFunc(nodes, func(n *node) bool {
				users := n.core.Meta().Users.Copy().All
				return len(users) != 1 || users[0].Name != "bob"
			})
		}
		addAnn, founder, away := change("ann", add), s.nodes[0], s.nodes[1]
		s.order(addAnn)
		ann := root.Caller{Role: "write", Password: meta.PasswordHash{1}}
		s.order(ann.Gives(change("bob", root.AddUser("write", nil, quota.Limits{}, meta.PasswordHash{2}))))
		away.crash()
		s.await("the root has a leader", func() bool { return s.leader(quorum.Root) != nil })
		s.order(change("ann", root.RevokeUser))
		var late error
		s.command(addAnn, func(err error) { late = err })
		s.await("the late copy is refused", func() bool { return errors.Is(late, root.ErrUsersChanged) })
		s.command(ann.Gives(change("eve", add)), func(err error) { late = err })
		s.await("the revoked user's command is refused", func() bool { return errors.Is(late, root.ErrRevoked) })
		away.boot()
		s.settle()
		s.await("every node has heard", func() bool { return knowOnlyBob(s.nodes...) })
		for heard := len(away.disk.synced); away.disk.start < heard; { // until its snapshot has gone round
			s.write(s.leader(0), 0)
		}
		away.crash()
		away.boot()
		s.require(knowOnlyBob(away), "a node has forgotten the users")
		s.settle()

		s.giveUpOn(s.nodes[2:]...)
		for _, n := range s.nodes[2:5] {
			founder.step(func() { founder.core.MarkLost(n.id, func() {}) })
		}
		founder.step(func() {
			_ = founder.core.RefoundRoot(root.Refounding{Members: ids(founder, away), KeepPasswords: true}, func() {})
		})
		s.await("the root is stable again", func() bool {
			v := s.latest.Ensemble(quorum.Root).View
			return v.Generation > 0 && !v.Joint()
		})
		s.require(knowOnlyBob(founder, away), "the new root has other users")
		s.order(change("bob", root.RevokeUser))
		s.await("no user is left", func() bool { return len(away.core.Meta().Users.All)+len(founder.core.Meta().Users.All) == 0 })
	})
}
