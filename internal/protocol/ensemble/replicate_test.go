package ensemble

import (
	"reflect"
	"testing"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

var someAck = AckMessage{Ensemble: 7, Proven: true, View: 3, Epoch: quorum.Epoch{Number: 4, Node: 5, Boot: 6}, Round: 8, Seq: 900, Boot: 10, Count: 11}

func TestWritesAndAcksSurviveTheWireOnlyWhole(t *testing.T) {
	type message interface {
		Append([]byte) []byte
		Read(*codec.Reader)
	}
	write := WriteMessage{Ensemble: quorum.Root, View: 3, Epoch: someAck.Epoch, Round: 8, Seq: 900, Elapsed: 1 << 40}
	set, remove := table.Entry{Key: []byte("a"), Value: []byte("held"), Version: 900}, table.Entry{Key: []byte("b")}
	write.Write.Make(new(table.Table), []table.Entry{set, remove})
	for sent, got := range map[message]message{&write: new(WriteMessage), &someAck: new(AckMessage)} {
		wire := sent.Append(nil)
		for length := range wire {
			r := codec.NewReader(wire[:length])
			if got.Read(&r); r.Err() == nil {
				t.Errorf("%T: %d bytes of %d were accepted", sent, length, len(wire))
			}
		}
		r := codec.NewReader(wire)
		if got.Read(&r); r.Finish() != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v, and read %+v with error %v", sent, got, r.Err())
		}
	}
}
