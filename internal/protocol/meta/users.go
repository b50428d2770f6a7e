package meta

import (
	"math"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/quota"
)

// Users is the one record of all named users. As one record, it lets a user be deleted, and a node see any change
// by comparing one pointer.
type Users struct {
	Revision Revision
	// All is ordered by name.
	All []User
}

// User is a named user. Its role and prefixes never change.
type User struct {
	Name string
	// Role is the name of an auth.Role.
	Role     string
	Prefixes []string
	// Passwords is ordered by number, and Issued is the highest number that any has had.
	Passwords []Password
	Issued    int
	Limits    quota.Limits
}

// MayWrite reports whether the role allows that.
func (u *User) MayWrite() bool { return u.Role != "read" }

// Password is one of a user's passwords.
type Password struct {
	Number int
	Hash   PasswordHash
}

// PasswordHash is what auth.Hash returns. No node gives one to anybody but another node.
type PasswordHash [32]byte

// String keeps the hash out of logs.
func (PasswordHash) String() string { return "(hash)" }

// Copy returns a record whose list may be changed, though not the lists inside it. u may be nil.
func (u *Users) Copy() *Users {
	if u == nil {
		return new(Users)
	}
	return &Users{Revision: u.Revision, All: slices.Clone(u.All)}
}

// Key implements Record.
func (u *Users) Key() []byte { return []byte{usersTag} }

func (u *Users) revision() *Revision { return &u.Revision }

func (u *Users) appendBody(b []byte) []byte {
	tag := byte(usersTag)
	if slices.ContainsFunc(u.All, func(user User) bool { return user.Limits != quota.Limits{} }) {
		tag = limitedTag
	}
	b = codec.AppendUint(append(b, tag), len(u.All))
	for _, user := range u.All {
		b = codec.AppendBytes(codec.AppendBytes(b, user.Name), user.Role)
		b = codec.AppendUint(b, len(user.Prefixes))
		for _, prefix := range user.Prefixes {
			b = codec.AppendBytes(b, prefix)
		}
		b = codec.AppendUint(codec.AppendUint(b, user.Issued), len(user.Passwords))
		for _, p := range user.Passwords {
			b = codec.AppendBytes(codec.AppendUint(b, p.Number), p.Hash[:])
		}
	}
	for i := 0; i < len(u.All) && tag == limitedTag; i++ {
		b = codec.AppendInt(codec.AppendInt(b, u.All[i].Limits.Memory), u.All[i].Limits.Writes)
	}
	return b
}

func (u *Users) readLimited(r *codec.Reader) {
	u.readBody(r)
	for i := range u.All {
		u.All[i].Limits = quota.Limits{Memory: r.Int(), Writes: r.Int()}
	}
}

func (u *Users) readBody(r *codec.Reader) {
	for n := r.Count(1); n > 0 && r.Err() == nil; n-- {
		user := User{Name: r.Text(), Role: r.Text()}
		for range r.Count(1) {
			user.Prefixes = append(user.Prefixes, r.Text())
		}
		user.Issued = r.UintUpTo(math.MaxInt32)
		for range r.Count(len(PasswordHash{})) {
			user.Passwords = append(user.Passwords, Password{Number: r.UintUpTo(user.Issued), Hash: PasswordHash(ReadSecret(r))})
		}
		u.All = append(u.All, user)
	}
}
