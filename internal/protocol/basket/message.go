package basket

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
)

// A Coordinator sends these commands. Each has a key by which it is routed and its sender's rights are checked, and
// each replies with one string.
const (
	// OpenCommand, with the request's key and a Decision that has no Result yet, replies with a Ruling. It only reads.
	OpenCommand = "tutti.open"
	// CheckCommand is like PrepareCommand, but only reads, to find out whether a check fails.
	CheckCommand = "tutti.check"
	// PrepareCommand, with a key, a Part and clauses, replies with a Vote.
	PrepareCommand = "tutti.prepare"
	// DecideCommand, with the request's key and a Decision, replies with a Ruling.
	DecideCommand = "tutti.decide"
	// ApplyCommand and ReleaseCommand, with a key and a Part, take that part's marks away.
	ApplyCommand, ReleaseCommand = "tutti.apply", "tutti.release"
	// ForgetCommand, with the request's key and a Decision, deletes a commit whose parts have all been applied.
	ForgetCommand = "tutti.forget"
	// LookCommand, with a key, a Part and clauses that only read, replies with a Vote that has Stamps.
	LookCommand = "tutti.look"
)

// Attempt is one try at a request.
type Attempt struct {
	// ID is random. Only its coordinator and the nodes know it, so nobody else can decide the attempt.
	ID [16]byte
	// Home is the slot of the request's key, where the attempt is decided.
	Home int
	// Generation, Epoch and Until are the ticket that it got there.
	Generation uint32
	Epoch      uint64
	Until      int64
}

// Request returns the half of the ID that all the attempts of one coordinator share.
func (a Attempt) Request() uint64 { return binary.LittleEndian.Uint64(a.ID[8:]) }

func (a Attempt) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendBytes(b, a.ID[:]), a.Home), a.Generation)
	return codec.AppendInt(codec.AppendUint(b, a.Epoch), a.Until)
}

func readAttempt(r *codec.Reader) Attempt {
	return Attempt{readID(r), r.UintUpTo(slot.Count - 1), uint32(r.Uint()), r.Uint(), r.Int()}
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

func readPlace(r *codec.Reader) PartID { return PartID{r.UintUpTo(slot.Count - 1), r.Uint()} }

// Part is what an attempt does in one slot.
type Part struct {
	Attempt
	PartID
	// Room is its share of the request's.
	Room int
	// Insists is set in a look that has too often found its keys changed. In a prepare, it asks for the Size of the marks.
	Insists bool
	// With, once it is committed, has the Numbers of all in its ensemble that may still have to be applied. Until then it has the Errand.
	With []uint64
	// Age is how long ago its request began. Turn stands in for Stay if the coordinator or the leader is of release 0.3. It is for how
	// long the request wants to be next at a key which it finds busy, or at the keys which it releases.
	Age, Turn time.Duration
	// Terms is the request's, in a step that has clauses.
	Terms Terms
}

const longestTurn = 300 * time.Millisecond

// Name is the id under which the part is stored.
func (p Part) Name() []byte {
	return codec.AppendUint(append(make([]byte, 0, 24), p.ID[:]...), p.Number)
}

// AppendNote encodes p as it is stored, which is without its Terms. ReadPart gets the rest from that too.
func (p Part) AppendNote(b []byte) []byte {
	b = appendNumbers(codec.AppendBool(codec.AppendUint(p.PartID.append(p.Attempt.append(b)), p.Room), p.Insists), p.With)
	return codec.AppendInt(codec.AppendInt(b, p.Age), p.Turn)
}

// Append encodes p.
func (p Part) Append(b []byte) []byte {
	return codec.AppendBool(codec.AppendBool(p.AppendNote(b), p.Terms.Conditional), p.Terms.Guards)
}

// ReadPart decodes what Part.Append wrote.
func ReadPart(r *codec.Reader) Part {
	p := Part{readAttempt(r), readPlace(r), r.UintUpTo(math.MaxInt), r.Bool(), readNumbers(r), time.Duration(r.Int()), time.Duration(r.Int()), Terms{r.Bool(), r.Bool()}}
	r.Require(len(p.With) <= MaxSlots && p.Turn <= longestTurn)
	return p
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
	Places []PartID
}

// Numbers returns those of its places.
func (c Commit) Numbers() []uint64 {
	numbers := make([]uint64, len(c.Places))
	for i, p := range c.Places {
		numbers[i] = p.Number
	}
	return numbers
}

// Append encodes c.
func (c Commit) Append(b []byte) []byte {
	b = codec.AppendUint(c.Attempt.append(b), len(c.Places))
	for _, p := range c.Places {
		b = p.append(b)
	}
	return b
}

// ReadCommit decodes what Commit.Append wrote.
func ReadCommit(r *codec.Reader) Commit {
	c := Commit{readAttempt(r), make([]PartID, r.UintUpTo(MaxSlots))}
	for i := range c.Places {
		c.Places[i] = readPlace(r)
	}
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
	// Versions has one for each clause that Writes, and Found for each that Finds.
	Versions []uint64
	Found    []Found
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

// Vote is a slot's answer to its clauses. It has marked their keys only if it is not Busy, and they are Applied.
type Vote struct {
	// Busy means that another request is in the way. Next means that none is waiting ahead of it.
	Busy, Next bool
	Result
	// Stamps differs between two looks if any of the keys was written between them.
	Stamps []byte
	// Size is that of the values that it has read. If those exceed the part's Room, they are left out and it is Busy.
	// For a prepare that Insists, it is that of the values that the marks have copied.
	Size int
	// Closes is set if it has marked a key to be deleted, or to lose its timer.
	Closes bool
	// Lasts, unless zero, is how many microseconds the first timer among its keys had left.
	Lasts int64
}

// Append encodes v.
func (v *Vote) Append(b []byte) []byte {
	b = codec.AppendBytes(v.Result.Append(codec.AppendBool(codec.AppendBool(b, v.Busy), v.Next)), v.Stamps)
	return codec.AppendInt(codec.AppendBool(codec.AppendUint(b, v.Size), v.Closes), v.Lasts)
}

func readVote(r *codec.Reader) Vote {
	return Vote{r.Bool(), r.Bool(), ReadResult(r), r.Bytes(), r.UintUpTo(math.MaxInt / MaxSlots), r.Bool(), r.Int()}
}

// Decision is what a coordinator asks its home to store. It has no places if the Result is not Applied.
type Decision struct {
	Commit
	Fingerprint [16]byte
	Keep        time.Duration
	Result      Result
	// Closes is set if any Vote has it. Caller, unless zero, tells a gateway's callers apart.
	Closes bool
	Caller uint32
	// By is the time on the home's elapsed clock from which it must not commit. A marked key cannot end, but
	// others that share its timer can, so the request must take effect before any of its keys is due.
	By int64
	// LastLoss is the Request's, and is saved with the Result.
	LastLoss uint32
}

func (d *Decision) append(b []byte) []byte {
	b = d.Result.Append(codec.AppendInt(codec.AppendBytes(d.Commit.Append(b), d.Fingerprint[:]), d.Keep))
	return codec.AppendUint(codec.AppendInt(codec.AppendUint(codec.AppendBool(b, d.Closes), d.Caller), d.By), d.LastLoss)
}

// ReadDecision decodes one.
func ReadDecision(r *codec.Reader) Decision {
	d := Decision{ReadCommit(r), readID(r), time.Duration(r.Int()), ReadResult(r), r.Bool(), uint32(r.Uint()), r.Int(), uint32(r.Uint())}
	r.Require(d.Keep >= 0 && d.Keep <= MaxKeep)
	return d
}

// Standing is how an attempt stands at its home.
type Standing uint8

const (
	// Begun means that it has a ticket.
	Begun Standing = iota
	// Accepted means that its Decision is stored.
	Accepted
	// Superseded means that the request has a Result already, and that this attempt will never commit.
	Superseded
	// Outdated means that a loss of data has left the request's fate unknown, and that this attempt will never commit.
	// Its Result is one whose writes may be missing, or has an Error that says why there is none.
	Outdated
	// Aborted means that it will never commit, though another may.
	Aborted
	// Lost means that the home cannot tell, and will have its parts applied.
	Lost
)

// Ruling is the home's answer.
type Ruling struct {
	Standing   Standing
	Generation uint32
	Epoch      uint64
	Until      int64
	// Now is what the home's elapsed clock showed when it gave the ticket.
	Now    int64
	Result Result
}

// Append encodes r.
func (r *Ruling) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, r.Standing), r.Generation), r.Epoch)
	return r.Result.Append(codec.AppendInt(codec.AppendInt(b, r.Until), r.Now))
}

// ReadRuling decodes what Ruling.Append wrote.
func ReadRuling(r *codec.Reader) Ruling {
	return Ruling{Standing(r.UintUpTo(int(Lost))), uint32(r.Uint()), r.Uint(), r.Int(), r.Int(), ReadResult(r)}
}
