// Package meta is the cluster's metadata: the records that the root decides and gossip
// spreads, and the rule by which they merge.
package meta

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Revision is the seq of the root commit that last changed a record. The records that
// init hands out, before there is a root, have revision zero.
type Revision uint64

// ClusterID tells clusters apart. It is random, and zero means none yet.
type ClusterID uint64

func (id ClusterID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Secret keys the hashes of the cluster's keys and values (kv.Hasher). It is random, is made at init,
// and never changes. It is no credential, but only the nodes may learn it.
type Secret [32]byte

// String keeps the secret out of logs.
func (Secret) String() string { return "(secret)" }

// ReadSecret decodes a secret that codec.AppendBytes wrote.
func ReadSecret(r *codec.Reader) (s Secret) {
	b := r.Bytes()
	r.Require(len(b) == len(s))
	copy(s[:], b)
	return s
}

// Record is a *Cluster, a *Node, an *Ensemble or *Users. Records are never deleted, and never
// modified once they are in a State: to change one, copy it.
type Record interface {
	// Key names the record, among the root's keys and on disk.
	Key() []byte
	revision() *Revision
	appendBody(b []byte) []byte
	readBody(r *codec.Reader)
}

// Cluster is the one record of settings.
type Cluster struct {
	Revision Revision
	ID       ClusterID
	Secret   Secret
	// Ensembles, Peers and Lease are fixed at init. If losses leave fewer nodes than Peers, every node
	// is a peer of every ensemble.
	Ensembles, Peers int
	Lease            time.Duration
	// Generation is the one in which ensembles are founded: above zero after a restore.
	Generation uint32
	// Restoring names the backup that is being loaded, and is zero once that is complete.
	// Until then every client is refused.
	Restoring uint64
	// HealAfter is how long a node may be down before its peers are replaced; zero is for ever.
	HealAfter time.Duration
	// ResumeAfter is how long an ensemble whose peers have restarted waits for the last of them,
	// before it elects without that one; zero is for ever.
	ResumeAfter time.Duration
	// ResumeTurningOff is set from when ResumeAfter becomes zero until every node is known to have that
	// on its disk. Until then, the nodes that have not heard could still resume together with old disks.
	ResumeTurningOff bool
	// ResumeWithMajority lets a majority of restarted peers elect, unless a disk among them is known to be old.
	// MajorityTurningOff is to it what ResumeTurningOff is to ResumeAfter.
	ResumeWithMajority, MajorityTurningOff bool
	// MaxMoves is how many ensembles may be changing their views at once; zero picks a default.
	MaxMoves int
	Zoning
	// Nodes use the formats of Version, and no release may run that does not know Required. They differ, with
	// Required ahead, only while an upgrade is being finalized.
	Version, Required compat.Version
	Feeds             Feeds
	// RemovedFeeds has their names, with spaces between. It needs version 4.
	RemovedFeeds string
}

// Apply brings a node's gate up to the cluster's versions.
func (c *Cluster) Apply(g *compat.Gate) error {
	if err := g.Stamp(c.Required); err != nil {
		return err
	}
	return g.Use(c.Version)
}

// NodeState is where a node is in its life.
type NodeState uint8

const (
	// Active nodes may be given peers.
	Active NodeState = iota
	// Draining nodes are having their peers moved away, and stay in the cluster.
	Draining
	// Leaving nodes are draining, and are removed when they hold nothing.
	Leaving
	// Lost nodes are leaving, and their disks are gone: elections count them as empty.
	Lost
	// Removed nodes are refused for ever.
	Removed
)

func (s NodeState) String() string {
	return [...]string{"active", "draining", "leaving", "lost", "removed"}[s]
}

// Node is the record of one node.
type Node struct {
	Revision   Revision
	ID         quorum.NodeID
	Name, Zone string
	// The advertised HOST:PORT for clients, for other nodes, and for operators.
	ClientAddr, PeerAddr, HTTPAddr string
	State                          NodeState
	// ReplacementState is Draining or Leaving if the node was lost in that state. A node that
	// then joins under its name starts so, because the operator's command was about the machine.
	ReplacementState NodeState
	// Down is set while neither the node's neighbours nor the root can hear it. It guides
	// routing and placement, never safety.
	Down bool
	// Overfull is set while the node says that it has no room for another peer's keys.
	Overfull bool
	// Shunned is set while no move is planned onto the node, because one has lately stood still there.
	Shunned bool
	// Awaited is set while a rebalance is to go on when the node is back, since moves onto it were called off.
	Awaited bool
	// Aside is set while the node says that it is set aside as slow.
	Aside bool
	// Displaced is set once its peers have been moved away in the loss of its zone, and until it is given peers again.
	Displaced bool
	// Gathers is set while an operator's choice of the node as a leader stands, however busy that makes it.
	Gathers bool
	// Room is as the node has last reported, and zero if it has no limit.
	Room Room
	// Versions is as the node has last reported. It is below compat.Base until the node has run a release that knows that.
	Versions compat.Standing
}

// Room is roughly how many bytes of keys a node can take before it is full, and how many each of its peers needs on average.
// Neither changes much as peers come and go.
type Room struct{ Limit, PerPeer int64 }

// IsMeasured reports whether the node has said how large its peers are. PerPeer is at least 1 once it has.
func (room Room) IsMeasured() bool { return room.PerPeer > 0 }

func (room Room) append(b []byte) []byte {
	return codec.AppendInt(codec.AppendInt(b, room.Limit), room.PerPeer)
}

func readRoom(r *codec.Reader) Room {
	return Room{Limit: r.Int(), PerPeer: r.Int()}
}

// Ensemble is the record of one ensemble, or of the root.
type Ensemble struct {
	Revision Revision
	ID       quorum.EnsembleID
	View     quorum.View
	// Leader is the highest epoch that has been reported to lead.
	Leader quorum.Epoch
	// Preferred is the peer that should lead whenever it is fit to.
	Preferred quorum.NodeID
	// Target is the list that the root is moving the ensemble to, or empty if there is no plan.
	Target quorum.List
	// Closed is set from a restore or a loss of its data until an operator lets clients in.
	Closed bool
}

const (
	clusterTag  = 'c'
	nodeTag     = 'n'
	ensembleTag = 'e'
	usersTag    = 'u'
	// limitedTag takes the place of usersTag in the body if any user has limits, which then follow the list.
	limitedTag = 'U'
	// closedTag takes the place of ensembleTag in the body of a closed ensemble's record, but not in its key.
	closedTag = 'E'
	// versionedTag likewise takes the place of clusterTag, and is followed by the versions. Older releases stored bodies without it.
	versionedTag = 'C'
	// zonedTag is versionedTag with the Zoning, and whether a majority resumes, after the versions.
	zonedTag = 'Z'
	// feedsTag and the Feeds come before any of those three.
	feedsTag = 'F'
	// removedTag and the RemovedFeeds come before that.
	removedTag = 'R'
)

// Key implements Record.
func (c *Cluster) Key() []byte { return []byte{clusterTag} }

// Key implements Record.
func (n *Node) Key() []byte { return binary.BigEndian.AppendUint64([]byte{nodeTag}, uint64(n.ID)) }

// Key implements Record.
func (e *Ensemble) Key() []byte {
	return binary.BigEndian.AppendUint32([]byte{ensembleTag}, uint32(e.ID))
}

func (c *Cluster) revision() *Revision  { return &c.Revision }
func (n *Node) revision() *Revision     { return &n.Revision }
func (e *Ensemble) revision() *Revision { return &e.Revision }

// RevisionOf returns the revision of a record.
func RevisionOf(rec Record) Revision { return *rec.revision() }

// AppendRecord encodes a record as of the given revision.
func AppendRecord(b []byte, rec Record, at Revision) []byte {
	return codec.AppendUint(rec.appendBody(b), at)
}

// ReadRecord decodes what AppendRecord wrote. The result is meaningless if r has failed.
func ReadRecord(r *codec.Reader) Record {
	var removed, feeds string
	if r.Skip(removedTag) {
		removed = r.Text()
	}
	if r.Skip(feedsTag) {
		feeds = r.Text()
	}
	rec := readRecord(r)
	c, isCluster := rec.(*Cluster)
	if r.Require(isCluster || removed+feeds == ""); isCluster {
		c.RemovedFeeds, c.Feeds = removed, Feeds(feeds)
	}
	return rec
}

func readRecord(r *codec.Reader) Record {
	var rec Record
	switch tag := r.Byte(); tag {
	case nodeTag:
		rec = new(Node)
	case usersTag:
		rec = new(Users)
	case limitedTag:
		users := new(Users)
		users.readLimited(r)
		users.Revision = Revision(r.Uint())
		return users
	case ensembleTag, closedTag:
		rec = &Ensemble{Closed: tag == closedTag}
	case versionedTag, zonedTag:
		c := &Cluster{Version: max(compat.Version(r.Byte()), compat.Base), Required: max(compat.Version(r.Byte()), compat.Base)}
		if rec = c; tag == zonedTag {
			c.Zoning = Zoning{PeersIn: Quotas(r.Text()), LeadersIn: r.Text()}
			c.ResumeWithMajority, c.MajorityTurningOff = r.Bool(), r.Bool()
		}
	default:
		r.Require(tag == clusterTag)
		rec = &Cluster{Version: compat.Base, Required: compat.Base}
	}
	rec.readBody(r)
	*rec.revision() = Revision(r.Uint())
	return rec
}

func (c *Cluster) appendBody(b []byte) []byte {
	if c.RemovedFeeds != "" {
		b = codec.AppendBytes(append(b, removedTag), c.RemovedFeeds)
	}
	if c.Feeds != "" {
		b = codec.AppendBytes(append(b, feedsTag), c.Feeds)
	}
	if c.Zoning == (Zoning{}) && !c.ResumeWithMajority && !c.MajorityTurningOff {
		b = append(b, versionedTag, byte(c.Version), byte(c.Required))
	} else {
		b = append(b, zonedTag, byte(c.Version), byte(c.Required))
		b = codec.AppendBytes(codec.AppendBytes(b, string(c.PeersIn)), c.LeadersIn)
		b = codec.AppendBool(codec.AppendBool(b, c.ResumeWithMajority), c.MajorityTurningOff)
	}
	b = codec.AppendBytes(codec.AppendFixed(b, c.ID), c.Secret[:])
	b = codec.AppendUint(codec.AppendUint(b, c.Ensembles), c.Peers)
	b = codec.AppendUint(codec.AppendInt(b, c.Lease), c.Generation)
	b = codec.AppendUint(codec.AppendInt(b, c.HealAfter), c.MaxMoves)
	resumeAfter := c.ResumeAfter
	if c.ResumeTurningOff {
		resumeAfter = turningOff
	}
	return codec.AppendInt(codec.AppendUint(b, c.Restoring), resumeAfter)
}

// turningOff takes the place of ResumeAfter in an encoded record that has ResumeTurningOff.
const turningOff time.Duration = -1

func (c *Cluster) readBody(r *codec.Reader) {
	c.ID = ClusterID(r.Fixed())
	c.Secret = ReadSecret(r)
	c.Ensembles, c.Peers = r.UintUpTo(slot.Count), r.UintUpTo(quorum.MaxPeers)
	c.Lease, c.Generation = time.Duration(r.Int()), quorum.ReadGeneration(r)
	c.HealAfter, c.MaxMoves, c.Restoring = time.Duration(r.Int()), r.UintUpTo(slot.Count), r.Uint()
	c.ResumeAfter = time.Duration(r.Int())
	if c.ResumeAfter == turningOff {
		c.ResumeAfter = 0
		c.ResumeTurningOff = true
	}
	r.Require(c.ID != 0 && c.Ensembles > 0 && c.Peers > 0 && c.Lease > 0 && c.HealAfter >= 0 && c.ResumeAfter >= 0)
}

// These are the bits of a node's conditions in its encoded record.
const (
	downBit = 1 << iota
	overfullBit
	shunnedBit
	awaitedBit
	asideBit
	// versionsBit says that the node's versions follow. Older releases stored records without them.
	versionsBit
	displacedBit
	gathersBit
	// roomBit likewise says that its room follows.
	roomBit
)

func (n *Node) conditions() map[int]*bool {
	return map[int]*bool{downBit: &n.Down, overfullBit: &n.Overfull, shunnedBit: &n.Shunned, awaitedBit: &n.Awaited, asideBit: &n.Aside,
		displacedBit: &n.Displaced, gathersBit: &n.Gathers}
}

func (n *Node) appendBody(b []byte) []byte {
	b = codec.AppendFixed(append(b, nodeTag), n.ID)
	for _, s := range []string{n.Name, n.Zone, n.ClientAddr, n.PeerAddr, n.HTTPAddr} {
		b = codec.AppendBytes(b, s)
	}
	b = codec.AppendUint(b, n.ReplacementState)
	conditions, rest := versionsBit, n.Versions.Append(nil)
	if n.Room != (Room{}) {
		conditions, rest = conditions|roomBit, n.Room.append(rest)
	}
	for bit, holds := range n.conditions() {
		if *holds {
			conditions |= bit
		}
	}
	return append(codec.AppendUint(codec.AppendUint(b, n.State), conditions), rest...)
}

func (n *Node) readBody(r *codec.Reader) {
	n.ID = quorum.NodeID(r.Fixed())
	n.Name, n.Zone, n.ClientAddr, n.PeerAddr, n.HTTPAddr = r.Text(), r.Text(), r.Text(), r.Text(), r.Text()
	n.ReplacementState = NodeState(r.UintUpTo(int(Leaving)))
	n.State = NodeState(r.UintUpTo(int(Removed)))
	conditions := r.UintUpTo(2*roomBit - 1)
	for bit, holds := range n.conditions() {
		*holds = conditions&bit != 0
	}
	if conditions&versionsBit != 0 {
		n.Versions = compat.ReadStanding(r)
	}
	if conditions&roomBit != 0 {
		n.Room = readRoom(r)
	}
	r.Require(n.ID != 0)
}

func (e *Ensemble) appendBody(b []byte) []byte {
	tag := byte(ensembleTag)
	if e.Closed {
		tag = closedTag
	}
	b = e.View.Append(codec.AppendInt(append(b, tag), e.ID))
	return e.Target.Append(codec.AppendFixed(e.Leader.Append(b), e.Preferred))
}

func (e *Ensemble) readBody(r *codec.Reader) {
	e.ID, e.View = ReadEnsembleID(r), quorum.ReadView(r)
	e.Leader, e.Preferred = quorum.ReadEpoch(r), quorum.NodeID(r.Fixed())
	e.Target = quorum.ReadList(r, quorum.MaxPeers)
}

// ReadEnsembleID decodes an id that codec.AppendInt wrote.
func ReadEnsembleID(r *codec.Reader) quorum.EnsembleID {
	id := r.Int()
	r.Require(id >= int64(quorum.Root) && id < slot.Count)
	return quorum.EnsembleID(id)
}
