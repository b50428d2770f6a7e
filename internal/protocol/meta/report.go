package meta

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// MaxNodes bounds the lists of nodes in messages.
const MaxNodes = 1 << 14

// Report is what a node tells the root. Reports may be lost, repeated or late: a node
// keeps sending one until its metadata shows the effect, and sends none when all is well.
type Report struct {
	// Leads lists the ensembles that the node leads and whose records are out of date.
	Leads []Lead
	// Offers lists the hot ensembles that it would like others to lead.
	Offers []Offer
	// Silent lists the neighbours that it cannot hear and that are not yet recorded as down.
	Silent quorum.List
	// Lost lists the nodes that it knows to be gone for good and that are not yet recorded so.
	Lost quorum.List
	// RoomChanged says that the node's own record is wrong about Overfull.
	RoomChanged, Overfull bool
	// Room is zero unless the node's own record is far out about that.
	Room Room
	// AsideChanged says the same of Aside.
	AsideChanged, Aside bool
	// Versions is zero unless the node's own record is wrong about them.
	Versions compat.Standing
}

// Lead is a leader's report on one ensemble.
type Lead struct {
	Ensemble quorum.EnsembleID
	Epoch    quorum.Epoch
	// Installed is the version of the learning or joint view that is installed, or zero.
	Installed quorum.Version
	// Stalled is the version of one whose added peer has long got nowhere, or zero.
	Stalled quorum.Version
	// Founder is that peer, if the view is a founding one. Any member may report it, with no Epoch,
	// since such a view has no leader until all have voted.
	Founder quorum.NodeID
}

// Offer asks for another preferred leader, unless the ensemble's record has changed since revision Seen.
type Offer struct {
	Ensemble quorum.EnsembleID
	Seen     Revision
	To       quorum.NodeID
}

// Empty reports whether there is nothing to record.
func (r Report) Empty() bool {
	return len(r.Leads)+len(r.Offers)+len(r.Silent)+len(r.Lost) == 0 && !r.RoomChanged && !r.AsideChanged && r.Room == Room{} && r.Versions == compat.Standing{}
}

// Append encodes r.
func (r Report) Append(b []byte) []byte {
	b = codec.AppendBool(codec.AppendBool(b, r.RoomChanged), r.Overfull)
	b = r.Versions.Append(codec.AppendBool(codec.AppendBool(b, r.AsideChanged), r.Aside))
	b = codec.AppendUint(r.Lost.Append(r.Silent.Append(b)), len(r.Leads))
	for _, l := range r.Leads {
		b = codec.AppendUint(l.Epoch.Append(codec.AppendInt(b, l.Ensemble)), l.Installed)
		b = codec.AppendFixed(codec.AppendUint(b, l.Stalled), l.Founder)
	}
	b = codec.AppendUint(b, len(r.Offers))
	for _, o := range r.Offers {
		b = codec.AppendFixed(codec.AppendUint(codec.AppendInt(b, o.Ensemble), o.Seen), o.To)
	}
	return r.Room.append(b)
}

// ReadReport decodes what Report.Append wrote.
func ReadReport(r *codec.Reader) Report {
	const smallestLead, smallestOffer = 20, 10
	rep := Report{RoomChanged: r.Bool(), Overfull: r.Bool(), AsideChanged: r.Bool(), Aside: r.Bool(),
		Versions: compat.ReadStanding(r), Silent: quorum.ReadList(r, MaxNodes), Lost: quorum.ReadList(r, MaxNodes)}
	for range r.Count(smallestLead) {
		rep.Leads = append(rep.Leads, Lead{ReadEnsembleID(r), quorum.ReadEpoch(r), quorum.Version(r.Uint()), quorum.Version(r.Uint()), quorum.NodeID(r.Fixed())})
	}
	for range r.Count(smallestOffer) {
		rep.Offers = append(rep.Offers, Offer{ReadEnsembleID(r), Revision(r.Uint()), quorum.NodeID(r.Fixed())})
	}
	rep.Room = readRoom(r)
	return rep
}
