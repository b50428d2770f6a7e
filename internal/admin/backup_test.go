package admin

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
)

func TestReadersAtOtherAddressesKeepNoBackupWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		e := newExports()
		var stalled, saved atomic.Int64
		stall := func(addresses int) {
			for i := range 200 {
				go func() {
					if e.enter(ctx, netip.AddrFrom4([4]byte{10, 0, 0, byte(i % addresses)}), auth.Read) != nil {
						stalled.Add(1)
					}
				}()
			}
			synctest.Wait()
		}
		stall(maxExports - 1)
		for range 100 {
			go func() {
				if leave := e.enter(ctx, netip.MustParseAddr("10.0.1.1"), auth.Read); leave != nil {
					saved.Add(1)
					leave()
				}
			}()
		}
		if synctest.Wait(); saved.Load() != 100 {
			t.Errorf("%d of 100 ensembles were exported", saved.Load())
		}
		if stall(200); stalled.Load() != 2*maxExports {
			t.Errorf("%d snapshots are held", stalled.Load())
		}
	})
}

func TestReadersAtAnyAddressesKeepNoBackupWithTheAdminPasswordWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		e := newExports()
		for i := range 200 {
			go e.enter(ctx, netip.AddrFrom4([4]byte{10, 0, 0, byte(i / 10)}), auth.Read)
			synctest.Wait()
		}
		for range 100 {
			leave := e.enter(ctx, netip.MustParseAddr("10.0.0.0"), auth.Admin)
			if leave == nil {
				t.Fatal("the backup got no place")
			}
			leave()
		}
	})
}
