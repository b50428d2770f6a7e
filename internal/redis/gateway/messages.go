package gateway

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"iter"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/redis/resp"
)

// This file is the JSON that subscribers get. docs/watching.md describes it.

func startMessage(ensembles int) []byte {
	return fmt.Appendf(nil, `{"type":"start","ensembles":%d}`, ensembles)
}

func progressMessage(asOf time.Time) []byte {
	if asOf.IsZero() {
		return []byte(`{"type":"progress","as_of":null}`)
	}
	// The time of day may have been set since the instant was read, so its age is what is carried over.
	now := time.Now()
	return fmt.Appendf(nil, `{"type":"progress","as_of":%d}`, now.Add(asOf.Sub(now)).UnixMilli())
}

func errorMessage(err error) []byte {
	return append(appendField([]byte(`{"type":"error",`), "error", []byte(err.Error())), '}')
}

// pieceBytes is what a piece's place in a message takes.
const pieceBytes = 24

var endOfItems = []byte("]}")

// itemsMessage is a snapshot or some changes, made of so many of what encodeItem returned, which are so long
// in all. A long message refers to them, and a short one is a copy.
func itemsMessage(kind string, ensemble int, version client.Version, items iter.Seq[[]byte], count, length int) resp.Message {
	const longestHead = 96
	var m resp.Message
	if length > snapshotBatch {
		m.Pieces, length = make([][]byte, 0, count+1), 0
	}
	m.Head = append(append(make([]byte, 0, longestHead+length), `{"type":"`...), kind...)
	m.Head = strconv.AppendInt(append(m.Head, `","ensemble":`...), int64(ensemble), 10)
	m.Head = append(strconv.AppendUint(append(m.Head, `,"version":`...), uint64(version), 10), `,"items":[`...)
	comma := 1
	for item := range items {
		if m.Pieces != nil {
			m.Pieces = append(m.Pieces, item[comma:])
		} else {
			m.Head = append(m.Head, item[comma:]...)
		}
		comma = 0
	}
	if m.Pieces != nil {
		m.Pieces = append(m.Pieces, endOfItems)
	} else {
		m.Head = append(m.Head, endOfItems...)
	}
	return m
}

// encodedSize returns the most that encodeItem makes of an item, which is hardly more than it does make.
func encodedSize(item client.Change) int {
	size := len(`,{"key":"","deleted":true,"version":18446744073709551615}`) + fieldSize([]byte(item.Key)) + fieldSize(item.Value)
	if !item.Expires.IsZero() {
		size += len(`,"expires":9223372036854775807`)
	}
	if item.Pool != nil {
		size += len(`,"held":9223372036854775807,"sold":9223372036854775807`)
	}
	return size
}

func fieldSize(text []byte) int {
	if !utf8.Valid(text) {
		return len("_base64") + base64.StdEncoding.EncodedLen(len(text))
	}
	size := len(text)
	for _, c := range text {
		if c == '"' || c == '\\' {
			size++
		} else if c < ' ' {
			size += len(`u0000`)
		}
	}
	return size
}

// encodeItem returns an item with a comma before it.
func encodeItem(item client.Change, size int) []byte {
	b := append(make([]byte, 0, size), ",{"...)
	b = append(appendField(b, "key", []byte(item.Key)), ',')
	if item.Deleted {
		b = append(b, `"deleted":true`...)
	} else {
		b = appendField(b, "value", item.Value)
	}
	b = strconv.AppendUint(append(b, `,"version":`...), uint64(item.Version), 10)
	if !item.Expires.IsZero() {
		b = strconv.AppendInt(append(b, `,"expires":`...), item.Expires.UnixMilli(), 10)
	}
	if item.Pool != nil {
		b = fmt.Appendf(b, `,"held":%d,"sold":%d`, item.Pool.Held, item.Pool.Sold)
	}
	return append(b, '}')
}

// appendField writes a string. JSON has no way to say bytes that are not UTF-8, so those go in base64,
// under another name.
func appendField(b []byte, name string, text []byte) []byte {
	b = append(append(b, '"'), name...)
	if !utf8.Valid(text) {
		return append(base64.StdEncoding.AppendEncode(append(b, `_base64":"`...), text), '"')
	}
	b = append(b, `":"`...)
	for _, c := range text {
		switch {
		case c == '"' || c == '\\':
			b = append(b, '\\', c)
		case c < ' ':
			b = hex.AppendEncode(append(b, `\u00`...), []byte{c})
		default:
			b = append(b, c)
		}
	}
	return append(b, '"')
}
