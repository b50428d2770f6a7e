package mux

import (
	"bytes"
	"reflect"
	"testing"
	"time"
)

func TestARequestHasItsBodyOnlyOnceItIsWhole(t *testing.T) {
	for _, terms := range []Terms{{}, {StartBy: 1 << 62, Caller: 2, Payer: 3, Place: 4, Backlog: 6}} {
		sent := Request{ID: 1<<32 - 1, Flags: RESP3 | Waits, ReplyLimit: 5, Terms: terms, Body: []byte("body")}
		stream := AppendRequest(nil, &sent)
		whole := len(stream)
		stream = AppendRequest(stream, &Request{})
		for have := range len(stream) + 1 {
			got, want := Request{}, sent
			if have < whole {
				want.Body = nil
			}
			size, err := ReadRequest(stream[:have], &got)
			if known := have >= whole-len(sent.Body); err != nil || !known && size != 0 || known && (size != whole || !reflect.DeepEqual(got, want)) {
				t.Fatalf("with %d bytes of %d: %+v, size %d, error %v", have, whole, got, size, err)
			}
		}
	}
}

func TestAReplyIsReadOnlyOnceItIsWhole(t *testing.T) {
	sent := Reply{ID: 7, Status: Moved, Crowded: true, Gap: 1500 * time.Microsecond, Body: []byte("-MOVED 1 n2:7379\r\n")}
	stream := AppendReply(nil, sent)
	for have := range len(stream) + 1 {
		want, wantSize := Reply{}, 0
		if have == len(stream) {
			want, wantSize = sent, have
		}
		if got, size, err := ReadReply(stream[:have]); err != nil || size != wantSize || !reflect.DeepEqual(got, want) {
			t.Fatalf("with %d bytes of %d: %+v, size %d, error %v", have, len(stream), got, size, err)
		}
	}
}

func TestAFrameThatIsTooLongIsRefusedByItsHeader(t *testing.T) {
	if _, err := ReadRequest(AppendRequestHeader(nil, new(Request), MaxRequest+1), new(Request)); err != ErrMalformed {
		t.Errorf("a request: %v", err)
	}
	if _, _, err := ReadReply(AppendReplyHeader(nil, Reply{ID: 1, Status: Answered}, MaxReply+1)); err != ErrMalformed {
		t.Errorf("a reply: %v", err)
	}
}

func FuzzWhatIsReadIsWhatWasSent(f *testing.F) {
	f.Add(AppendRequest(nil, &Request{ID: 1, Terms: Terms{Place: 2}, Body: []byte("*1\r\n$4\r\nPING\r\n")}))
	f.Add(AppendReply(nil, Reply{ID: 1, Status: TooBig, Body: []byte("-TOOBIG 9\r\n")}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		var request, again Request
		if size, _ := ReadRequest(stream, &request); size > 0 && size <= len(stream) {
			if ReadRequest(AppendRequest(nil, &request), &again); !reflect.DeepEqual(request, again) {
				t.Errorf("%q was read as %+v, and then as %+v", stream, request, again)
			}
		}
		if reply, size, _ := ReadReply(stream); size > 0 && !bytes.Equal(AppendReply(nil, reply), stream[:size]) {
			t.Errorf("%q was read as %+v", stream, reply)
		}
	})
}
