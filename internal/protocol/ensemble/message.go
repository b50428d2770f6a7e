package ensemble

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Mark says which state a peer holds: the epoch it was last sealed in, and its last seq.
// Equal marks mean equal keys. The zero Mark means no state at all.
type Mark struct {
	Epoch quorum.Epoch
	Seq   table.Seq
}

// IsZero reports whether the peer has never been sealed, or has been retired since.
func (m Mark) IsZero() bool { return m.Epoch.IsZero() }

// Less orders marks by epoch first: a later seal outranks any number of older writes.
func (m Mark) Less(o Mark) bool {
	return m.Epoch.Less(o.Epoch) || m.Epoch == o.Epoch && cmp.Less(m.Seq, o.Seq)
}

// Append encodes m.
func (m Mark) Append(b []byte) []byte { return codec.AppendUint(m.Epoch.Append(b), m.Seq) }

// ReadMark decodes what Mark.Append wrote.
func ReadMark(r *codec.Reader) Mark { return Mark{quorum.ReadEpoch(r), table.Seq(r.Uint())} }

// Kind is the type of a message.
type Kind uint8

const (
	// Poll asks whether a peer would promise, and changes nothing. Willing or Unwilling answers.
	Poll Kind = iota
	Willing
	Unwilling
	// Prepare asks for a Promise; Confirm asks, once there are enough, whether it still stands.
	Prepare
	Promise
	Confirm
	Confirmed
	// Fetch asks the promiser with the highest mark for what the candidate lacks; State answers.
	// With no epoch, it asks for the state that will prove its sender (vouched.go).
	Fetch
	State
	// Seal describes the leader's state, with the reply to a Pull if there was one. It is also
	// the leader's empty message, with which it starts rounds. Ack or Pull answers.
	Seal
	Pull
	// Write carries one write. Ack or Gap answers. A Gap with no Seq answers a seal whose Pull must wait.
	// Writes travel as a WriteMessage, and most acknowledgements as an AckMessage. Probes take this form.
	Write
	Ack
	Gap
	// Refuse answers a request whose epoch is too low, or that reached a retired peer.
	Refuse
	// Query asks a leader whether it still holds an epoch; Release says that it does not.
	Query
	Release
	// Stand asks the peer with the highest mark to stand at once, in place of one that is behind it.
	Stand
	// Reach asks a follower to probe a member that the leader gets nowhere with; Reached says how that goes.
	Reach
	Reached
	// SitsOut answers a Seal for which an unproven peer has no room, so that the leader may vouch for it all the same.
	SitsOut
	// Cramped answers a Seal for which a peer has no room beside its old state. Passed then says what is committed.
	Cramped
	Passed
	kinds
)

func (k Kind) String() string {
	return [...]string{"poll", "willing", "unwilling", "prepare", "promise", "confirm", "confirmed", "fetch",
		"state", "seal", "pull", "write", "ack", "gap", "refuse", "query", "release", "stand", "reach", "reached", "sits-out",
		"cramped", "passed"}[k]
}

// Message is anything that one peer of an ensemble says to another. Which fields a kind uses
// is given by the table below.
type Message struct {
	Kind     Kind
	Ensemble quorum.EnsembleID
	// View is the sender's (F4). Its lists are left out when the receiver is thought to have them.
	View quorum.View
	// Epoch is the candidate's or leader's, in both directions.
	Epoch quorum.Epoch

	// Boot and Proven describe the sender of an answer or a poll, and Count is its lease generation.
	Boot   quorum.Boot
	Proven bool
	Count  uint64

	// Round and Seq say how far the leader was when it spoke; an Ack echoes them. A
	// candidate numbers its rounds of Confirm in the same way.
	Round uint64
	Seq   table.Seq
	// Changes is the write with that Seq.
	Changes []table.Entry
	// Vouch is the boot of the receiver that becomes proven by accepting this seal, or whose
	// promise is to be confirmed.
	Vouch quorum.Boot
	// Serial numbers the seals of an epoch. A Pull echoes the last one that its sender has seen.
	Serial uint64

	// Promised is the sender's highest promise, and Leader the epoch that it follows.
	Promised, Leader quorum.Epoch
	// Released is an epoch that its leader has given up.
	Released quorum.Epoch
	// Heir is the peer that should stand next, if any.
	Heir quorum.NodeID
	// Member is the one to reach, and Finding what a follower has to say of it.
	Member  quorum.NodeID
	Finding Finding
	// Consent is in a vote.
	Consent Consent

	Mark Mark
	Timing
	// Summary describes the sender's keys.
	Summary repair.Summary
	// Request and Reply are one step of a repair. Urgent is set when the ensemble is waiting for the
	// repair, which must then not be throttled.
	Request repair.Request
	Reply   repair.Reply
	Urgent  bool
}

// Timing is what a message says of the elapsed clock.
type Timing struct {
	// Elapsed is the sender's reading of the elapsed clock. It goes with Mark, or with the leader's keys as of Seq.
	Elapsed elapsed.Time
	// LeadersClock is in a seal. It goes with the odometer of the leader's node.
	LeadersClock elapsed.Clock
}

type fields uint16

const (
	fSender fields = 1 << iota // Boot, Proven, Count
	fRound                     // Round, Seq
	fChanges
	fVouch
	fSerial
	fPromised // Promised, Leader
	fReleased // Released, Heir
	fMark
	fSummary
	fRequest
	fReply // Reply, Urgent
	fConsent
	fMember // Member, Finding
	fElapsed
	fLeadersClock
)

var fieldsOf = [kinds]fields{
	Poll:      fSender | fReleased,
	Willing:   fSender | fPromised | fMark | fElapsed | fSummary | fConsent,
	Unwilling: fPromised,
	Prepare:   fReleased,
	Promise:   fSender | fMark | fElapsed | fSummary | fConsent,
	Confirm:   fRound | fVouch,
	Confirmed: fSender | fRound,
	Fetch:     fRequest,
	State:     fMark | fElapsed | fSummary | fReply,
	Seal:      fRound | fVouch | fSerial | fElapsed | fLeadersClock | fSummary | fReply,
	Pull:      fSerial | fRequest,
	Write:     fRound | fChanges | fElapsed,
	Ack:       fSender | fRound,
	Gap:       fRound,
	Refuse:    fPromised,
	Query:     fPromised,
	Release:   fReleased,
	Reach:     fMember,
	Reached:   fMember,
	SitsOut:   fSender | fRound,
	Passed:    fMark | fSummary,
}

// clock returns a copy of the sender's elapsed clock, for a message that has just arrived.
func (m *Message) clock(env *Env) elapsed.Clock { return elapsed.Copy(m.Elapsed, env.Mileage) }

// HasLists reports whether the message carries its view whole.
func (m *Message) HasLists() bool { return len(m.View.Old)+len(m.View.New) > 0 }

// Append encodes m.
func (m *Message) Append(b []byte) []byte {
	b = codec.AppendInt(codec.AppendUint(b, m.Kind), m.Ensemble)
	if b = codec.AppendBool(b, m.HasLists()); m.HasLists() {
		b = m.View.Append(b)
	} else {
		b = codec.AppendUint(b, m.View.Version)
	}
	b = m.Epoch.Append(b)
	f := fieldsOf[m.Kind]
	if f&fSender != 0 {
		b = codec.AppendUint(codec.AppendBool(codec.AppendFixed(b, m.Boot), m.Proven), m.Count)
	}
	if f&fRound != 0 {
		b = codec.AppendUint(codec.AppendUint(b, m.Round), m.Seq)
	}
	if f&fChanges != 0 {
		b = appendEntries(b, m.Changes)
	}
	if f&fVouch != 0 {
		b = codec.AppendFixed(b, m.Vouch)
	}
	if f&fSerial != 0 {
		b = codec.AppendUint(b, m.Serial)
	}
	if f&fPromised != 0 {
		b = m.Leader.Append(m.Promised.Append(b))
	}
	if f&fConsent != 0 {
		b = m.Consent.append(b)
	}
	if f&fReleased != 0 {
		b = codec.AppendFixed(m.Released.Append(b), m.Heir)
	}
	if f&fMember != 0 {
		b = codec.AppendUint(codec.AppendFixed(b, m.Member), m.Finding)
	}
	if f&fMark != 0 {
		b = m.Mark.Append(b)
	}
	if f&fElapsed != 0 {
		b = codec.AppendUint(b, uint64(m.Elapsed))
	}
	if f&fLeadersClock != 0 {
		b = m.LeadersClock.Append(b)
	}
	if f&fSummary != 0 {
		b = m.Summary.Append(b)
	}
	if f&fRequest != 0 {
		b = m.Request.Append(b)
	}
	if f&fReply != 0 {
		b = codec.AppendBool(m.Reply.Append(b), m.Urgent)
	}
	return b
}

// Read decodes into m what Append wrote. Keys and values alias the input, and Changes
// reuses m's old slice.
func (m *Message) Read(r *codec.Reader) {
	*m = Message{Changes: m.Changes[:0]}
	m.Kind, m.Ensemble = Kind(r.UintUpTo(int(kinds)-1)), meta.ReadEnsembleID(r)
	if r.Bool() {
		m.View = quorum.ReadView(r)
	} else {
		m.View.Version = quorum.Version(r.Uint())
	}
	m.Epoch = quorum.ReadEpoch(r)
	f := fieldsOf[m.Kind]
	if f&fSender != 0 {
		m.Boot, m.Proven, m.Count = quorum.Boot(r.Fixed()), r.Bool(), r.Uint()
	}
	if f&fRound != 0 {
		m.Round, m.Seq = r.Uint(), table.Seq(r.Uint())
	}
	if f&fChanges != 0 {
		m.Changes = readEntries(r, m.Changes)
	}
	if f&fVouch != 0 {
		m.Vouch = quorum.Boot(r.Fixed())
	}
	if f&fSerial != 0 {
		m.Serial = r.Uint()
	}
	if f&fPromised != 0 {
		m.Promised, m.Leader = quorum.ReadEpoch(r), quorum.ReadEpoch(r)
	}
	if f&fConsent != 0 {
		m.Consent = readConsent(r)
	}
	if f&fReleased != 0 {
		m.Released, m.Heir = quorum.ReadEpoch(r), quorum.NodeID(r.Fixed())
	}
	if f&fMember != 0 {
		m.Member, m.Finding = quorum.NodeID(r.Fixed()), Finding(r.UintUpTo(int(findings)-1))
	}
	if f&fMark != 0 {
		m.Mark = ReadMark(r)
	}
	if f&fElapsed != 0 {
		m.Elapsed = elapsed.Time(r.Uint())
		r.Require(m.Elapsed >= 0)
	}
	if f&fLeadersClock != 0 {
		m.LeadersClock = elapsed.ReadClock(r)
	}
	if f&fSummary != 0 {
		m.Summary = repair.ReadSummary(r)
	}
	if f&fRequest != 0 {
		m.Request = repair.ReadRequest(r)
	}
	if f&fReply != 0 {
		m.Reply = repair.ReadReply(r)
		m.Urgent = r.Bool()
	}
}

func (m *Message) String() string {
	s := fmt.Sprintf("%v ensemble=%d v%d %v", m.Kind, m.Ensemble, m.View.Version, m.Epoch)
	f := fieldsOf[m.Kind]
	if f&fRound != 0 {
		s += fmt.Sprintf(" round=%d seq=%d", m.Round, m.Seq)
	}
	if f&fSender != 0 {
		s += fmt.Sprintf(" proven=%t", m.Proven)
	}
	if f&fMember != 0 {
		s += fmt.Sprintf(" member=%v finding=%d", m.Member, m.Finding)
	}
	if f&fMark != 0 {
		s += fmt.Sprintf(" mark=%v/%d", m.Mark.Epoch, m.Mark.Seq)
	}
	if m.IsRepairStep() {
		keys, _ := m.Reply.Size()
		s += fmt.Sprintf(" questions=%d answered=%d differ=%d copied=%d", len(m.Request.Questions), m.Reply.Answered, len(m.Reply.Differences), keys)
	}
	return s
}

// IsRepairStep reports whether the message carries a request or a reply of a repair. Handling one
// may take as long as handling a thousand writes.
func (m *Message) IsRepairStep() bool { return len(m.Request.Questions) > 0 || m.Reply.Answered > 0 }

func appendEntries(b []byte, entries []table.Entry) []byte {
	// Growing step by step would copy a large write several times, under a lane's lock.
	b = slices.Grow(b, sizeOf(entries))
	b = codec.AppendUint(b, len(entries))
	for i := range entries {
		b = entries[i].Append(b)
	}
	return b
}

func readEntries(r *codec.Reader, into []table.Entry) []table.Entry {
	for n := r.Count(4); n > 0 && r.Err() == nil; n-- {
		into = append(into, table.Entry{})
		e := &into[len(into)-1]
		e.Read(r)
		r.Require(e.Fits())
	}
	return into
}
