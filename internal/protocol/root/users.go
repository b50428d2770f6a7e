package root

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/quota"
	"github.com/brightgate/tutti/internal/protocol/table"
)

const (
	maxPasswords = 4
	// maxUsersBytes bounds the record, all of which goes to every node at each change.
	maxUsersBytes = 128 << 10
)

// ErrUsersChanged refuses a change that was made with an earlier list of users in mind.
var ErrUsersChanged = errors.New("the users have changed since the request was made")

// ErrRevoked refuses the command of a caller whom only an earlier list of users lets in.
var ErrRevoked = errors.New("the password with which this command was given has been revoked")

// Caller is a named user, as the node that has let it in knows it.
type Caller struct {
	Role string
	// Password also stands for the name, which is its salt.
	Password meta.PasswordHash
}

// Gives runs a command only if the caller still has its password and its role. The node that took the command may not have heard otherwise.
func (c Caller) Gives(command Command) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		if !slices.ContainsFunc(s.Users.Copy().All, func(u meta.User) bool { return u.Role == c.Role && hasPassword(&u, c.Password) }) {
			return nil, ErrRevoked
		}
		return command(s)
	}
}

// UsersRevision returns the revision of the last change of users, or zero. A refounding of the root counts as one, since it may undo some.
func UsersRevision(s *meta.State) (last meta.Revision) {
	if root := s.Ensemble(quorum.Root); root != nil {
		last = meta.Revision(table.FirstSeq(root.View.Generation))
	}
	if s.Users != nil {
		last = max(last, s.Users.Revision)
	}
	return last
}

// UserChange is an edit of one user, which has only its name if there is no such user. A user left without a role is deleted.
// It must not change the user's lists in place.
type UserChange func(*meta.User) error

// ChangeUser edits a user, provided that the record of users still has the revision that the operator saw. So a late copy of
// the command cannot bring back what has since been revoked.
func ChangeUser(seen meta.Revision, name string, change UserChange) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		users := s.Users.Copy()
		if users.Revision != seen {
			return nil, ErrUsersChanged
		}
		i, found := slices.BinarySearchFunc(users.All, name, func(u meta.User, name string) int { return cmp.Compare(u.Name, name) })
		if !found {
			users.All = slices.Insert(users.All, i, meta.User{Name: name})
		}
		if err := change(&users.All[i]); err != nil {
			return nil, err
		}
		if users.All[i].Role == "" {
			users.All = slices.Delete(users.All, i, i+1)
		}
		if len(meta.AppendRecord(nil, users, 0)) > maxUsersBytes {
			return nil, fmt.Errorf("all users' names, prefixes and passwords may take %d KiB together; revoke some that are not in use", maxUsersBytes>>10)
		}
		return []meta.Record{users}, nil
	}
}

// AddUser makes a user, with a password unless the hash is zero. It accepts a user that is so already.
func AddUser(role string, prefixes []string, limits quota.Limits, hash meta.PasswordHash) UserChange {
	prefixes = slices.Compact(slices.Sorted(slices.Values(prefixes)))
	return func(u *meta.User) error {
		isNew := u.Role == ""
		if isNew {
			u.Role, u.Prefixes, u.Limits = role, prefixes, limits
		}
		if err := checkLimits(u); err != nil {
			return err
		}
		switch {
		case u.Role != role || !slices.Equal(u.Prefixes, prefixes):
			return fmt.Errorf("there is a user %s already, with other rights. Rights never change: add a user with another name, and move its clients to that", u.Name)
		case u.Limits != limits:
			return fmt.Errorf("there is a user %s already, with other limits; to change them: tutti user set %[1]s", u.Name)
		case hash == meta.PasswordHash{} || hasPassword(u, hash):
			return nil
		case !isNew:
			return fmt.Errorf("there is a user %s already; to give it another password: tutti user rotate %[1]s", u.Name)
		}
		return AddPassword(hash)(u)
	}
}

// SetLimits changes those of a user's limits that are not nil.
func SetLimits(memory, writes *int64) UserChange {
	return func(u *meta.User) error {
		if u.Role == "" {
			return NoSuchUser(u.Name)
		}
		u.Limits = quota.Limits{Memory: *cmp.Or(memory, &u.Limits.Memory), Writes: *cmp.Or(writes, &u.Limits.Writes)}
		return checkLimits(u)
	}
}

func checkLimits(u *meta.User) error {
	switch {
	case u.Limits.Memory < 0 || u.Limits.Writes < 0:
		return errors.New("a limit cannot be negative; 0 is no limit")
	case u.Limits != quota.Limits{} && !u.MayWrite():
		return fmt.Errorf("%s may only read, so --max-memory and --max-writes would bound nothing", u.Name)
	case u.Limits.Memory > 0 && len(u.Prefixes) == 0:
		return fmt.Errorf("--max-memory bounds the keys under a user's prefixes, and %s has none; add a user with --prefix", u.Name)
	}
	return nil
}

func hasPassword(u *meta.User, hash meta.PasswordHash) bool {
	return slices.ContainsFunc(u.Passwords, func(p meta.Password) bool { return p.Hash == hash })
}

// AddPassword gives a user one more password, unless that is its newest.
func AddPassword(hash meta.PasswordHash) UserChange {
	return func(u *meta.User) error {
		switch {
		case u.Role == "":
			return NoSuchUser(u.Name)
		case len(u.Passwords) > 0 && u.Passwords[len(u.Passwords)-1].Hash == hash:
			return nil
		case hasPassword(u, hash):
			// The operator would take it for the newest, and revoke it with the old ones.
			return fmt.Errorf("that is one of the older passwords of %s, and still works", u.Name)
		case len(u.Passwords) >= maxPasswords:
			return fmt.Errorf("%s has %d passwords, which is the most. Once its clients all use the newest: tutti user revoke %[1]s --old-passwords", u.Name, maxPasswords)
		}
		u.Issued++
		u.Passwords = append(slices.Clip(u.Passwords), meta.Password{Number: u.Issued, Hash: hash})
		return nil
	}
}

// NoSuchUser refuses a change of a user that does not exist.
func NoSuchUser(name string) error {
	return fmt.Errorf("there is no user %q; `tutti user list` shows them", name)
}

// RevokePasswords takes away those of a user's passwords that have the numbers.
func RevokePasswords(numbers []int) UserChange {
	return func(u *meta.User) error {
		u.Passwords = slices.DeleteFunc(slices.Clone(u.Passwords), func(p meta.Password) bool { return slices.Contains(numbers, p.Number) })
		return nil
	}
}

// RevokeUser is the UserChange that deletes a user. The last admin may go too, since every node has the admin's own password.
func RevokeUser(u *meta.User) error {
	u.Role = ""
	return nil
}
