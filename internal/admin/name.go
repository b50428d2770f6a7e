package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// unlessMisdirected refuses the calls that are meant for another cluster. Monitors and browsers name none.
func (s *Server) unlessMisdirected(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		meant, named := rpc.Meant(r)
		switch n := s.node.Load(); {
		case !named, n == nil && r.URL.Path == healthPath:
			next.ServeHTTP(w, r)
		case n == nil:
			s.require(auth.Read, s.asMember(http.HandlerFunc(misdirected))).ServeHTTP(w, r)
		case n.Meta().Cluster.ID != meant.Cluster:
			misdirected(w, r)
		case !n.Meta().Name().Continues(meant):
			rpc.Fail(w, fmt.Errorf("it has not heard that its cluster is now named %s", meant))
		default:
			s.unlessMistaken(next).ServeHTTP(w, r)
		}
	})
}

// unlessMistaken refuses the calls that are meant for another member, and hangs up so that the caller dials again.
func (s *Server) unlessMistaken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := address.CheckDialled(s.node.Load().Meta(), s.cfg.Self.ID, r.Host); err != nil {
			w.Header().Set("Connection", "close")
			rpc.Fail(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func misdirected(w http.ResponseWriter, _ *http.Request) { rpc.Fail(w, rpc.ErrMisdirected) }

// Given returns the address that the client was made with.
func (c *Client) Given() address.Cluster { return c.given }

// Rename is for the command that has given data up, and so changed the cluster's name.
func (c *Client) Rename(present meta.Name) { c.given.Name = present }

// keepTo has every later call refused by any cluster but the one with this id, unless the client has a name already.
func (c *Client) keepTo(cluster string) {
	if id, err := strconv.ParseUint(cluster, 16, 64); err == nil && c.caller.Cluster == 0 {
		c.caller.Cluster = meta.ClusterID(id)
	}
}

// requireName holds the node in use to NeedsName, unless the client keeps to one already.
func (c *Client) requireName(ctx context.Context) error {
	if !c.NeedsName || c.caller.Cluster != 0 {
		return nil
	}
	var is identity
	err := c.caller.Call(ctx, c.addrs[0].HTTP(), identityPath, nil, &is)
	if answer, ok := errors.AsType[*rpc.Error](err); ok && answer.Code == http.StatusForbidden {
		return nil // This user is refused every call, and the one that follows says better why.
	} else if err != nil {
		return err
	}
	if !is.Dev {
		return rpc.Refuse("%v", address.NameNeeded(c.given.String()))
	}
	c.keepTo(is.Cluster)
	return nil
}

// checkUnbroken refuses to read keys under a name from before some were given up.
func (c *Client) checkUnbroken(present meta.Name) error {
	if !c.given.Named() || c.given.Name == present {
		return nil
	}
	return refuseRenamed(c.given.Name)
}

func refuseRenamed(was meta.Name) error {
	return rpc.Refuse("data has been given up since the cluster was named %s, so it may lack writes that its backups have. "+
		"Keep those backups; `tutti status` shows the address under which to make more", was)
}
