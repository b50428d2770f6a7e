package backup

import (
	"encoding/binary"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A piece is some of one ensemble's changes between two cuts, on the wire and in a file. Those of different
// ensembles may be mixed. Its entries are as the leader stores them, since a Portable timer would differ at
// every cut. A piece has, in order:
//
//	4 bytes    its whole length
//	1          its pieceKind
//	4          the ensemble
//	8          the ensemble's elapsed clock
//	any        entries
//	8          a checksum of the rest
type piece []byte

type pieceKind byte

const (
	// amending changes the keys that the ensemble has so far, and replacing first drops them all.
	amending pieceKind = iota
	replacing
	// closing ends a stream. In a file it has a trailer in place of entries.
	closing
)

const (
	kindAt, ensembleAt, clockAt, bodyAt = 4, 5, 9, 17

	maxPieceBytes = chunkBytes + 2*table.MaxWriteBytes
)

func beginPiece(room []byte, kind pieceKind, ensemble int, clock elapsed.Time) piece {
	p := append(room[:0], 0, 0, 0, 0, byte(kind))
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(p, uint32(ensemble)), uint64(clock))
}

// send completes a piece, and writes it in one call.
func (p piece) send(w io.Writer) error {
	binary.LittleEndian.PutUint32(p, uint32(len(p)+digestBytes))
	_, err := w.Write(binary.LittleEndian.AppendUint64(p, xxh3.Hash(p)))
	return err
}

func (p piece) kind() pieceKind     { return pieceKind(p[kindAt]) }
func (p piece) ensemble() int       { return int(binary.LittleEndian.Uint32(p[ensembleAt:])) }
func (p piece) clock() elapsed.Time { return elapsed.Time(binary.LittleEndian.Uint64(p[clockAt:])) }
func (p piece) body() []byte        { return p[bodyAt : len(p)-digestBytes] }
func (p piece) sum() uint64         { return binary.LittleEndian.Uint64(p[len(p)-digestBytes:]) }

// after returns the checksum of a run of pieces that ends with p, given that of the others.
func (p piece) after(others uint64) uint64 { return xxh3.HashSeed(p[len(p)-digestBytes:], others) }

// readPiece reads and checks one piece, in the memory of an earlier one.
func readPiece(r io.Reader, room piece) (piece, error) {
	b, err := readMore(r, room[:0], lengthBytes)
	if err != nil {
		return nil, err
	}
	length := int(binary.LittleEndian.Uint32(b))
	if length < bodyAt+digestBytes || length > maxPieceBytes {
		return nil, codec.ErrMalformed
	}
	if b, err = readMore(r, b, length-lengthBytes); err == nil && piece(b).sum() != xxh3.Hash(b[:length-digestBytes]) {
		err = errChecksum
	}
	return b, err
}

// readPieces visits the pieces of a stream, which are valid during the visit, and returns the body of the closing one.
func readPieces(r io.Reader, visit func(piece) error) (trailer []byte, err error) {
	for p := piece(nil); ; {
		if p, err = readPiece(r, p); err != nil {
			return nil, err
		} else if p.kind() == closing {
			return p.body(), nil
		} else if err := visit(p); err != nil {
			return nil, err
		}
	}
}

// WriteChanges sends w what has changed in a node's ensembles from one cut to the next. One that the node did not
// lead at the first is sent whole. A stream that breaks off does no harm if a complete one follows it.
func WriteChanges(w io.Writer, before, after map[quorum.EnsembleID]table.Snapshot) error {
	out := pieceWriter{to: w}
	for id, keys := range after {
		kind := amending
		base, known := before[id]
		if !known {
			kind = replacing
		}
		if err := out.write(kind, int(id), base, keys); err != nil {
			return err
		}
	}
	return beginPiece(nil, closing, 0, 0).send(w)
}

// pieceWriter keeps its memory from one ensemble to the next.
type pieceWriter struct {
	to   io.Writer
	room []byte
}

// write sends nothing for an ensemble that is as it was, and has no use for its clock. It fails unless
// the changes make up the difference between the two digests, so none can have been missed.
func (w *pieceWriter) write(kind pieceKind, ensemble int, base, keys table.Snapshot) error {
	p, digest := beginPiece(w.room, kind, ensemble, keys.Elapsed()), base.Digest()
	for was, is := range keys.ChangesSince(base) {
		if !was.Deletes() {
			digest -= keys.Hasher().Digest(was)
		}
		if !is.Deletes() {
			digest += keys.Hasher().Digest(is)
		}
		if len(p) >= chunkBytes {
			if err := p.send(w.to); err != nil {
				return err
			}
			p = beginPiece(p, amending, ensemble, keys.Elapsed())
		}
		p = is.Append(p)
	}
	switch w.room = p; {
	case digest != keys.Digest():
		return errMismatch
	case len(p) == bodyAt && kind == amending && keys.Elapsed() == 0:
		return nil
	}
	return p.send(w.to)
}
