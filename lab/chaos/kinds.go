package chaos

import (
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/lab/fault"
)

// Kind is one way to hurt a cluster.
type Kind struct {
	Name, About string
	// family is what it attacks, and its colour in the report.
	family string
	reach  reach
	// badDisk marks faults that leave a victim without data that it once had. The protocol
	// tolerates a minority of such peers until they have caught up.
	badDisk bool
	// silences marks faults whose victims can take no part in any quorum.
	silences bool
	// alone marks faults that take all that the cluster can bear, and so share an episode with no other.
	alone bool
	// strike puts the fault in force. It registers with the blow whatever will heal it.
	strike func(*blow) error
}

// reach says whom a kind of fault takes as its victims.
type reach uint8

const (
	minority reach = iota // one or two nodes
	majority              // three peers of one ensemble
	everyone
	nobody
	clientsOf // the links between one or two nodes and the remote clients
)

// Kinds lists every fault.
var Kinds = append([]*Kind{
	{Name: "kill", family: "process", About: "SIGKILL, then a restart with the same disk",
		strike: kill},
	{Name: "restart", family: "process", About: "SIGTERM, then a restart",
		strike: terminate},
	{Name: "freeze", family: "process", About: "SIGSTOP, then SIGCONT",
		strike: freeze},
	{Name: "stutter", family: "process", About: "freezes again and again, each time for about a lease",
		strike: stutter},
	{Name: "power-cut", family: "process", About: "death in the middle of syncs, losing unsynced writes",
		strike: cutPower},
	{Name: "old-disk", family: "disk", About: "a restart with an earlier copy of the disk",
		badDisk: true, strike: oldDisk},
	{Name: "empty-disk", family: "disk", About: "a restart with no data",
		badDisk: true, strike: emptyDisk},
	{Name: "corrupt-disk", family: "disk", About: "a restart with a damaged file; emptied when refused, or at the end",
		badDisk: true, strike: corruptDisk},
	{Name: "slow-disk", family: "disk", About: "syncs take 150 ms",
		strike: setting(func(s *fault.State, on bool) { s.SyncDelay = when(on, 150*time.Millisecond) })},
	{Name: "stalled-disk", family: "disk", About: "no write or sync returns",
		strike: setting(func(s *fault.State, on bool) { s.Stalled = on })},
	{Name: "low-space", family: "disk", About: "the disk reports no free space, but takes writes",
		strike: setting(func(s *fault.State, on bool) { s.LowSpace = on })},
	{Name: "full-disk", family: "disk", About: "writes fail with ENOSPC",
		strike: setting(func(s *fault.State, on bool) { s.LowSpace, s.Full = on, on })},
	{Name: "failing-sync", family: "disk", About: "syncs fail, and drop their data",
		strike: fatal(setting(func(s *fault.State, on bool) { s.FailSyncs = on }))},
	{Name: "partition", family: "network", About: "cut off from the other nodes, but not from clients",
		strike: partition},
	{Name: "deaf", family: "network", About: "one-way cut: sends, but hears no other node",
		strike: deafen},
	{Name: "mute", family: "network", About: "one-way cut: hears, but no other node hears it",
		strike: mute},
	{Name: "partial-cut", family: "network", About: "cut off from about half of the other nodes",
		strike: cutSome},
	{Name: "delay", family: "network", About: "frames take 50 to 150 ms each way",
		strike: degrade(fault.Link{Delay: 50 * time.Millisecond, Jitter: 100 * time.Millisecond})},
	{Name: "loss", family: "network", About: "30% of frames vanish each way",
		strike: degrade(fault.Link{Loss: 0.3})},
	{Name: "data-cut", family: "network", About: "heartbeats pass, and nothing else, one way or both",
		strike: cutData},
	{Name: "small-mtu", family: "network", About: "messages of over 1,500 bytes vanish, while some writes are larger",
		strike: shrinkMTU},
	{Name: "kind-loss", family: "network", About: "a few kinds of message vanish, such as acknowledgements",
		strike: loseKinds},
	{Name: "client-cut", family: "network", About: "cut off from some clients, but not from other nodes",
		reach: clientsOf, strike: spoilClients(fault.ClientLink{Requests: held, Replies: held})},
	{Name: "client-one-way", family: "network", About: "some clients' requests do not arrive, or their replies do not",
		reach: clientsOf, strike: spoilClients(fault.ClientLink{Requests: held}, fault.ClientLink{Replies: held})},
	{Name: "client-delay", family: "network", About: "some clients' requests or replies take 50 to 450 ms",
		reach: clientsOf, strike: spoilClients(fault.ClientLink{Requests: lagging}, fault.ClientLink{Replies: lagging})},
	{Name: "client-reset", family: "network", About: "some clients' connections are reset, in mid-request or mid-reply",
		reach: clientsOf, strike: spoilClients(fault.ClientLink{ResetOdds: 0.1})},
	{Name: "clock-ahead", family: "clock", About: "the wall clock jumps an hour forward",
		strike: skew(time.Hour)},
	{Name: "clock-behind", family: "clock", About: "the wall clock jumps an hour back",
		strike: skew(-time.Hour)},

	{Name: "kill-majority", family: "process", About: "three peers of an ensemble are killed",
		reach: majority, silences: true, strike: kill},
	{Name: "freeze-majority", family: "process", About: "three peers of an ensemble are frozen",
		reach: majority, silences: true, strike: freeze},
	{Name: "isolate-majority", family: "network", About: "three peers of an ensemble are each cut off",
		reach: majority, silences: true, strike: isolate},
	{Name: "split", family: "network", About: "three peers of an ensemble are cut off together",
		reach: majority, strike: partition},
	{Name: "wrong-time", family: "clock", About: "up to three peers of an ensemble share a time an hour out, and are cut off together",
		reach: majority, strike: shareWrongTime},
	{Name: "amnesia", family: "disk", About: "three peers take writes alone; one gets an old disk, and two are cut off",
		reach: majority, badDisk: true, strike: amnesia},
	{Name: "blackout", family: "process", About: "a power cut on every node",
		reach: everyone, silences: true, strike: cutPower},
	{Name: "restart-beside-dead", family: "process", About: "two peers of an ensemble are dead, and a third is killed again and again; it must serve",
		reach: majority, alone: true, strike: restartBesideDead},
	{Name: "move-beside-dead", family: "process", About: "one peer of an ensemble is dead, one is drained, and a third reboots meanwhile; it must serve",
		reach: majority, alone: true, strike: moveBesideDead},
	{Name: "blackout-one-short", family: "process", About: "a power cut on every node, and one stays away; with --resume-after, the rest must serve",
		reach: everyone, alone: true, strike: blackoutOneShort},
	{Name: "random-cuts", family: "network", About: "a quarter of all links are cut, each direction by itself",
		reach: everyone, strike: shred},
	{Name: "bad-network", family: "network", About: "5% loss and 5 to 25 ms of delay between all nodes", reach: everyone,
		strike: degrade(fault.Link{Loss: 0.05, Delay: 5 * time.Millisecond, Jitter: 20 * time.Millisecond})},
	{Name: "slow-gossip", family: "network", About: "all gossip takes 3 s, and 20% of it vanishes",
		reach: everyone, strike: setting(func(s *fault.State, on bool) { s.Gossip = when(on, fault.Link{Loss: 0.2, Delay: 3 * time.Second}) })},
	{Name: "overload", family: "pressure", About: "clients send more writes than the cluster can take",
		reach: nobody, strike: overload},
	rebalance,
}, lagKinds()...)

var rebalance = &Kind{Name: "rebalance", family: "pressure", About: "a node is added or removed, and peers move", reach: nobody, strike: resize}

// KindsNamed looks faults up by name.
func KindsNamed(names ...string) (kinds []*Kind, err error) {
	all := slices.Concat(Kinds, GatewayKinds)
	for _, name := range names {
		i := slices.IndexFunc(all, func(k *Kind) bool { return k.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no fault called %q: tutti chaos --help lists them", name)
		}
		kinds = append(kinds, all[i])
	}
	return kinds, nil
}

// MarshalText implements encoding.TextMarshaler.
func (k *Kind) MarshalText() ([]byte, error) { return []byte(k.Name), nil }

func when[T any](on bool, v T) (zero T) {
	if on {
		return v
	}
	return zero
}
