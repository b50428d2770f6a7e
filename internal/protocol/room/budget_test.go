package room

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

func TestAFloodLeavesRoomForOtherClientsAndCallers(t *testing.T) {
	var shares Shares
	b := Budget{Room: 8 << 20}
	limit := b.Limit(Replies)
	flood := func(client, caller uint32, elsewhere Fill) (taken int64) {
		for ; taken <= limit && shares.Take(0, &b, Replies, Need{Client: client, Caller: caller, Bytes: 100, Copies: 3, Lasts: time.Hour, Elsewhere: elsewhere}); taken += 100 {
			b.Used[Replies] += 100
		}
		return taken
	}
	if flood(1, 1, 256) > 0 {
		t.Error("a follower that has no room is given more")
	}
	if taken := flood(1, 1, 0); taken < limit/2 {
		t.Errorf("a lone client gets only %d bytes", taken)
	}
	if taken := flood(1, 2, 0); taken < limit/20 {
		t.Errorf("another of its callers gets only %d bytes", taken)
	}
	if taken := flood(2, 3, 0); taken < limit/20 {
		t.Errorf("a second client gets only %d bytes", taken)
	}
	for client := range uint32(1000) {
		flood(client, client, 0)
	}
	if b.Used[Replies] > limit {
		t.Errorf("%d of %d bytes are used", b.Used[Replies], limit)
	}
}

// Another client has used four fifths of the budget, through other leaders or before a restart.
func TestAClientAnswersOnlyForWhatItHasTakenAndStillHolds(t *testing.T) {
	var shares Shares
	b := Budget{Room: 8 << 20}
	b.Used[Replies] = b.Limit(Replies) * 81 / 100
	need, now := Need{Client: 1, Caller: 1, Bytes: 100, Copies: 5, Lasts: time.Minute}, mono.Time(0)
	for i := range 100_000 {
		if now = now.Add(time.Second); !shares.Take(now, &b, Replies, need) {
			t.Fatalf("reply %d is refused, though the client holds 60 at most", i)
		}
	}
	if len(shares.ending) > 20 {
		t.Errorf("%d times are kept", len(shares.ending))
	}
	for shares.Take(now, &b, Replies, need) {
		b.Used[Replies] += need.Bytes * int64(need.Copies) // It floods all leaders alike.
	}
	if free := b.Limit(Replies) - b.Used[Replies]; free < b.Limit(Replies)/40 {
		t.Errorf("its flood has left only %d bytes", free)
	}
}

func TestAClientGainsNothingAtALeaderThatStoresNoneOfItsReplies(t *testing.T) {
	var here, there Owners
	var shares Shares
	leader, follower := Budget{Room: 8 << 20}, Budget{Room: 8 << 20}
	follower.Used[Replies] = follower.Limit(Replies) * 9 / 10
	there.Add(2, Replies, 100)
	there.Add(1, Replies, follower.Used[Replies]-100)
	for client, want := range map[uint32]bool{1: false, 2: true} {
		need := Need{Client: client, Bytes: 100, Copies: 5, Elsewhere: follower.Fill(), Owners: &here}
		if hoard := there.Hoard(&follower); hoard.Client == client {
			need.Hoarded = hoard.Fill
		}
		if shares.Take(0, &leader, Replies, need) != want {
			t.Errorf("client %d gets room: %v", client, !want)
		}
	}
}
