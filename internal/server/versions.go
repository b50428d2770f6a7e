package server

import (
	"errors"

	"github.com/brightgate/tutti/internal/protocol/compat"
)

// newGate ties a node to its directory's stamp. The caller holds mu, or is still alone.
func (s *server) newGate() *compat.Gate {
	return compat.NewGate(compat.Release, s.dir.stamp(), func(stamp compat.Version) error {
		// The node runs a little before start has checked that the store is its own, and has let go of the directory.
		if s.member.Load() == nil {
			return errors.New("the node is still starting")
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		err := s.dir.saveStamp(stamp)
		if err == nil {
			s.Log.Info("earlier releases can no longer use this data directory", "cluster_version", stamp)
		}
		return err
	})
}

func (s *server) reserveStamp() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return errStopping // The directory may be another process's by now.
	}
	return s.dir.draft(s.dir.identity)
}

// stampNewDirectory comes before the store gets a cluster's metadata. It may lower a stamp that an interrupted attempt
// at another cluster has left, since the store is empty. The caller holds mu.
func (s *server) stampNewDirectory(required compat.Version) error {
	if err := compat.Release.Check(required); err != nil {
		s.fail(s.explain(err))
		return err
	}
	return s.dir.saveStamp(required)
}
