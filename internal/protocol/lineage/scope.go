package lineage

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A disk that is known to be old catches up in one ensemble after another. If the disk that it had replaced is put back meanwhile,
// that lacks nothing in the others. So such a run says where it has counted, and its neighbours keep their earlier evidence too.

// Ensembles is a bitmap that begins with the root. The zero value stands for all of them, and no other is empty.
type Ensembles string

// EnsemblesOf returns the set of at least one.
func EnsemblesOf(ids []quorum.EnsembleID) Ensembles {
	var bits []byte
	for _, id := range ids {
		at := int(id - quorum.Root)
		bits = append(bits, make([]byte, max(at/8+1-len(bits), 0))...)
		bits[at/8] |= 1 << (at % 8)
	}
	return Ensembles(bits)
}

func (s Ensembles) has(id quorum.EnsembleID) bool {
	at := int(id - quorum.Root)
	return s == "" || at/8 < len(s) && s[at/8]>>(at%8)&1 == 1
}

func (s Ensembles) or(other Ensembles) Ensembles {
	if s == "" || other == "" {
		return ""
	} else if len(s) < len(other) {
		s, other = other, s
	}
	bits := []byte(s)
	for i := range len(other) {
		bits[i] |= other[i]
	}
	return Ensembles(bits)
}

// A Scope narrows what a position proves: a disk that has got to Base lacks something only In those ensembles. The zero Scope narrows nothing.
type Scope struct {
	Base Position
	In   Ensembles
}

// then returns the scope of the evidence that replaces some, given where its run has counted.
func (s Scope) then(replaced Position, counted Ensembles) Scope {
	switch {
	case counted == "":
		return Scope{}
	case s.In == "":
		return Scope{replaced, counted}
	}
	return Scope{s.Base, s.In.or(counted)}
}

func (s Scope) append(b []byte) []byte { return codec.AppendBytes(s.Base.append(b), s.In) }

func readScope(r *codec.Reader) Scope { return Scope{readPosition(r), Ensembles(r.Text())} }

// Scopes is the part of a Note that is new in cluster version 4. Nearly always it is zero.
type Scopes struct {
	// Counted is where the run of Own has, and OfSeen narrows Seen.
	Counted Ensembles
	OfSeen  Scope
}

// Append encodes s.
func (s Scopes) Append(b []byte) []byte { return s.OfSeen.append(codec.AppendBytes(b, s.Counted)) }

// ReadScopes decodes what Scopes.Append wrote.
func ReadScopes(r *codec.Reader) Scopes { return Scopes{Ensembles(r.Text()), readScope(r)} }
