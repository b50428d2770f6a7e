package ensemble

import (
	"strconv"
	"testing"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/transport"
)

// fillBucket offers p 70 of the largest values, all for one bucket, and returns those admitted.
func fillBucket(p *Peer, depth kv.Depth) (admitted []kv.Entry) {
	value := make([]byte, kv.MaxValueBytes)
	for n, offered := int64(0), 0; offered < 70; n++ {
		var name [20]byte
		if key := strconv.AppendInt(name[:0], n, 10); p.Keys.Hasher().Bucket(depth, key) == 0 {
			offered++
			e := kv.Entry{Key: []byte(string(key)), Value: value, Version: 1}
			if p.admit(waiter{Request: new(kv.Request)}, []kv.Entry{e}) == kv.Done {
				p.Keys.Apply(e)
				admitted = append(admitted, e)
			}
		}
	}
	return admitted
}

func TestCollidingKeysNeverOverfillAPart(t *testing.T) {
	for _, depth := range []kv.Depth{12, kv.MaxDepth} {
		source := &Peer{env: new(Env), lead: new(leadership)}
		admitted := fillBucket(source, depth)
		if same := admitted[:1]; source.admit(waiter{Request: new(kv.Request)}, same) != kv.Done {
			t.Errorf("depth %d: a write that grows nothing is refused", depth)
		}

		// The receiver began when the source was smaller, and is as coarse as it may be.
		receiver := &Peer{env: new(Env)}
		receiver.repairFrom(1, &Message{Part: Part{Depth: source.Keys.Depth() - depthSlack}})
		for pulls := 0; receiver.Keys.Digest() != source.Keys.Digest(); pulls++ {
			part := source.partFor(&Have{receiver.repair.want.Depth, receiver.stagedDigests(), maxPartBytes})
			receiver.repairFrom(1, &Message{Part: part})
			bytes := 0
			for _, b := range part.Buckets {
				bytes += sizeOf(b.Entries)
				for _, e := range b.Entries {
					receiver.Keys.Apply(e)
				}
			}
			if bytes > transport.MaxPayload || pulls > len(admitted) {
				t.Fatalf("depth %d: part %d has %d bytes", depth, pulls, bytes)
			}
		}
	}
}
