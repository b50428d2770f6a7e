package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"testing"
	"testing/iotest"
)

func framed(payload []byte) []byte {
	f := newFrame()
	f.add(payload)
	return f.seal()
}

// reframed reads frames, a byte at a time, until one fails, and encodes them again.
func reframed(stream []byte) (again []byte) {
	in := bufio.NewReader(iotest.OneByteReader(bytes.NewReader(stream)))
	for readFrame(in, func(payload []byte) { again = append(again, framed(payload)...) }) == nil {
	}
	return again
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
