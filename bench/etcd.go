package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/brightgate/tutti/bench/stock"
	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

// etcdRole, as the first argument, makes this program an etcd server of the version in go.mod.
const etcdRole = "etcd-member"

// startEtcd runs five members with default timing, and with the compaction and the quota that
// a busy cluster needs.
func (t *trial) startEtcd(ctx context.Context) error {
	const members = 5
	var endpoints, peers []string
	for i := range members {
		endpoints = append(endpoints, "http://"+t.addr(i))
		peers = append(peers, fmt.Sprintf("etcd%d=http://%s", i, t.addr(members+i)))
	}
	for i, peer := range peers {
		name, url, _ := strings.Cut(peer, "=")
		err := t.spawn(name, "", etcdRole, "--name", name, "--data-dir", filepath.Join(t.data, name),
			"--listen-client-urls", endpoints[i], "--advertise-client-urls", endpoints[i],
			"--listen-peer-urls", url, "--initial-advertise-peer-urls", url, "--initial-cluster", strings.Join(peers, ","),
			"--auto-compaction-retention", "1m", "--quota-backend-bytes", fmt.Sprint(8<<30), "--log-level", "error")
		if err != nil {
			return err
		}
	}
	t.cluster.connect = func(connections int) connector {
		return func(context.Context) (onsale.Store, error) {
			if connections > 0 {
				return nil, errors.New("etcd's client always shares its connections")
			}
			return connectEtcd(endpoints)
		}
	}
	for _, endpoint := range endpoints {
		c, err := dialEtcd(endpoint)
		if err != nil {
			return err
		}
		defer c.Close()
		err = devcluster.Until(ctx, 100*time.Millisecond, func() error { _, err := c.Get(ctx, "ready"); return err })
		if err != nil {
			return err
		}
	}
	return nil
}

func dialEtcd(endpoints ...string) (*etcd.Client, error) {
	return etcd.New(etcd.Config{Endpoints: endpoints, Logger: zap.NewNop()})
}

// etcdStore reads adjacent seats as one linearizable range, and writes them in one transaction.
// A lease for each hold would double etcd's writes, so the holds of one second share a lease.
type etcdStore struct {
	client *etcd.Client

	mu       sync.Mutex
	lease    etcd.LeaseID
	lasts    time.Time // at least
	renewing bool
}

const leaseSlack = 2 * time.Second

func connectEtcd(endpoints []string) (onsale.Store, error) {
	c, err := dialEtcd(endpoints...)
	if err != nil {
		return nil, err
	}
	s := &etcdStore{client: c}
	return stock.Blocking(func() { c.Close() }, s.do), nil
}

func (s *etcdStore) do(ctx context.Context, op *onsale.Op) (onsale.Outcome, error) {
	if op.Kind == onsale.Read {
		return onsale.Done, s.read(ctx, op)
	}
	lease := etcd.NoLease
	if op.TTL > 0 {
		var err error
		if lease, err = s.leaseFor(ctx, op.TTL); err != nil {
			return onsale.NotApplied, err
		}
	}
	var conditions []etcd.Cmp
	var changes []etcd.Op
	for _, key := range op.Keys {
		conditions = append(conditions, etcd.Compare(etcd.ModRevision(key), "=", int64(op.Expect)))
		if op.Kind == onsale.Release {
			changes = append(changes, etcd.OpDelete(key))
		} else {
			changes = append(changes, etcd.OpPut(key, string(op.Value), etcd.WithLease(lease)))
		}
	}
	reply, err := s.client.Txn(ctx).If(conditions...).Then(changes...).Commit()
	switch {
	case errors.Is(err, rpctypes.ErrTooManyRequests):
		return onsale.NotApplied, err
	case err != nil:
		return onsale.Unsettled, err
	case !reply.Succeeded:
		return onsale.Refused, nil
	}
	op.Version = uint64(reply.Header.Revision)
	return onsale.Done, nil
}

func (s *etcdStore) read(ctx context.Context, op *onsale.Op) error {
	reply, err := s.client.Get(ctx, op.Keys[0], etcd.WithRange(op.Keys[len(op.Keys)-1]+"\x00"))
	if err != nil {
		return err
	}
	op.Found = append(op.Found, make([]client.Item, len(op.Keys))...)
	for _, kv := range reply.Kvs {
		if i := slices.Index(op.Keys, string(kv.Key)); i >= 0 {
			op.Found[i] = client.Item{Value: kv.Value, Version: client.Version(kv.ModRevision)}
		}
	}
	return nil
}

// leaseFor returns a lease that lasts for at least ttl. The next is fetched in the background
// while there is still time, so that a hold seldom waits for one.
func (s *etcdStore) leaseFor(ctx context.Context, ttl time.Duration) (etcd.LeaseID, error) {
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		s.mu.Lock()
		lease, spare := s.lease, time.Until(s.lasts.Add(-ttl))
		if spare < leaseSlack/2 && !s.renewing {
			s.renewing = true
			go s.renew(ctx, ttl+leaseSlack)
		}
		s.mu.Unlock()
		if spare > 0 {
			return lease, nil
		}
	}
	return 0, ctx.Err()
}

func (s *etcdStore) renew(ctx context.Context, ttl time.Duration) {
	asked := time.Now()
	granted, err := s.client.Grant(ctx, int64(ttl/time.Second))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.renewing = false; err == nil {
		s.lease, s.lasts = granted.ID, asked.Add(time.Duration(granted.TTL)*time.Second)
	}
}
