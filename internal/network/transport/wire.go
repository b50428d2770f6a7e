package transport

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A connection opens with the dialler's hello and the other side's verdict. Then both send
// frames. Numbers are little-endian, and checksums are CRC-32C.
//
//	hello:   magic, version (1), cluster (8), from (8), to (8), lane (1), checksum (4)
//	verdict: magic, verdict (1), checksum (4); after excluded also era (8), checksum (4)
//	frame:   checksum of the rest (4), length (4), cluster version (1), payloads
//
// A frame has the newest compat.Version that its payloads may need. All releases that share a cluster have this much
// in common, so raising the hello's version stops every node for an upgrade, as it did for compat.Base.
// No HTTP request or TLS record begins as the magic does.
const (
	magic   = "\xf7tutti"
	version = 10

	checksumBytes = 4
	helloBytes    = len(magic) + 1 + 3*8 + 1 + checksumBytes
	verdictBytes  = len(magic) + 1 + checksumBytes
	versionAt     = checksumBytes + 4
	headerBytes   = versionAt + 1
)

// MaxPayload is the most that one Send can carry.
const MaxPayload = 64 << 20

var (
	errStranger = errors.New("the other side does not speak Tutti's peer protocol; check its address, and that both or neither use TLS")
	errDamaged  = errors.New("received damaged data")
)

// ErrExcluded is given to Config.Refused if a later era than this node's has begun without it.
var ErrExcluded = errors.New("the root has been founded again without the dialling node")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

type hello struct {
	cluster  meta.ClusterID
	from, to quorum.NodeID
	lane     Lane
}

func (h hello) encode() []byte {
	b := codec.AppendFixed(append([]byte(magic), version), h.cluster)
	return sealed(append(codec.AppendFixed(codec.AppendFixed(b, h.from), h.to), byte(h.lane)))
}

// readHello fails with wrongVersion as soon as it sees one, whatever the length of the rest.
func readHello(in io.Reader) (hello, error) {
	b := make([]byte, helloBytes)
	const start = len(magic) + 1
	if err := readGreeting(in, b[:start]); err != nil {
		return hello{}, err
	}
	if b[len(magic)] != version {
		return hello{}, wrongVersion
	}
	if _, err := io.ReadFull(in, b[start:]); err != nil {
		return hello{}, err
	}
	r := codec.NewReader(b[start:])
	h := hello{meta.ClusterID(r.Fixed()), quorum.NodeID(r.Fixed()), quorum.NodeID(r.Fixed()), Lane(r.Byte())}
	if !intact(b) || h.from == 0 || h.lane > flashes {
		return hello{}, errDamaged
	}
	return h, nil
}

func readGreeting(in io.Reader, b []byte) error {
	if _, err := io.ReadFull(in, b); err != nil {
		return err
	}
	if string(b[:len(magic)]) != magic {
		return errStranger
	}
	return nil
}

func sealed(greeting []byte) []byte {
	return binary.LittleEndian.AppendUint32(greeting, checksum(greeting))
}

func intact(greeting []byte) bool {
	end := len(greeting) - checksumBytes
	return binary.LittleEndian.Uint32(greeting[end:]) == checksum(greeting[:end])
}

// A verdict answers a hello. Any but welcome is an error, worded for the dialler.
type verdict uint8

const (
	welcome verdict = iota
	wrongVersion
	wrongCluster
	wrongNode
	removed
	// An exclusion follows the verdict excluded.
	excluded
)

// An exclusion is a wrongNode that adds which era has no record of the dialler.
type exclusion quorum.Era

func (exclusion) Error() string { return wrongNode.Error() }
func (exclusion) Unwrap() error { return wrongNode }

func (e exclusion) encode() []byte { return sealed(codec.AppendFixed(nil, uint64(e))) }

func readExclusion(in io.Reader) error {
	b := make([]byte, 8+checksumBytes)
	if _, err := io.ReadFull(in, b); err != nil {
		return err
	}
	if !intact(b) {
		return errDamaged
	}
	return exclusion(binary.LittleEndian.Uint64(b))
}

func (v verdict) Error() string {
	switch v {
	case wrongVersion:
		return "the nodes speak different versions of the peer protocol; run the same release on both"
	case wrongCluster:
		return "the address belongs to a node of another cluster"
	case wrongNode, excluded:
		return "the address now belongs to a different node of this cluster"
	case removed:
		return "the dialling node has been removed from the cluster; to use it again, empty its data directory and join afresh"
	}
	return fmt.Sprintf("refused for a reason that this release does not know (%d)", uint8(v))
}

func (v verdict) encode() []byte { return sealed(append([]byte(magic), byte(v))) }

// readVerdict returns nil for a welcome.
func readVerdict(in io.Reader) error {
	b := make([]byte, verdictBytes)
	if err := readGreeting(in, b); err != nil {
		return err
	}
	if !intact(b) {
		return errDamaged
	}
	switch v := verdict(b[len(magic)]); v {
	case welcome:
		return nil
	case excluded:
		return readExclusion(in)
	default:
		return v
	}
}

// A frame is room for a header, then payloads. Frames are pooled, so a quiet link holds none.
type frame struct {
	bytes    []byte
	payloads int
	sent     int // bytes
}

var frames = sync.Pool{New: func() any { return &frame{bytes: make([]byte, headerBytes, 512)} }}

func newFrame() *frame { return frames.Get().(*frame) }

func (f *frame) release() {
	const worthKeeping = 4 << 20
	if cap(f.bytes) <= worthKeeping {
		*f = frame{bytes: f.bytes[:headerBytes]}
		frames.Put(f)
	}
}

func (f *frame) add(payload []byte) {
	f.bytes = append(f.bytes, payload...)
	f.payloads++
}

func (f *frame) seal(needs compat.Version) []byte {
	f.bytes[versionAt] = byte(needs)
	binary.LittleEndian.PutUint32(f.bytes[checksumBytes:], uint32(len(f.bytes)-headerBytes))
	binary.LittleEndian.PutUint32(f.bytes, checksum(f.bytes[checksumBytes:]))
	return f.bytes
}

const (
	// quietReadBytes is all the buffer that a quiet connection holds.
	quietReadBytes = 4 << 10
	// busyReadBytes is borrowed until a read would have fitted in that. Pings see to it that one soon does.
	busyReadBytes = 128 << 10
)

var busyBuffers = sync.Pool{New: func() any { return new([busyReadBytes]byte) }}

// A delivery is the contents of some frames, and the highest of their versions.
type delivery struct {
	payload []byte
	frames  int
	needs   compat.Version
}

// readFrames delivers the contents of frames until the stream fails or deliver says no.
//
// Frames that have arrived together are delivered together. Each delivery is one turn at the node's
// lock, so otherwise a follower would get one frame done while its leader's clients made many.
func readFrames(in io.Reader, deliver func(delivery) bool) error {
	quiet := make([]byte, 0, quietReadBytes)
	var borrowed *[busyReadBytes]byte
	for buffer := quiet; ; {
		n, readErr := in.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+n]
		d, rest, err := joinFrames(buffer)
		if d.frames > 0 && !deliver(d) {
			return nil
		}
		if err = cmp.Or(err, readErr); err != nil {
			return err
		}
		switch filled := len(buffer) == cap(buffer); {
		case filled && borrowed == nil:
			borrowed = busyBuffers.Get().(*[busyReadBytes]byte)
			buffer = append(borrowed[:0], rest...)
		case filled && d.frames == 0:
			// A frame's length is not believed: memory grows only as bytes arrive.
			buffer = slices.Grow(buffer, len(buffer))
		case len(buffer) < quietReadBytes && len(rest) == 0 && borrowed != nil:
			busyBuffers.Put(borrowed)
			buffer, borrowed = quiet, nil
		case d.frames > 0:
			buffer = append(buffer[:0], rest...)
		}
	}
}

// joinFrames checks the whole frames at the start of b, and closes up the headers between them.
func joinFrames(b []byte) (d delivery, rest []byte, err error) {
	for rest = b; len(rest) >= headerBytes; d.frames++ {
		length := binary.LittleEndian.Uint32(rest[checksumBytes:])
		if length > MaxPayload {
			return d, nil, errDamaged
		}
		size := headerBytes + int(length)
		if size > len(rest) {
			break
		}
		if binary.LittleEndian.Uint32(rest) != checksum(rest[checksumBytes:size]) {
			return d, nil, errDamaged
		}
		d.needs = max(d.needs, compat.Version(rest[versionAt]))
		if d.frames == 0 {
			d.payload = rest[headerBytes:size]
		} else {
			d.payload = append(d.payload, rest[headerBytes:size]...)
		}
		rest = rest[size:]
	}
	d.payload = slices.Clip(d.payload)
	return d, rest, nil
}
