package command

import (
	"bytes"
	"math"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/wire"
)

var (
	errFieldType    = wire.Errorf(wire.Err, "Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.")
	errOverflowType = wire.Errorf(wire.Err, "Invalid OVERFLOW type specified")
	errFieldsOnlyRO = wire.Errorf(wire.Err, "BITFIELD_RO only supports the GET subcommand")
)

// field is an integer of up to 64 bits, anywhere in a value.
type field struct {
	signed        bool
	width, offset int64
}

// overflow says what becomes of a number that does not fit its field.
type overflow uint8

const (
	wrap overflow = iota
	saturate
	refuse
)

var overflows = map[string]overflow{"wrap": wrap, "sat": saturate, "fail": refuse}

// fieldStep is one GET, SET or INCRBY of a BITFIELD.
type fieldStep struct {
	field
	sets, adds bool
	operand    int64
	overflow   overflow
}

// workPerBit is how many bytes can be copied in the time that a bit of a field takes to read and write.
const workPerBit = 32

func parseField(kind, offset []byte) (field, *wire.Error) {
	digits, signed := bytes.CutPrefix(kind, []byte("i"))
	if !signed && !bytes.HasPrefix(kind, []byte("u")) {
		return field{}, errFieldType
	}
	widest := int64(64)
	if !signed {
		digits = kind[1:]
		widest = 63
	}
	width, ok := wire.ParseInt(digits)
	if !ok || width < 1 || width > widest {
		return field{}, errFieldType
	}
	unit := int64(1)
	offset, countsFields := bytes.CutPrefix(offset, []byte("#"))
	if countsFields {
		unit = width
	}
	start, err := parseBitOffset(offset, unit)
	return field{signed, width, start}, err
}

func parseFieldSteps(args Args) ([]fieldStep, *wire.Error) {
	var steps []fieldStep
	var word wire.Word
	mode := wrap
	for len(args) > 0 {
		step, length := fieldStep{overflow: mode}, 4
		switch name := string(word.Lower(args[0])); {
		case name == "overflow" && len(args) >= 2:
			var known bool
			mode, known = overflows[string(word.Lower(args[1]))]
			if !known {
				return nil, errOverflowType
			}
			args = args[2:]
			continue
		case name == "get" && len(args) >= 3:
			length = 3
		case name == "set" && len(args) >= 4:
			step.sets = true
		case name == "incrby" && len(args) >= 4:
			step.adds = true
		default:
			return nil, ErrSyntax
		}
		var err *wire.Error
		step.field, err = parseField(args[1], args[2])
		if err != nil {
			return nil, err
		}
		if length == 4 {
			var ok bool
			step.operand, ok = wire.ParseInt(args[3])
			if !ok {
				return nil, ErrInteger
			}
		}
		steps = append(steps, step)
		args = args[length:]
	}
	return steps, nil
}

// truncate returns what the field holds when it is given the lowest bits of n.
func (f field) truncate(n int64) int64 {
	spare := 64 - f.width
	if f.signed {
		return n << spare >> spare
	}
	return int64(uint64(n) << spare >> spare)
}

func (f field) read(value []byte) int64 {
	var n uint64
	for i := range f.width {
		n = n<<1 | bitAt(value, f.offset+i)
	}
	return f.truncate(int64(n))
}

func (f field) write(value []byte, n int64) {
	for i := range f.width {
		putBit(value, f.offset+i, uint64(n)>>(f.width-1-i)&1)
	}
}

func (f field) limits() (lowest, highest int64) {
	if f.signed {
		highest = math.MaxInt64 >> (64 - f.width)
		return -highest - 1, highest
	}
	return 0, math.MaxInt64 >> (63 - f.width)
}

// next returns what a SET or INCRBY makes of a field that holds old, unless the step is refused.
func (s fieldStep) next(old int64) (n int64, ok bool) {
	lowest, highest := s.limits()
	n = s.operand
	// Redis reads a negative operand of an unsigned SET as a huge one.
	tooHigh := n > highest || !s.signed && n < 0
	fits := lowest <= n && n <= highest
	if s.adds {
		n += old
		wrapped := (n < old) != (s.operand < 0)
		tooHigh = s.operand > 0
		fits = !wrapped && lowest <= n && n <= highest
	}
	switch {
	case fits:
		return n, true
	case s.overflow == wrap:
		return s.truncate(n), true
	case s.overflow == refuse:
		return 0, false
	case tooHigh:
		return highest, true
	}
	return lowest, true
}

// run replies to one step. The value is long enough for it, if it writes.
func (s fieldStep) run(value []byte, out *wire.Output) {
	old := s.read(value)
	if !s.sets && !s.adds {
		out.Int(old)
		return
	}
	n, ok := s.next(old)
	if !ok {
		out.Null()
		return
	}
	s.write(value, n)
	if s.adds {
		out.Int(n)
	} else {
		out.Int(old)
	}
}

// bitfield makes BITFIELD, or BITFIELD_RO.
func bitfield(mayWrite bool) func(*kv.Txn, Args, *wire.Output) *wire.Error {
	return func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
		steps, err := parseFieldSteps(args[2:])
		if err != nil {
			return err
		}
		var length, bits int64
		for _, s := range steps {
			bits += s.width
			if s.sets || s.adds {
				length = max(length, (s.offset+s.width+7)/8)
			}
		}
		if length > 0 && !mayWrite {
			return errFieldsOnlyRO
		}
		if !tx.Spend(workPerBit * int(bits)) {
			return ErrWork
		}
		old, _ := tx.Get(args[1])
		value := old.Value
		if length > 0 {
			value, err = editable(tx, value, length)
			if err != nil {
				return err
			}
		}
		out.Array(len(steps))
		for _, s := range steps {
			s.run(value, out)
		}
		if length > 0 && !bytes.Equal(value, old.Value) {
			tx.Replace(args[1], value, old)
		}
		return nil
	}
}
