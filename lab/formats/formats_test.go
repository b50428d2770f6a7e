package formats

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/gossip"
	"github.com/brightgate/tutti/internal/protocol/health"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

var types = []any{
	meta.Cluster{}, meta.Node{}, meta.Ensemble{}, meta.Users{}, meta.Report{}, gossip.Message{},
	table.Entry{}, ensemble.Message{}, ensemble.WriteMessage{}, ensemble.AckMessage{}, core.Receipt{},
	lease.Beat{}, health.Note{}, health.Stamp{}, wallclock.Question{}, wallclock.Answer{},
	basket.Part{}, basket.Commit{}, basket.Vote{}, basket.Ruling{}, participant.Message{},
}

// An example is one line of a release's file.
type example struct {
	Type  string
	Value json.RawMessage
	Bytes string
}

// encode returns what today's code makes of the value.
func (e example) encode() (_ string, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	zero := types[slices.IndexFunc(types, func(v any) bool { return reflect.TypeOf(v).String() == e.Type })]
	value, decoder := reflect.New(reflect.TypeOf(zero)).Interface(), json.NewDecoder(bytes.NewReader(e.Value))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return "", err
	}
	switch v := value.(type) {
	case meta.Record:
		return hex.EncodeToString(meta.AppendRecord(nil, v, meta.RevisionOf(v))), nil
	case *table.Entry:
		return hex.EncodeToString(v.AppendRecord(v.Append(nil))), nil
	default:
		return hex.EncodeToString(v.(interface{ Append([]byte) []byte }).Append(nil)), nil
	}
}

func TestNoFormatOfAReleaseHasChanged(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.jsonl")
	if len(paths) == 0 {
		t.Fatal("the examples are missing")
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for i, line := range slices.Collect(bytes.Lines(text)) {
			var e example
			if err := json.Unmarshal(line, &e); err != nil {
				t.Fatal(err)
			}
			if got, err := e.encode(); err != nil {
				t.Errorf("%s:%d: %s: %v; if you have renamed something, do so there too", path, i+1, e.Type, err)
			} else if got != e.Bytes {
				t.Errorf("%s:%d: %s has changed; see \"Change a format\" in CONTRIBUTING.md\nwas %s\nis  %s", path, i+1, e.Type, e.Bytes, got)
			}
		}
	}
}
