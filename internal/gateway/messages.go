package gateway

import (
	"encoding/base64"
	"fmt"
	"iter"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/brightgate/tutti/client"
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

// itemsMessage is a snapshot or some changes, made of what encodeItem returned.
func itemsMessage(kind string, ensemble int, version client.Version, items iter.Seq[[]byte]) []byte {
	b := fmt.Appendf(make([]byte, 0, 256), `{"type":"%s","ensemble":%d,"version":%d,"items":[`, kind, ensemble, version)
	separator := ""
	for item := range items {
		b = append(append(b, separator...), item...)
		separator = ","
	}
	return append(b, "]}"...)
}

func encodeItem(item client.Change) []byte {
	const usualExtra = 72
	b := append(make([]byte, 0, len(item.Key)+len(item.Value)+usualExtra), '{')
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
			b = fmt.Appendf(b, `\u%04x`, c)
		default:
			b = append(b, c)
		}
	}
	return append(b, '"')
}
