package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
)

// A file is read twice, to check it and to load it, and its own checksums come only at its end. An
// entry that has been loaded cannot be taken back. So the first reading notes a hash of each block,
// and the second passes on no byte of a block until it has found the same.
const blockBytes = 256 << 10

type blockSum = [sha256.Size]byte

var errChanged = errors.New("it has changed since it was checked")

// blockReader reads a file in blocks, each of which check must accept. The last is short, or empty.
type blockReader struct {
	file  io.Reader
	check func(index int, sum blockSum) error

	block bytes.Buffer
	index int
	// err is what follows the block.
	err error
}

func (r *blockReader) Read(b []byte) (int, error) {
	for r.block.Len() == 0 {
		if r.err != nil {
			return 0, r.err
		}
		if _, r.err = io.CopyN(&r.block, r.file, blockBytes); r.err != nil && r.err != io.EOF {
			r.block.Reset()
		} else if err := r.check(r.index, sha256.Sum256(r.block.Bytes())); err != nil {
			r.block.Reset()
			r.err = err
		}
		r.index++
	}
	return r.block.Read(b)
}
