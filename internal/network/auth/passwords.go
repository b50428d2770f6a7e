package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/brightgate/tutti/internal/protocol/meta"
)

// Hash returns what the root keeps of a named user's password. The cluster's random id and the name are its salt.
// It is fast, so that neither logins nor guesses can take a node's processors. What protects a stolen hash
// is the password's length, which CheckNewPassword sees to. See journal/users.md.
func Hash(cluster meta.ClusterID, user, password string) meta.PasswordHash {
	mac := hmac.New(sha256.New, []byte(cluster.String()+user+"\n"))
	mac.Write([]byte(password))
	return meta.PasswordHash(mac.Sum(nil))
}

// passwords has the rights that go with each hash. The time of a look-up can tell of a hash at most, which is no help in guessing.
type passwords map[meta.PasswordHash]Rights

// rolePasswords is the roles' own.
type rolePasswords struct {
	passwords
	// short names the roles that have one which no named user could have. They are allowed, so that an upgrade locks nobody out.
	short []string
	// emptyFiles has the paths of the roles' own files that hold no password.
	emptyFiles []string
}

// mayReplace refuses a file that has become empty, as it is while a slow command's output is sent to it.
func (p *rolePasswords) mayReplace(old *rolePasswords) error {
	for _, path := range p.emptyFiles {
		if !slices.Contains(old.emptyFiles, path) {
			return fmt.Errorf("%s is empty: put a password in it, or remove it to turn its role off", path)
		}
	}
	return nil
}

func (p *rolePasswords) warn(log *slog.Logger) {
	if len(p.short) > 0 {
		log.Warn("a password is short enough to be guessed; docs/security.md says how to change it", "roles", p.short, "advised_bytes", shortestPassword)
	}
}

func hashBuiltIn(password string) meta.PasswordHash { return sha256.Sum256([]byte(password)) }

func (r Role) passwordFile(dir string) string { return filepath.Join(dir, r.String()+".password") }

// nextPasswordFile may hold a second password, so that every node accepts both while clients change from one to the other.
func (r Role) nextPasswordFile(dir string) string {
	return filepath.Join(dir, r.String()+".next.password")
}

func (r Role) passwordVariable() string { return "TUTTI_" + strings.ToUpper(r.String()) + "_PASSWORD" }

// watchPasswords reads the roles' own passwords.
func watchPasswords(dir string) (*Watched[rolePasswords], error) {
	var paths []string
	for role := Read; role <= Admin; role++ {
		paths = append(paths, role.passwordFile(dir), role.nextPasswordFile(dir))
	}
	return watch("the roles' passwords", func(found files) (*rolePasswords, error) { return parsePasswords(dir, found) }, paths...)
}

func parsePasswords(dir string, found files) (*rolePasswords, error) {
	all, hasAdmin := rolePasswords{passwords: passwords{}}, false
	for role := Read; role <= Admin; role++ {
		for path, variable := range map[string]string{role.passwordFile(dir): role.passwordVariable(), role.nextPasswordFile(dir): ""} {
			password, err := found.read(path)
			if found[path].absent {
				password, err = readVariable(variable)
			} else if password == "" && path == role.passwordFile(dir) {
				all.emptyFiles = append(all.emptyFiles, path)
			}
			if err != nil {
				return nil, fmt.Errorf("reading a password: %w", err)
			}
			if password == "" {
				continue
			}
			hash := hashBuiltIn(password)
			if other, taken := all.passwords[hash]; taken && other.Role != role {
				return nil, fmt.Errorf("the %s and %s passwords are the same: give each role its own", other.Role, role)
			}
			all.passwords[hash] = Rights{User: role.String(), Role: role}
			if len(password) < shortestPassword {
				all.short = append(all.short, role.String())
			}
			hasAdmin = role == Admin
		}
	}
	if !hasAdmin {
		return nil, errors.New("there is no admin password: put one in admin.password beside the certificates, or in TUTTI_ADMIN_PASSWORD")
	}
	return &all, nil
}

func passwordsOf(users *meta.Users) passwords {
	all := passwords{}
	for _, user := range users.All {
		for _, password := range user.Passwords {
			all[password.Hash] = Rights{User: user.Name, Role: RoleNamed(user.Role), Prefixes: user.Prefixes, Password: password.Hash}
		}
	}
	return all
}

// grants has one for each password that is good now.
type grants map[meta.PasswordHash]*Grant

// keepTo revokes the grants that are not wanted as they are, and makes those that are missing.
func (g grants) keepTo(wanted passwords) {
	for hash, grant := range g {
		if rights := wanted[hash]; rights.Role != grant.Role || !slices.Equal(rights.Prefixes, grant.Prefixes) {
			grant.Revoke()
			delete(g, hash)
		}
	}
	for hash, rights := range wanted {
		if g[hash] == nil {
			g[hash] = NewGrant(rights)
		}
	}
}

// logins is every password that a node accepts.
type logins struct {
	mu             sync.Mutex
	builtIn, named grants
	// named follows from these.
	cluster meta.ClusterID
	users   *meta.Users
}

func (l *logins) adoptBuiltIn(p passwords) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.builtIn.keepTo(p)
}

// RefreshUsers revokes at once whatever the node's metadata no longer has.
func (n Node) RefreshUsers() {
	l := n.logins
	if l == nil || n.Meta == nil {
		return
	}
	// The metadata is read under the lock, so that no older list can follow a newer.
	l.mu.Lock()
	defer l.mu.Unlock()
	if state := n.Meta(); state != nil && state.Users != l.users {
		l.cluster, l.users = state.Cluster.ID, state.Users
		l.named.keepTo(passwordsOf(l.users))
	}
}

// Authenticate returns what a user's password grants, or nil. With a role's own password, the user must be
// that role's name, Redis's "default", or empty. The node must have passwords.
func (n Node) Authenticate(user, password string) *Grant {
	n.RefreshUsers()
	grant := n.logins.find(user, password)
	// An application may have been given the whole of a password's file.
	if line := strings.TrimSuffix(strings.TrimSuffix(password, "\n"), "\r"); grant == nil && line != password {
		grant = n.logins.find(user, line)
	}
	return grant
}

func (l *logins) find(user, password string) *Grant {
	l.mu.Lock()
	cluster := l.cluster
	l.mu.Unlock()
	// A caller that has logged in may send a password of megabytes, so this is outside the lock.
	among, hash := l.named, meta.PasswordHash{}
	if IsBuiltIn(user) {
		among, hash = l.builtIn, hashBuiltIn(password)
	} else {
		hash = Hash(cluster, user, password)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if grant := among[hash]; grant != nil && (user == grant.User || user == DefaultUser || user == "") {
		return grant
	}
	return nil
}
