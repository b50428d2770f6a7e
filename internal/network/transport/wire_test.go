package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/brightgate/tutti/internal/protocol/compat"
)

func framed(payload []byte) []byte { return framedAt(compat.Base, payload) }

func framedAt(needs compat.Version, payload []byte) []byte {
	f := newFrame()
	f.add(payload)
	return f.seal(needs)
}

// reframed reads frames, a byte at a time, until one fails, and encodes them again.
func reframed(stream []byte) (again []byte) {
	_ = readFrames(iotest.OneByteReader(bytes.NewReader(stream)), func(d delivery) bool {
		again = append(again, framedAt(d.needs, d.payload)...)
		return true
	})
	return again
}

// choppy returns as much as a seed decides.
type choppy struct {
	io.Reader
	random *rand.Rand
}

func (c choppy) Read(b []byte) (int, error) {
	return c.Reader.Read(b[:min(len(b), 1+c.random.IntN(1<<c.random.IntN(20)))])
}

func TestFramesAreJoinedWholeAndInOrderUpToAnyDamage(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var stream, want, got []byte
		ends := map[int]int{} // how many frames make up each length of want
		for i := range 40 {
			payload := bytes.Repeat([]byte{byte(i)}, 1+random.IntN(1<<random.IntN(20)))
			stream, want = append(stream, framed(payload)...), append(want, payload...)
			ends[len(want)] = i + 1
		}
		stream = append(append(stream, framed([]byte("damaged"))...), framed([]byte("after"))...)
		stream[len(stream)-headerBytes-len("after")-1]++

		total := 0
		err := readFrames(choppy{bytes.NewReader(stream), random}, func(d delivery) bool {
			got, total = append(got, d.payload...), total+d.frames
			return ends[len(got)] == total
		})
		if err != errDamaged || !bytes.Equal(got, want) {
			t.Fatalf("seed %d: %d frames, %d bytes of %d, and then %v", seed, total, len(got), len(want), err)
		}
	}
}

func TestJoinedFramesHaveTheHighestOfTheirVersions(t *testing.T) {
	payload := bytes.Repeat([]byte{0xff}, 2*headerBytes)
	if d, _, err := joinFrames(slices.Concat(framedAt(1, payload), framedAt(3, payload), framedAt(2, payload))); err != nil || d.needs != 3 {
		t.Errorf("the version is %d: %v", d.needs, err)
	}
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		encoded []byte
		accepts func([]byte) bool
	}{
		"hello":   {hello{1, 2, 3, Data}.encode(), func(b []byte) bool { _, err := readHello(bytes.NewReader(b)); return err == nil }},
		"verdict": {removed.encode(), func(b []byte) bool { _, ok := readVerdict(bytes.NewReader(b)).(verdict); return ok }},
		"frame":   {framed([]byte("payload")), func(b []byte) bool { return reframed(b) != nil }},
	} {
		if !c.accepts(c.encoded) {
			t.Errorf("an intact %s is refused", name)
		}
		for bit := range 8 * len(c.encoded) {
			damaged := slices.Clone(c.encoded)
			if damaged[bit/8] ^= 1 << (bit % 8); c.accepts(damaged) {
				t.Errorf("a %s is accepted with bit %d flipped", name, bit)
			}
		}
	}
}

func TestALengthAloneTakesNoMemory(t *testing.T) {
	header := binary.LittleEndian.AppendUint32(make([]byte, checksumBytes), MaxPayload)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	reframed(header)
	runtime.ReadMemStats(&after)
	if grew := after.TotalAlloc - before.TotalAlloc; grew > 1<<20 {
		t.Errorf("allocated %d bytes", grew)
	}
}

func FuzzHandshake(f *testing.F) {
	f.Add(hello{1, 2, 3, Data}.encode())
	f.Add(welcome.encode())
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, b []byte) {
		if h, err := readHello(bytes.NewReader(b)); err == nil && (!bytes.HasPrefix(b, h.encode()) || h.lane > Data) {
			t.Errorf("%x was taken for %+v", b, h)
		}
		if readVerdict(bytes.NewReader(b)) == nil && !bytes.HasPrefix(b, welcome.encode()) {
			t.Errorf("%x was taken for a welcome", b)
		}
	})
}

func FuzzFrames(f *testing.F) {
	f.Add(slices.Concat(framed(nil), framed([]byte("payload"))))
	f.Add(make([]byte, headerBytes))
	f.Fuzz(func(t *testing.T, b []byte) {
		if !bytes.HasPrefix(b, reframed(b)) {
			t.Error("delivered what was never framed")
		}
		if twice := slices.Concat(framed(b), framed(b)); !bytes.Equal(reframed(twice), twice) {
			t.Error("frames did not survive")
		}
	})
}
