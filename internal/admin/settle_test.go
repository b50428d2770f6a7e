package admin

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/lab/knownbug"
)

// fakeNode answers every request with what says points to at the time, or fails if that is nil.
func fakeNode[T any](t *testing.T, says **T) address.Address {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if *says == nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(*says)
	}))
	t.Cleanup(server.Close)
	return address.Address{Host: "127.0.0.1", ClientPort: 1, PeerPort: 2, HTTPPort: server.Listener.Addr().(*net.TCPAddr).Port}
}

func clientOf(t *testing.T, nodes ...address.Address) *Client {
	var addrs []string
	for _, at := range nodes {
		addrs = append(addrs, at.String())
	}
	c, err := NewClient(addrs, auth.Client{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// Of three addresses, the second is always silent. Cluster 1 is the operator's, and cluster 2 a stranger.
func TestWhichClusterHasMostOfTheAddresses(t *testing.T) {
	const ours, stranger = "0000000000000001", "0000000000000002"
	for name, c := range map[string]struct {
		answers func(given []address.Address) (first, last *identity)
		want    meta.ClusterID
	}{
		"one survivor": {func(given []address.Address) (_, _ *identity) { return nil, &identity{Cluster: ours, Addrs: given} }, 1},
		"a stranger beside it": {func(given []address.Address) (_, _ *identity) {
			return &identity{Cluster: stranger, Addrs: given[:1]}, &identity{Cluster: ours, Addrs: given}
		}, 1},
		"a stranger alone": {func(given []address.Address) (_, _ *identity) {
			return &identity{Cluster: stranger, Addrs: given[:1]}, nil
		}, 0},
		"both have had the silent one": {func(given []address.Address) (_, _ *identity) {
			return &identity{Cluster: stranger, Addrs: given[:2]}, &identity{Cluster: ours, Addrs: given}
		}, 0},
		"both have had the silent one, and one has removed it": {func(given []address.Address) (_, _ *identity) {
			return &identity{Cluster: stranger, Addrs: given}, &identity{Cluster: ours, Addrs: given[2:], Former: given[1:2]}
		}, 0},
		"neither has had them all, as after a restore": {func(given []address.Address) (_, _ *identity) {
			return &identity{Cluster: stranger, Addrs: given[:2]}, &identity{Cluster: ours, Addrs: given[2:]}
		}, 0},
		"a stranger alone, which once had most of them": {func(given []address.Address) (_, _ *identity) {
			return &identity{Cluster: stranger, Addrs: given[:1], Former: given[1:2]}, nil
		}, 0},
		"one survivor, which has removed the rest": {func(given []address.Address) (_, _ *identity) {
			return nil, &identity{Cluster: ours, Addrs: given[2:], Former: given[:2]}
		}, 1},
		"a silent one is known by its name": {func(given []address.Address) (_, _ *identity) {
			named := given[1]
			named.Host = "localhost"
			return nil, &identity{Cluster: ours, Addrs: []address.Address{named}}
		}, 1},
	} {
		var says [3]*identity
		given := []address.Address{fakeNode(t, &says[0]), fakeNode(t, &says[1]), fakeNode(t, &says[2])}
		says[0], says[2] = c.answers(given)
		operator := clientOf(t, given...)
		if err := operator.settle(t.Context()); operator.caller.Cluster != c.want || (err == nil) != (c.want != 0) {
			t.Errorf("%s: it keeps to cluster %v, with the error %v", name, operator.caller.Cluster, err)
		}
	}
}

// takenOver has a stranger at two of three addresses, and lets the test say what is at the third.
func takenOver(t *testing.T, third func(given []address.Address) *identity) (meta.ClusterID, error) {
	var says [3]*identity
	given := []address.Address{fakeNode(t, &says[0]), fakeNode(t, &says[1]), fakeNode(t, &says[2])}
	stranger := &identity{Cluster: "0000000000000002", Addrs: given[:2]}
	says = [3]*identity{stranger, stranger, third(given)}
	operator := clientOf(t, given...)
	err := operator.settle(t.Context())
	return operator.caller.Cluster, err
}

func TestACommandIsRefusedIfMostOfItsAddressesHavePassedToAnotherCluster(t *testing.T) {
	chosen, err := takenOver(t, func(given []address.Address) *identity {
		return &identity{Cluster: "0000000000000001", Addrs: given[2:], Former: given[:2]}
	})
	if chosen != 0 || err == nil {
		t.Errorf("it keeps to cluster %v, with the error %v", chosen, err)
	}
}

// Both clusters have had all the addresses, so the answer must not depend on which is heard first.
func TestARivalIsHeardEvenIfItAnswersLast(t *testing.T) {
	for range 30 {
		var says [3]*identity
		given := []address.Address{fakeNode(t, &says[0]), fakeNode(t, &says[1]), fakeNode(t, &says[2])}
		stranger := &identity{Cluster: "0000000000000002", Addrs: given[:2], Former: given[2:]}
		says = [3]*identity{stranger, stranger, {Cluster: "0000000000000001", Addrs: given[2:], Former: given[:2]}}
		if operator := clientOf(t, given...); operator.settle(t.Context()) == nil {
			t.Fatalf("it keeps to cluster %v", operator.caller.Cluster)
		}
	}
}

func TestKnownW17ACommandGoesToAClusterThatHasMostAddressesWhileItsOwnIsSilent(t *testing.T) {
	var wrong error
	if chosen, _ := takenOver(t, func([]address.Address) *identity { return nil }); chosen != 0 {
		wrong = fmt.Errorf("it keeps to cluster %v, which is the stranger", chosen)
	}
	knownbug.Expect(t, "W17", wrong)
}

func TestKnownW17ACommandGoesToAClusterThatHasHadAllItsAddressesWhileItsOwnIsSilent(t *testing.T) {
	var says [3]*identity
	given := []address.Address{fakeNode(t, &says[0]), fakeNode(t, &says[1]), fakeNode(t, &says[2])}
	says[0] = &identity{Cluster: "0000000000000002", Addrs: given[:1], Former: given[1:]}
	var wrong error
	if operator := clientOf(t, given...); operator.settle(t.Context()) == nil {
		wrong = fmt.Errorf("it keeps to cluster %v, which is the stranger", operator.caller.Cluster)
	}
	knownbug.Expect(t, "W17", wrong)
}

func TestABackupFindsTheTimeThoughItsFirstNodeHasNone(t *testing.T) {
	then := time.Now().Add(-8 * time.Hour)
	timeless, knowing := new(Leaders), &Leaders{Time: kv.Wall(then.UnixMicro())}
	nodes := []address.Address{fakeNode(t, &timeless), fakeNode(t, &knowing)}
	transfer := &Transfer{Leaders: &Leaders{Nodes: nodes}, caller: clientOf(t, nodes[0]).caller}
	if got := transfer.Clock(t.Context())(); got.Sub(then).Abs() > time.Hour {
		t.Errorf("the time is %v, and the fleet's is %v", got, then)
	}
}
