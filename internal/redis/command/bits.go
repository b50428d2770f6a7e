package command

import (
	"crypto/subtle"
	"encoding/binary"
	"math/bits"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Bit 0 is the highest bit of a value's first byte. Past the end of a value, every bit reads as zero.

// maxBitOffset is Redis's. A write must also stay within kv.MaxValueBytes.
const maxBitOffset = 1<<32 - 1

var (
	errBitOffset = wire.Errorf(wire.Err, "bit offset is not an integer or out of range")
	errBitValue  = wire.Errorf(wire.Err, "bit is not an integer or out of range")
	errBitSought = wire.Errorf(wire.Err, "The bit argument must be 1 or 0.")
	errNotOfMany = wire.Errorf(wire.Err, "BITOP NOT must be called with a single source key.")
)

func bitAt(value []byte, offset int64) uint64 {
	if offset/8 >= int64(len(value)) {
		return 0
	}
	return uint64(value[offset/8] >> (7 - offset%8) & 1)
}

func putBit(value []byte, offset int64, bit uint64) {
	shift := 7 - offset%8
	value[offset/8] = value[offset/8]&^(1<<shift) | byte(bit)<<shift
}

// parseBitOffset reads an offset that counts in units of the given number of bits.
func parseBitOffset(text []byte, unit int64) (int64, *wire.Error) {
	n, ok := wire.ParseInt(text)
	if !ok || n < 0 || n > maxBitOffset/unit {
		return 0, errBitOffset
	}
	return n * unit, nil
}

func getbit(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	offset, err := parseBitOffset(args[2], 1)
	if err != nil {
		return err
	}
	e, _ := tx.Get(args[1])
	out.Int(int64(bitAt(e.Value, offset)))
	return nil
}

func setbit(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	offset, err := parseBitOffset(args[2], 1)
	if err != nil {
		return err
	}
	bit, ok := wire.ParseInt(args[3])
	if !ok || bit&^1 != 0 {
		return errBitValue
	}
	old, _ := tx.Get(args[1])
	was, length := bitAt(old.Value, offset), offset/8+1
	if was != uint64(bit) || length > int64(len(old.Value)) {
		edited, err := editable(tx, old.Value, length)
		if err != nil {
			return err
		}
		putBit(edited, offset, uint64(bit))
		tx.Replace(args[1], edited, old)
	}
	out.Int(int64(was))
	return nil
}

// bitsOf returns the bits of a value that a span covers. The unit is BYTE, BIT or missing.
func bitsOf(value []byte, asked span, unit Args) (span, *wire.Error) {
	switch {
	case len(unit) == 1 && wire.Is(unit[0], "bit"):
		return asked.within(8 * int64(len(value))), nil
	case len(unit) == 1 && !wire.Is(unit[0], "byte"):
		return span{}, ErrSyntax
	}
	found := asked.within(int64(len(value)))
	if found.isEmpty() {
		return found, nil
	}
	return span{8 * found.first, 8*found.last + 7}, nil
}

// spendOnBits pays for going through a span of bits.
func spendOnBits(tx *kv.Txn, s span) bool { return s.isEmpty() || tx.Spend(int(s.last-s.first)/8) }

// wordAt returns the 64 bits at an offset, if that starts a byte and they all lie within the span.
func (s span) wordAt(value []byte, offset int64) (word uint64, ok bool) {
	if offset%8 != 0 || offset+63 > s.last {
		return 0, false
	}
	return binary.BigEndian.Uint64(value[offset/8:]), true
}

// bitcount, like bitpos and as in Redis 7, answers for an absent key without looking at the range.
func bitcount(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	e, present := tx.Get(args[1])
	if !present {
		out.Int(0)
		return nil
	}
	if len(args) == 3 || len(args) > 5 {
		return ErrSyntax
	}
	asked := span{0, -1}
	if len(args) > 2 {
		var err *wire.Error
		asked, err = parseSpan(args[2], args[3])
		if err != nil {
			return err
		}
	}
	if asked.isBackwards() {
		out.Int(0)
		return nil
	}
	found, err := bitsOf(e.Value, asked, args[min(len(args), 4):])
	if err != nil {
		return err
	}
	if !spendOnBits(tx, found) {
		return ErrWork
	}
	var ones int64
	for offset := found.first; offset <= found.last; {
		if word, ok := found.wordAt(e.Value, offset); ok {
			ones += int64(bits.OnesCount64(word))
			offset += 64
		} else {
			ones += int64(bitAt(e.Value, offset))
			offset++
		}
	}
	out.Int(ones)
	return nil
}

func bitpos(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	sought, ok := wire.ParseInt(args[2])
	if !ok {
		return ErrInteger
	}
	if sought&^1 != 0 {
		return errBitSought
	}
	e, present := tx.Get(args[1])
	if !present {
		out.Int(-sought) // Its first zero is bit 0, and it has no one.
		return nil
	}
	found, err := bitposRange(e.Value, args[3:])
	if err != nil {
		return err
	}
	if !spendOnBits(tx, found) {
		return ErrWork
	}
	position := findBit(e.Value, found, uint64(sought))
	openEnded := len(args) < 5 && !found.isEmpty()
	if position < 0 && sought == 0 && openEnded {
		position = found.last + 1
	}
	out.Int(position)
	return nil
}

// bitposRange reads [start [end [BYTE|BIT]]], and finds faults in the order that Redis does.
func bitposRange(value []byte, args Args) (span, *wire.Error) {
	if len(args) > 3 {
		return span{}, ErrSyntax
	}
	asked, firstOK, lastOK := span{0, -1}, true, true
	if len(args) > 0 {
		asked.first, firstOK = wire.ParseInt(args[0])
	}
	if len(args) > 1 {
		asked.last, lastOK = wire.ParseInt(args[1])
	}
	found, err := bitsOf(value, asked, args[min(len(args), 2):])
	switch {
	case !firstOK:
		return span{}, ErrInteger
	case err != nil:
		return span{}, err
	case !lastOK:
		return span{}, ErrInteger
	}
	return found, nil
}

// findBit returns the first position of a bit within a span, or -1.
func findBit(value []byte, within span, sought uint64) int64 {
	without := sought - 1 // a word that has no such bit
	for offset := within.first; offset <= within.last; {
		word, ok := within.wordAt(value, offset)
		switch {
		case ok && word == without:
			offset += 64
		case bitAt(value, offset) == sought:
			return offset
		default:
			offset++
		}
	}
	return -1
}

// bitOperations combine a source into a result that is at least as long.
var bitOperations = map[string]func(result, source []byte){
	"and": func(result, source []byte) {
		combine(result, source, func(a, b uint64) uint64 { return a & b })
		clear(result[len(source):])
	},
	"or":  func(result, source []byte) { combine(result, source, func(a, b uint64) uint64 { return a | b }) },
	"xor": func(result, source []byte) { subtle.XORBytes(result, result, source) },
	"not": func(result, source []byte) { combine(result, source, func(_, b uint64) uint64 { return ^b }) },
}

func combine(result, source []byte, operator func(a, b uint64) uint64) {
	order := binary.NativeEndian
	for ; len(source) >= 8; result, source = result[8:], source[8:] {
		order.PutUint64(result, operator(order.Uint64(result), order.Uint64(source)))
	}
	for i := range source {
		result[i] = byte(operator(uint64(result[i]), uint64(source[i])))
	}
}

func bitop(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	var word wire.Word
	operation := bitOperations[string(word.Lower(args[1]))]
	if operation == nil {
		return ErrSyntax
	}
	inverts := wire.Is(args[1], "not")
	if inverts && len(args) != 4 {
		return errNotOfMany
	}
	var sources Args
	longest := 0
	for _, key := range args[3:] {
		e, _ := tx.Get(key)
		sources = append(sources, e.Value)
		longest = max(longest, len(e.Value))
	}
	if longest == 0 {
		tx.Delete(args[2])
		out.Int(0)
		return nil
	}
	result, err := editable(tx, sources[0], int64(longest))
	if err != nil {
		return err
	}
	if !inverts {
		sources = sources[1:]
	}
	for _, source := range sources {
		if !tx.Spend(longest) {
			return ErrWork
		}
		operation(result, source)
	}
	tx.Set(args[2], result, 0)
	out.Int(int64(longest))
	return nil
}
