package participant

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A Message is how ensembles settle a part whose coordinator has gone. It is a kv.Op for the ensemble that gets it,
// and its answer is sent once that is committed. Nobody remembers a message: one that is lost is made again from the
// entry that is still there. So any may be lost, repeated or late.
type Message struct {
	Kind Kind
	Part basket.Settlement
	// From made the message, and Via, unless it is zero, has passed it on. To is zero unless it is an answer.
	From, Via, To quorum.NodeID

	answer Kind
}

// Kind is what a Message says.
type Kind uint8

const (
	silence Kind = iota
	// Ask goes to the home, which drops the ticket unless the part is committed.
	Ask
	// Apply and Release go to the part's slot.
	Apply
	Release
	// Applied goes to the home, which forgets a commit once it has this of every part.
	Applied
	// Discharge is the answer to that once the commit is forgotten. The part's remnant is then deleted.
	Discharge
	// applyReply stands for an Apply that has a Reply, between nodes of cluster version 4.
	applyReply
)

// Overdue returns the messages for a committed entry that IsUnsettled, and has been for too long.
func Overdue(e table.Entry) (messages []Message) {
	if note, isPart := e.PartNote(); isPart {
		return []Message{{Kind: Ask, Part: basket.Settlement{Part: basket.ReadPartNote(note).Part}}}
	}
	if note, isRemnant := e.RemnantNote(); isRemnant {
		return []Message{{Kind: Applied, Part: basket.Settlement{Part: basket.ReadPartNote(note).Part}}}
	}
	for _, p := range CommittedParts(e) {
		messages = append(messages, Message{Kind: Apply, Part: p})
	}
	return messages
}

// CommittedParts returns the parts that a commit's entry lists, and none for any other entry.
func CommittedParts(e table.Entry) (parts []basket.Settlement) {
	if note, isCommit := e.CommitNote(); isCommit {
		commit := basket.ReadCommitNote(note)
		for i := range commit.Parts {
			parts = append(parts, commit.Settlement(i))
		}
	}
	return parts
}

// Slot returns where the message goes.
func (m *Message) Slot() int {
	if m.Kind == Ask || m.Kind == Applied {
		return m.Part.Home
	}
	return m.Part.Slot
}

// Run implements kv.Op.
func (m *Message) Run(tx *kv.Txn) {
	m.answer = silence
	tx.Urge(kv.Settling)
	switch m.Kind {
	case Apply:
		m.answer = Applied
		ApplyPart(tx, m.Part)
		return
	case Release:
		ReleasePart(tx, m.Part.Part)
		return
	case Discharge:
		marks.RemnantsOf(tx).Delete(m.Part.ID[:])
		return
	}
	decisions, id := marks.DecisionsOf(tx), m.Part.ID[:]
	fate, note := decisions.Fate(id, m.Part.Generation)
	commit := basket.ReadCommitNote(note)
	switch listed := slices.IndexFunc(commit.Parts, func(p basket.CommittedPart) bool { return p.PartID == m.Part.PartID }); {
	case fate == marks.Lost:
		// The request may have been acknowledged, or refused. Its marks stay until there is a Verdict.
	case m.Kind == Ask && listed >= 0:
		m.answer, m.Part = Apply, commit.Settlement(listed)
	case m.Kind == Ask:
		m.answer = Release
		Close(tx, m.Part.Attempt)
		marks.NeedQuorum(tx)
	case fate == marks.Uncommitted:
		m.answer = Discharge
	case listed >= 0 && len(commit.Parts) == 1:
		decisions.Forget(id, m.Part.Generation)
	case listed >= 0:
		commit.Parts = slices.Delete(commit.Parts, listed, listed+1)
		decisions.Commit(id, commit.AppendNote(nil))
	}
}

// Answer returns the message to send once the last Run is committed, if any.
func (m *Message) Answer() (Message, bool) {
	return Message{Kind: m.answer, Part: m.Part, To: m.From}, m.answer != silence
}

// Append encodes m.
func (m *Message) Append(b []byte) []byte {
	kind, part := m.Kind, m.Part
	if kind != Apply {
		part.Reply = nil
	} else if len(part.Reply) > 0 {
		kind = applyReply
	}
	b = part.Append(codec.AppendUint(b, kind))
	return codec.AppendFixed(codec.AppendFixed(codec.AppendFixed(b, m.From), m.Via), m.To)
}

// ReadMessage decodes what Message.Append wrote.
func ReadMessage(r *codec.Reader) Message {
	m := Message{Kind: Kind(r.UintUpTo(int(applyReply)))}
	if m.Part = basket.ReadSettlement(r, func() bool { return m.Kind == applyReply }); m.Kind == applyReply {
		m.Kind = Apply
	}
	m.From, m.Via, m.To = quorum.NodeID(r.Fixed()), quorum.NodeID(r.Fixed()), quorum.NodeID(r.Fixed())
	r.Require(m.Kind != silence)
	return m
}
