package command

import (
	"bytes"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// moreKeys is where a command has keys that no fixed positions can describe.
type moreKeys uint8

const (
	nowhere moreKeys = iota
	inCommand
	inRequest
	inPart
)

func firstKeyAnd(more moreKeys) Keys { return Keys{First: 1, Last: 1, Step: 1, more: more} }

// parsedKeys returns none for a malformed call, which Slot refuses.
func (c *Call) parsedKeys() Args {
	keys, _ := c.moreKeys()
	return keys
}

func (c *Call) moreKeys() (Args, *wire.Error) {
	switch c.Spec.Keys.more {
	case inCommand:
		_, inner, err := parseOnce(c.Args)
		if err != nil {
			return nil, err
		}
		return slices.Collect(inner.Keys()), nil
	case inRequest:
		r, err := basket.Parse(c.Args)
		if err != nil {
			return nil, errorOf(err)
		}
		return basket.AppendKeys(nil, r.Clauses), nil
	case inPart:
		var keys Args
		err := basket.WithClauses(c.Args[3:], func(clauses []basket.Clause) { keys = basket.AppendKeys(nil, clauses) })
		return slices.CompactFunc(keys, bytes.Equal), errorOf(err)
	}
	return nil, nil
}
