package basket

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A Coordinator sends these commands. Each has a key by which it is routed and its sender's rights are checked, and
// each replies with one string, which is empty unless this says otherwise.
const (
	// OpenCommand, with the request's key and an Opening, replies with a Ruling. It writes nothing. Clauses of that
	// slot may follow. It then checks them at the instant of the ticket, and adds a Vote.
	OpenCommand = "tutti.open"
	// KeepCommand and CloseCommand, with that key and an Attempt, renew its ticket and drop it. They write nothing.
	KeepCommand, CloseCommand = "tutti.keep", "tutti.close"
	// DecideCommand, with that key, a Decision and the clauses of any late part, replies with a Ruling.
	DecideCommand = "tutti.decide"
	// ForgetCommand, with that key and an Attempt, says that all a commit's parts are applied. A later write then deletes it.
	ForgetCommand = "tutti.forget"

	// PrepareCommand, with a key, a Ballot and clauses, replies with a Vote.
	PrepareCommand = "tutti.prepare"
	// CheckCommand is like PrepareCommand, but only reads, to find out whether a clause fails.
	CheckCommand = "tutti.check"
	// LookCommand is like CheckCommand for clauses that only read. Its Vote has Stamps.
	LookCommand = "tutti.look"
	// RenewCommand, with a key and a Part, keeps its marks and its place in the queue. It replies with a bool, which is
	// set while the part's prepare waits to commit. LeaveCommand gives the place up. They write nothing.
	RenewCommand, LeaveCommand = "tutti.renew", "tutti.leave"
	// PositionCommand, with only a key, replies with the last committed seq of its ensemble.
	PositionCommand = "tutti.position"
	// ApplyCommand, with a key and a Settlement, replies with a bool, which is set unless it has left that to the cluster, and
	// with how many of the last parts it has had no room for.
	ApplyCommand = "tutti.apply"
	// DischargeCommand, with a key and a Part, says that all the parts are applied, so that no remnant is needed. It writes nothing.
	DischargeCommand = "tutti.discharge"
	// ReleaseCommand, with a key and a Part, takes that part's marks away.
	ReleaseCommand = "tutti.release"
)

// TellCommand has no key. It carries up to MostNotices steps for one node, each of NoticeWords, and has one reply for all.
const (
	TellCommand              = "tutti.tell"
	MostNotices, NoticeWords = 64, 3
)

// IsNotice reports whether a command's steps may travel in that way. Nothing waits for them.
func IsNotice(command string) bool { return command == ForgetCommand || command == DischargeCommand }

// Attempt is one try at a request.
type Attempt struct {
	// ID is random. Only its coordinator and the nodes know it, so nobody else can decide the attempt.
	ID [16]byte
	// Home is the slot of the request's key, where the attempt is decided.
	Home int
	// Generation is that of the home's ensemble when it gave the ticket, and LastLoss the last in which it knew any to have given up data.
	Generation, LastLoss uint32
}

// Request returns the half of the ID that all the attempts of one coordinator share.
func (a Attempt) Request() uint64 { return binary.LittleEndian.Uint64(a.ID[8:]) }

// Try returns the other half, which rises by one with each of those.
func (a Attempt) Try() uint64 { return binary.LittleEndian.Uint64(a.ID[:8]) }

// Append encodes a.
func (a Attempt) Append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(codec.AppendBytes(b, a.ID[:]), a.Home), a.Generation), a.LastLoss)
}

// ReadAttempt decodes what Attempt.Append wrote.
func ReadAttempt(r *codec.Reader) Attempt {
	return Attempt{readID(r), r.UintUpTo(slot.Count - 1), uint32(r.Uint()), uint32(r.Uint())}
}

func readID(r *codec.Reader) (id [16]byte) {
	b := r.Bytes()
	r.Require(len(b) == len(id))
	copy(id[:], b)
	return id
}

// PartID tells the parts of an attempt apart. Each prepare has a new Number, also if it is for the same slot.
type PartID struct {
	Slot   int
	Number uint64
}

func (p PartID) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, p.Slot), p.Number)
}

func readPartID(r *codec.Reader) PartID { return PartID{r.UintUpTo(slot.Count - 1), r.Uint()} }

// Part names what an attempt does in one slot.
type Part struct {
	Attempt
	PartID
}

// Name is the id under which the part is stored.
func (p Part) Name() []byte {
	return codec.AppendUint(append(make([]byte, 0, 24), p.ID[:]...), p.Number)
}

// Append encodes p.
func (p Part) Append(b []byte) []byte { return p.PartID.append(p.Attempt.Append(b)) }

// ReadPart decodes what Part.Append wrote.
func ReadPart(r *codec.Reader) Part { return Part{ReadAttempt(r), readPartID(r)} }

func (t Terms) append(b []byte) []byte {
	return codec.AppendBool(codec.AppendBool(b, t.Conditional), t.Guards)
}

func readTerms(r *codec.Reader) Terms { return Terms{r.Bool(), r.Bool()} }

// A Ballot goes with the clauses that a slot is to vote on.
type Ballot struct {
	Part
	Terms Terms
	// Room is the part's share of the request's.
	Room int
	// Age is how long ago the request began.
	Age time.Duration
	// Rank is the request's in every queue, or zero if it has none yet.
	Queuing Queuing
	Rank    uint64
	// Slots has those of all the request's parts. It is only for a prepare.
	Slots []uint64
	// Credit is for a prepare that has been turned away. It is what the marked parts have to Spare.
	Credit int
	// RequestKey is for feeds. Only the prepare of a request that saves its reply has it.
	RequestKey []byte
	// Wait is for how long the leader may keep a step that Waits.
	Wait time.Duration
	// Waited is the Request's.
	Waited time.Duration
	// HasLate is set in the prepares of a request with such a part, and needs cluster version 4. Saving is for the one of
	// those that is to mark the RequestKey too, whose reply is away from its home.
	HasLate bool
	Saving  Saving
}

// Append encodes b.
func (b *Ballot) Append(to []byte) []byte {
	to = b.Terms.append(b.Part.Append(to))
	to = appendNumbers(codec.AppendUint(codec.AppendUint(codec.AppendInt(codec.AppendUint(to, b.Room), b.Age), b.Queuing), b.Rank), b.Slots)
	to = codec.AppendUint(codec.AppendBytes(codec.AppendUint(to, b.Credit), b.RequestKey), uint64(b.Wait))
	if to = codec.AppendUint(to, uint64(b.Waited)); b.HasLate {
		to = b.Saving.append(to)
	}
	return to
}

// ReadBallot decodes what Ballot.Append wrote.
func ReadBallot(r *codec.Reader) Ballot {
	b := Ballot{ReadPart(r), readTerms(r), r.UintUpTo(math.MaxInt), time.Duration(r.Int()), Queuing(r.UintUpTo(int(Stay))), r.Uint(), readNumbers(r),
		r.UintUpTo(MaxClauses * MaxReserve), r.Bytes(), time.Duration(r.UintUpTo(int(LongestWait))), time.Duration(r.UintUpTo(math.MaxInt)), r.More(), Saving{}}
	if b.HasLate {
		b.Saving = readSaving(r)
	}
	r.Require(len(b.Slots) <= MaxSlots && !slices.ContainsFunc(b.Slots, func(s uint64) bool { return s >= slot.Count }))
	return b
}

// A Settlement names a part that is to be applied.
type Settlement struct {
	Part
	// With has the Numbers of other parts of its commit, which are applied too if they are in the same ensemble.
	With []uint64
	// Position is that of the CommittedPart.
	Position uint64
	// Reply is the Commit's.
	Reply []uint64
}

// Append encodes s. Any Reply comes last.
func (s *Settlement) Append(b []byte) []byte {
	if b = codec.AppendUint(appendNumbers(s.Part.Append(b), s.With), s.Position); len(s.Reply) > 0 {
		b = appendNumbers(b, s.Reply)
	}
	return b
}

// ReadSettlement decodes what Settlement.Append wrote. It asks hasReply once it has read all else.
func ReadSettlement(r *codec.Reader, hasReply func() bool) Settlement {
	s := Settlement{ReadPart(r), readNumbers(r), r.Uint(), nil}
	if hasReply() {
		s.Reply = readNumbers(r)
	}
	r.Require(len(s.With) <= MaxSlots && len(s.Reply) <= usualClauses)
	return s
}

func appendNumbers(b []byte, numbers []uint64) []byte {
	b = codec.AppendUint(b, len(numbers))
	for _, n := range numbers {
		b = codec.AppendUint(b, n)
	}
	return b
}

func readNumbers(r *codec.Reader) []uint64 {
	numbers := make([]uint64, r.Count(1))
	for i := range numbers {
		numbers[i] = r.Uint()
	}
	return numbers
}

// Commit is an attempt with the parts that it consists of. Any other part of it is to be released.
type Commit struct {
	Attempt
	Parts []CommittedPart
	// DecidedAt is the write at the home that first stored it, or zero if that is not known.
	DecidedAt uint64
	// Reply has the Versions of the request's Result, if that is away from its home. Only the commit's note has it.
	Reply []uint64 `json:"-"`
}

// A CommittedPart is one of those.
type CommittedPart struct {
	PartID
	// Position is the write of its ensemble at which the request takes effect, or zero if nobody has asked for that. All
	// the parts in one ensemble have the same.
	Position uint64
}

// Settlement returns the one that applies a part, given the part's index.
func (c *Commit) Settlement(i int) Settlement {
	s := Settlement{Part: Part{c.Attempt, c.Parts[i].PartID}, Position: c.Parts[i].Position, Reply: c.Reply}
	for j, other := range c.Parts {
		if j != i {
			s.With = append(s.With, other.Number)
		}
	}
	return s
}

// Append encodes c.
func (c Commit) Append(b []byte) []byte {
	b = codec.AppendUint(c.Attempt.Append(b), len(c.Parts))
	for _, p := range c.Parts {
		b = codec.AppendUint(p.append(b), p.Position)
	}
	return codec.AppendUint(b, c.DecidedAt)
}

// ReadCommit decodes what Commit.Append wrote.
func ReadCommit(r *codec.Reader) Commit {
	c := Commit{Attempt: ReadAttempt(r), Parts: make([]CommittedPart, r.UintUpTo(MaxSlots))}
	for i := range c.Parts {
		c.Parts[i] = CommittedPart{readPartID(r), r.Uint()}
	}
	c.DecidedAt = r.Uint()
	return c
}

// Found is what a clause found in its key.
type Found struct {
	Present bool
	Value   []byte
}

// Result is how some clauses have ended.
type Result struct {
	// Failed is the clause that kept them all from applying, from 1, or zero.
	Failed int
	// Error, unless empty, says why they could not be run.
	Error string
	// Versions has one for each clause that Writes, though that of an Increment is its key's new value. Found has one for each that Finds.
	Versions []uint64
	Found    []Found
	// Left has what each Take that was tried has left of its pool, or TooFew. It counts undecided takes as made.
	// NeedsClaims is set if a clause has relied on a pool that ends with its last claim, and EndsClaim if one deletes a claim.
	// Only a Vote carries these three.
	Left                   []int64
	NeedsClaims, EndsClaim bool
}

// Applied reports whether nothing has failed.
func (r *Result) Applied() bool { return r.Failed == 0 && r.Error == "" }

// FoundBytes returns the size of the values in Found.
func (r *Result) FoundBytes() (n int) {
	for _, f := range r.Found {
		n += len(f.Value)
	}
	return n
}

// Append encodes r.
func (r *Result) Append(b []byte) []byte {
	b = appendNumbers(codec.AppendBytes(codec.AppendUint(b, r.Failed), r.Error), r.Versions)
	b = codec.AppendUint(b, len(r.Found))
	for _, f := range r.Found {
		b = codec.AppendBytes(codec.AppendBool(b, f.Present), f.Value)
	}
	return b
}

// ReadResult decodes what Result.Append wrote. Its values alias the input.
func ReadResult(r *codec.Reader) Result {
	result := Result{Failed: r.UintUpTo(1 << 20), Error: r.Text(), Versions: readNumbers(r)}
	for range r.Count(2) {
		result.Found = append(result.Found, Found{r.Bool(), r.Bytes()})
	}
	return result
}

// Vote is a slot's answer to its clauses. A prepare has marked their keys only if it is not Busy, and they are Applied.
type Vote struct {
	// Busy means that another request is in the way, or that the values exceed the Ballot's Room.
	Busy bool
	Result
	// Turn is zero if it has marked its keys, or if a clause has failed.
	Turn Turn

	// These are for a look. Stamps differs between two if any of the keys was written between them. Size is that of the values.
	Stamps []byte
	Size   int

	// The rest is for a prepare that has marked its keys. Copied is the size of the values that the marks hold.
	Copied int
	// Locked is set if the home's ticket has locked the keys instead, so that the Decision will change them.
	Locked bool
	// Closes is set if a key is to be deleted, or to lose its timer.
	Closes bool
	// Effect is for the limit of its user's writes.
	Effect table.Effect
	// Watched is set if a key is to change, and a subscriber may follow one of the keys or their pools, and it may be waiting for
	// another request. The part then needs a Position.
	Watched bool
	// Lasts, unless zero, is how many microseconds the first timer among its keys had left.
	Lasts int64
	// Conditional is set if its own clauses make the request so. IfBlind is their refusal, if any, should those of no part do that.
	Conditional bool
	IfBlind     Result
	// Spare is how many of the bytes that its holds have reserved it leaves to the other parts. It is negative if it has used its Credit.
	Spare int64
}

// Append encodes v.
func (v *Vote) Append(b []byte) []byte {
	b = v.Turn.append(v.Result.Append(codec.AppendBool(b, v.Busy)))
	flags, count := v.Effect.Split() // Only a look has a Size, and it has no Effect. So the two share a place.
	b = codec.AppendUint(codec.AppendUint(codec.AppendBytes(b, v.Stamps), v.Size+count), v.Copied)
	b = append(codec.AppendBool(codec.AppendBool(b, v.Locked), v.Closes), flags)
	b = codec.AppendInt(codec.AppendBool(b, v.Watched), v.Lasts)
	b = codec.AppendUint(codec.AppendInt(v.IfBlind.Append(codec.AppendBool(b, v.Conditional)), v.Spare), len(v.Left))
	for _, left := range v.Left {
		b = codec.AppendInt(b, left)
	}
	return codec.AppendBool(codec.AppendBool(b, v.NeedsClaims), v.EndsClaim)
}

func readVote(r *codec.Reader) Vote {
	const mostBytes = math.MaxInt / MaxSlots
	v := Vote{r.Bool(), ReadResult(r), readTurn(r), r.Bytes(), r.UintUpTo(mostBytes), r.UintUpTo(mostBytes),
		r.Bool(), r.Bool(), table.Effect(r.Byte()), r.Bool(), r.Int(), r.Bool(), ReadResult(r), r.Int()}
	if v.Effect != 0 {
		v.Effect, v.Size = table.EffectFrom(byte(v.Effect), v.Size), 0
	}
	for range r.UintUpTo(MaxClauses) {
		v.Left = append(v.Left, r.Int())
	}
	v.NeedsClaims, v.EndsClaim = r.Bool(), r.Bool()
	return v
}

// Saving is how a request's reply is saved under its key. It is zero if the reply is not.
type Saving struct {
	Fingerprint [16]byte
	Keep        time.Duration
	// NamedLoss is the Request's LastLoss.
	NamedLoss uint32
}

func (s *Saving) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendInt(codec.AppendBytes(b, s.Fingerprint[:]), s.Keep), s.NamedLoss)
}

func readSaving(r *codec.Reader) Saving {
	s := Saving{readID(r), time.Duration(r.Int()), uint32(r.Uint())}
	r.Require(s.Keep >= 0 && s.Keep <= MaxKeep)
	return s
}

// An Opening asks for a ticket. Its Attempt has no Generation or LastLoss yet.
type Opening struct {
	Attempt
	Saving
	Terms Terms
	// Late is set if the attempt has such a part. It needs cluster version 4.
	Late bool
}

// Ballot returns that of the clauses which follow it.
func (o *Opening) Ballot() Ballot {
	return Ballot{Part: Part{o.Attempt, PartID{Slot: o.Home}}, Terms: o.Terms}
}

// Append encodes o.
func (o *Opening) Append(b []byte) []byte {
	if b = o.Terms.append(o.Saving.append(o.Attempt.Append(b))); o.Late {
		b = codec.AppendBool(b, true)
	}
	return b
}

// ReadOpening decodes what Opening.Append wrote.
func ReadOpening(r *codec.Reader) Opening {
	return Opening{ReadAttempt(r), readSaving(r), readTerms(r), r.More() && r.Bool()}
}

// A Ticket lets an attempt commit for as long as the home's leader keeps it. No two are equal.
type Ticket struct {
	// Epoch is the number of that leader's.
	Epoch, Number uint64
}

func (t Ticket) append(b []byte) []byte {
	return codec.AppendFixed(codec.AppendUint(b, t.Epoch), t.Number)
}

func readTicket(r *codec.Reader) Ticket { return Ticket{r.Uint(), r.Fixed()} }

// Decision is what a coordinator asks its home to store. It has no parts if the Result is not Applied.
type Decision struct {
	Commit
	Saving
	Ticket Ticket
	Result Result
	// Closes is set if any Vote has it, and Effect joins theirs. Only its flags are sent. Caller, unless zero, tells a gateway's callers apart.
	Closes bool
	Effect table.Effect
	Caller uint32
	// Within, unless zero, is for how many microseconds after its ticket it may commit. A marked key cannot end, but
	// others that share its timer can, so the request must take effect before any of its keys is due.
	Within int64
	// PeriodBits is for a refusal. The home may turn that down unless it comes in the same period as its ticket, of
	// two to this power of microseconds.
	PeriodBits int
	// Locked has the Numbers of the parts whose Votes say so. They are not among the Commit's.
	Locked []uint64
	// Late is zero unless the request has such a part, which is not among the Commit's either.
	Late Late
}

// Commits reports whether the request takes effect by d.
func (d *Decision) Commits() bool { return len(d.Parts)+len(d.Locked) > 0 }

// DecidingWrite stands for the seq of the write that stores a Decision, among that Decision's positions and versions. No counter has this value.
const DecidingWrite = math.MaxInt64

// Resolve puts that seq in its place.
func (d *Decision) Resolve(seq uint64) {
	d.DecidedAt = seq
	for i := range d.Parts {
		if d.Parts[i].Position == DecidingWrite {
			d.Parts[i].Position = seq
		}
	}
	for i, version := range d.Result.Versions {
		if version == DecidingWrite {
			d.Result.Versions[i] = seq
		}
	}
}

// Append encodes d.
func (d *Decision) Append(b []byte) []byte {
	b = d.Result.Append(d.Ticket.append(d.Saving.append(d.Commit.Append(b))))
	b = append(codec.AppendBool(b, d.Closes), byte(d.Effect))
	b = codec.AppendUint(codec.AppendInt(codec.AppendUint(b, d.Caller), d.Within), d.PeriodBits)
	if b = appendNumbers(b, d.Locked); len(d.Late.Numbers) > 0 {
		b = codec.AppendUint(d.Late.append(b), d.Effect)
	}
	return b
}

// ReadDecision decodes what Decision.Append wrote.
func ReadDecision(r *codec.Reader) Decision {
	d := Decision{ReadCommit(r), readSaving(r), readTicket(r), ReadResult(r), r.Bool(), table.Effect(r.Byte()), uint32(r.Uint()), r.Int(), r.UintUpTo(math.MaxUint8), readNumbers(r), Late{}}
	if r.More() {
		d.Late, d.Effect = readLate(r), table.Effect(r.Uint())
		r.Require(d.Commits() && len(d.Result.Versions) <= usualClauses)
	}
	r.Require(len(d.Locked) <= MaxSlots)
	return d
}

// Standing is how an attempt stands at its home.
type Standing uint8

const (
	// Begun means that it has a ticket.
	Begun Standing = iota
	// Deferred means that it gets none for now, since somebody else has the request's key or waits for it, or memory is short.
	Deferred
	// Accepted means that its Decision is stored.
	Accepted
	// Superseded means that the request has a Result already, and that this attempt will never commit.
	Superseded
	// Outdated means that a loss of data has left the request's fate unknown, and that this attempt will never commit.
	// Its Result is one whose writes may be missing, or has an Error that says why there is none.
	Outdated
	// Aborted means that it will never commit, though another may.
	Aborted
	// Lost means that the home's data has been given up since the ticket, so that only an operator can tell.
	Lost
	// Unwilling is Begun, in answer to an Opening that is Late, from a slot that needs every part to be prepared.
	Unwilling
	// Declined means that the late part has not applied, and that this attempt will never commit. Nothing is saved. The Result has
	// the part's refusal, unless it only needs a pool to have claims.
	Declined
)

// Ruling is the home's answer.
type Ruling struct {
	Standing Standing
	// These are for Begun, and the first two for its Attempt.
	Generation, LastLoss uint32
	Ticket               Ticket
	// DecidedAt is the Commit's, for Accepted.
	DecidedAt uint64
	// Result is for Superseded and Declined.
	Result Result
}

// Append encodes r.
func (r *Ruling) Append(b []byte) []byte {
	b = r.Ticket.append(codec.AppendUint(codec.AppendUint(codec.AppendUint(b, r.Standing), r.Generation), r.LastLoss))
	return r.Result.Append(codec.AppendUint(b, r.DecidedAt))
}

// ReadRuling decodes what Ruling.Append wrote.
func ReadRuling(r *codec.Reader) Ruling {
	return Ruling{Standing(r.UintUpTo(int(Declined))), uint32(r.Uint()), uint32(r.Uint()), readTicket(r), r.Uint(), ReadResult(r)}
}
