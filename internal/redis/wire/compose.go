package wire

import (
	"fmt"
)

// This file has the short ways to write a reply that is not on a hot path.

// Confirm replies OK unless there is an error.
func Confirm(out *Output, err *Error) *Error {
	if err == nil {
		out.OK()
	}
	return err
}

// WriteMap writes alternating names and values.
func WriteMap(out *Output, pairs ...any) {
	out.Map(len(pairs) / 2)
	WriteEach(out, pairs)
}

// Statuses is a set of short words, for WriteArray and WriteMap.
type Statuses []string

// WriteArray writes a reply that is not worth encoding by hand.
func WriteArray(out *Output, items ...any) {
	out.Array(len(items))
	WriteEach(out, items)
}

func WriteEach(out *Output, items []any) {
	for _, item := range items {
		switch item := item.(type) {
		case string:
			out.Text(item)
		case int:
			out.Int(int64(item))
		case []string:
			out.Array(len(item))
			for _, s := range item {
				out.Text(s)
			}
		case Statuses:
			out.Set(len(item))
			for _, s := range item {
				out.Status(s)
			}
		case func():
			item()
		default:
			panic(fmt.Sprintf("wire: cannot encode %T", item))
		}
	}
}
