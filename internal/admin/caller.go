package admin

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/node"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// caller is who has made a request. Server.require puts it in the request's context.
type caller struct {
	auth.Rights
	from, path string
}

type callerKey struct{}

func callerOf(ctx context.Context) caller {
	c, _ := ctx.Value(callerKey{}).(caller)
	return c
}

// forRoot returns nil for a role's own password, of which the root knows nothing.
func (c caller) forRoot() *root.Caller {
	if auth.IsBuiltIn(c.User) {
		return nil
	}
	return &root.Caller{Role: c.Role.String(), Password: c.Password}
}

// confirmCaller comes before a change that the root does not decide. Without the root, no node can tell whether a named user has been revoked.
func (s *Server) confirmCaller(ctx context.Context) error {
	c := callerOf(ctx)
	if c.forRoot() == nil {
		return nil
	}
	_, err := s.askRoot(ctx, rootRequest{Command: Command{Verb: catchUp}})
	if err != nil && !rpc.Refused(err) {
		return rpc.Refuse("nothing has changed, because the root cannot confirm that %s is still an admin: give the nodes' own admin.password, without --user", c.User)
	}
	return err
}

// unauthorized returns the answer to a request with a wrong password. The node may be nil.
func unauthorized(r *http.Request, n *node.Node) error {
	text := "the password is missing or wrong: give --password-file, or set TUTTI_PASSWORD; a named user needs --user too"
	if user, _, _ := r.BasicAuth(); n != nil && !auth.IsBuiltIn(user) {
		text = auth.AsOf(text+".", root.UsersRevision(n.Meta()))
	}
	return &rpc.Error{Code: http.StatusUnauthorized, Message: text}
}

// mayCall returns why a caller may not use a path that takes a role. Every path tells of the whole cluster or hands
// over whole ensembles, so none is open to a user with prefixes.
func mayCall(rights auth.Rights, needed auth.Role) error {
	switch {
	case rights.Role < needed:
		return &rpc.Error{Code: http.StatusForbidden, Message: "this takes the " + needed.String() + " password, or a user with that role"}
	case len(rights.Prefixes) > 0:
		return &rpc.Error{Code: http.StatusForbidden, Message: "this concerns all keys, and user " + rights.User + " is confined to prefixes"}
	}
	return nil
}

// named returns a log whose lines name the caller.
func (c caller) named(log *slog.Logger) *slog.Logger {
	return log.With("caller", c.User, "from", c.from, "path", c.path)
}

type onRecordKey struct{}

// OnRecord returns the context for a line of the log that must not be left out, however many like it there are.
func OnRecord(ctx context.Context) context.Context {
	return context.WithValue(ctx, onRecordKey{}, true)
}

// IsOnRecord reports whether ctx comes from OnRecord.
func IsOnRecord(ctx context.Context) bool { return ctx.Value(onRecordKey{}) != nil }

// audited serves one of the operators' commands. It logs who has given it, before it can take effect, and then how it ended.
// A request that holds a secret must be a slog.LogValuer.
func audited[In, Out any](log *slog.Logger, serve func(context.Context, In) (Out, error)) http.Handler {
	return rpc.Post(func(ctx context.Context, in In) (Out, error) {
		c, request := callerOf(ctx), any(in)
		if _, hasSecret := request.(slog.LogValuer); !hasSecret {
			request = asJSON(in)
		}
		log, every := c.named(log).With("request", request), OnRecord(ctx)
		log.InfoContext(every, "an operator's command has arrived")
		out, err := serve(ctx, in)
		if err != nil {
			log.InfoContext(every, "an operator's command was refused, or not confirmed", "error", err)
		} else {
			log.InfoContext(every, "an operator's command was carried out")
		}
		return out, err
	})
}

// asJSON is for a value that has been decoded from JSON, and so can be encoded.
func asJSON(v any) slog.Value {
	text, _ := json.Marshal(v)
	return slog.StringValue(string(text))
}
