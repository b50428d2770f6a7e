package admin

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/quota"
	"github.com/brightgate/tutti/internal/protocol/root"
)

const (
	usersPath       = "/v1/users"
	latestUsersPath = "/v1/users/latest"
	// spreadTimeout is how long a change of users has to reach the nodes that answer. It allows for one round of gossip.
	spreadTimeout = 3 * time.Second
)

// Users is the named users as one node knows them, without their hashes.
type Users struct {
	Cluster  meta.ClusterID `json:"cluster,string"`
	Revision meta.Revision  `json:"revision,string"`
	Users    []User         `json:"users"`
	// Unheard names, after a change, the nodes that are not known to have it.
	Unheard []string `json:"unheard,omitempty"`
}

// User describes a named user.
type User struct {
	Name     string   `json:"name"`
	Role     string   `json:"role"`
	Prefixes []string `json:"prefixes,omitempty"`
	// Passwords has their numbers, oldest first.
	Passwords []int `json:"passwords,omitempty"`
	// MaxMemory and MaxWrites are its quota.Limits.
	MaxMemory int64 `json:"max_memory,omitzero"`
	MaxWrites int64 `json:"max_writes,omitzero"`
	// Use is nil unless it is being counted.
	Use *Use `json:"use,omitempty"`
}

// Use is what a user takes of the whole cluster.
type Use struct {
	Memory int64 `json:"memory"`
	// Writes is for a second.
	Writes int64 `json:"writes"`
}

// Named returns a user, or why there is none.
func (u *Users) Named(name string) (User, error) {
	if i := slices.IndexFunc(u.Users, func(user User) bool { return user.Name == name }); i >= 0 {
		return u.Users[i], nil
	}
	return User{}, root.NoSuchUser(name)
}

// The verbs of a UserChange.
const (
	AddUser         Verb = "add-user"
	AddPassword     Verb = "add-password"
	SetLimits       Verb = "set-limits"
	RevokePasswords Verb = "revoke-passwords"
	RevokeUser      Verb = "revoke-user"
)

// UserChange is an operator's request to the root. The operator hashes a new password, so no node sees it before a login.
type UserChange struct {
	Verb Verb `json:"verb"`
	// User has the rights for AddUser, and the passwords that are to go for RevokePasswords.
	User User              `json:"user"`
	Hash meta.PasswordHash `json:"hash,omitzero"`
	// MaxMemory and MaxWrites are for SetLimits, which leaves alone one that is nil.
	MaxMemory *int64 `json:"max_memory,omitempty"`
	MaxWrites *int64 `json:"max_writes,omitempty"`
	// Seen is the Users.Revision that the operator saw.
	Seen meta.Revision `json:"seen,string"`
	// Confirm is for a repeat that must change nothing, since an earlier copy may have been carried out: see root.ErrSuperseded.
	Confirm bool `json:"confirm,omitzero"`
}

// LogValue leaves out the hash.
func (c UserChange) LogValue() slog.Value {
	c.Hash = meta.PasswordHash{}
	return asJSON(c)
}

func (c UserChange) forRoot() root.Command {
	change := map[Verb]root.UserChange{
		AddUser:         root.AddUser(c.User.Role, c.User.Prefixes, quota.Limits{Memory: c.User.MaxMemory, Writes: c.User.MaxWrites}, c.Hash),
		SetLimits:       root.SetLimits(c.MaxMemory, c.MaxWrites),
		AddPassword:     root.AddPassword(c.Hash),
		RevokePasswords: root.RevokePasswords(c.User.Passwords),
		RevokeUser:      root.RevokeUser,
	}[c.Verb]
	if change == nil {
		change = func(*meta.User) error { return rpc.Refuse("there is no verb %q", c.Verb) }
	}
	return root.ChangeUser(c.Seen, c.User.Name, func(u *meta.User) error {
		before := *u
		err := change(u)
		if err == nil && c.Confirm && !reflect.DeepEqual(*u, before) {
			return root.ErrSuperseded
		}
		return err
	})
}

func usersHaveChanged(err error) bool {
	return rpc.Refused(err) && err.Error() == root.ErrUsersChanged.Error()
}

func usersOf(state *meta.State) *Users {
	record := state.Users.Copy()
	list := &Users{Cluster: state.Cluster.ID, Revision: record.Revision, Users: []User{}}
	for _, u := range record.All {
		user := User{Name: u.Name, Role: u.Role, Prefixes: u.Prefixes, MaxMemory: u.Limits.Memory, MaxWrites: u.Limits.Writes}
		for _, p := range u.Passwords {
			user.Passwords = append(user.Passwords, p.Number)
		}
		list.Users = append(list.Users, user)
	}
	return list
}

// users needs no root.
func (s *Server) users(*http.Request) (*Users, error) {
	n := s.node.Load()
	list, uses := usersOf(n.Meta()), map[string]*Use{}
	for _, s := range n.Statements() {
		uses[s.Name] = &Use{s.Memory, int64(math.Round(s.Rate))}
	}
	for i := range list.Users {
		list.Users[i].Use = uses[list.Users[i].Name]
	}
	return list, nil
}

// latestUsers has all that the root had decided when it was asked.
func (s *Server) latestUsers(r *http.Request) (*Users, error) {
	if _, err := s.askRoot(r.Context(), rootRequest{Command: Command{Verb: catchUp}}); err != nil {
		return nil, err
	}
	return s.users(r)
}

func (s *Server) changeUser(ctx context.Context, c UserChange) (*Users, error) {
	err := auth.CheckUserName(c.User.Name)
	if c.Verb == AddUser {
		err = auth.Rights{User: c.User.Name, Role: auth.RoleNamed(c.User.Role), Prefixes: c.User.Prefixes}.Check()
	}
	if err != nil {
		return nil, asRefusal(err)
	}
	if c.Hash != (meta.PasswordHash{}) && !s.cfg.Credentials.HasPasswords() {
		// Anybody can ask this, and could leave an admin behind for when the cluster has credentials.
		return nil, rpc.Refuse("this cluster checks no passwords, so a user would protect nothing: docs/security.md says how to give the nodes --credentials")
	}
	state, err := s.askRoot(ctx, rootRequest{User: &c})
	if err != nil {
		return nil, err
	}
	list := usersOf(state)
	list.Unheard = s.awaitHeard(ctx, state.Nodes(), list.Revision)
	return list, nil
}

// Revokes reports whether the verb takes passwords away.
func (v Verb) Revokes() bool { return v == RevokeUser || v == RevokePasswords }

// awaitHeard waits until every node that is seen to run has a revision. It names those that may lack it.
// A node that reports a revision has acted on the users in it.
func (s *Server) awaitHeard(ctx context.Context, nodes []*meta.Node, revision meta.Revision) (names []string) {
	spreading, cancel := context.WithTimeout(ctx, spreadTimeout)
	defer cancel()
	unheard, nodes := slices.Clone(nodes), slices.Clone(nodes)
	for {
		reports := s.gather(ctx, nodes)
		unheard = slices.DeleteFunc(unheard, func(n *meta.Node) bool { return !mayLack(n, revision, reports) })
		if !slices.ContainsFunc(unheard, func(n *meta.Node) bool { return seenRunning(n, reports) }) || !wait.For(spreading, lookAgainAfter) {
			for _, n := range unheard {
				names = append(names, n.Name)
			}
			slices.Sort(names)
			return names
		}
		nodes = slices.DeleteFunc(nodes, func(asked *meta.Node) bool {
			r := reports[asked.ID]
			return !slices.ContainsFunc(unheard, func(n *meta.Node) bool { return n == asked || r != nil && r.Heard.Has(n.ID) })
		})
	}
}

// mayLack reports whether a node may be letting users in by what it knew before a revision. A lost one does so for as long as it runs.
func mayLack(n *meta.Node, revision meta.Revision, reports map[quorum.NodeID]*report) bool {
	if r := reports[n.ID]; r != nil {
		return r.Revision < revision
	}
	return n.State < meta.Lost || seenRunning(n, reports)
}

func seenRunning(n *meta.Node, reports map[quorum.NodeID]*report) bool {
	for _, r := range reports {
		if r.ID == n.ID || r.Heard.Has(n.ID) {
			return true
		}
	}
	return false
}

// Users returns the users as the best informed node knows them or, with latest, as the root does. It keeps trying until ctx ends.
func (c *Client) Users(ctx context.Context, latest bool) (list *Users, err error) {
	path := usersPath
	if latest {
		path = latestUsersPath
	}
	if err = retry(ctx, func() error { return c.call(ctx, path, nil, &list) }); err != nil {
		return nil, err
	}
	if c.keepTo(list.Cluster.String()); !latest {
		list = cmp.Or(c.useNewerUsers(ctx, list.Revision), list)
	}
	return list, nil
}

// useNewerUsers changes to the node with the newest users, and returns those. It returns nil if none has any after a revision.
func (c *Client) useNewerUsers(ctx context.Context, after meta.Revision) (newest *Users) {
	askAll(ctx, c.caller, slices.Clone(c.addrs[1:]), usersPath, func(at address.Address, list Users) {
		if list.Revision > after {
			newest, after = &list, list.Revision
			c.use(at)
		}
	})
	return newest
}

// overruled reports whether err refuses a named user whom a node with a newer list accepts. That node is then in use.
func (c *Client) overruled(ctx context.Context, err error) bool {
	refusal, ok := errors.AsType[*rpc.Error](err)
	return ok && refusal.Code == http.StatusUnauthorized && !auth.IsBuiltIn(c.caller.User) && c.useNewerUsers(ctx, auth.RevisionIn(refusal.Message)) != nil
}

// ChangeUser makes a change, with a new password unless that is empty, and returns the users that result.
func (c *Client) ChangeUser(ctx context.Context, change UserChange, password string) (after *Users, err error) {
	c.adrift = false
	err = retry(ctx, func() error {
		before, err := c.Users(ctx, true)
		if err != nil {
			return err
		}
		change.Confirm = change.Confirm || c.adrift && before.Revision != change.Seen
		change.Seen = before.Revision
		if password != "" {
			change.Hash = auth.Hash(before.Cluster, change.User.Name, password)
		}
		err = c.call(ctx, usersPath, change, &after)
		if usersHaveChanged(err) {
			return root.ErrUsersChanged // This is no late copy, so it is made again.
		}
		return err
	})
	return after, err
}
