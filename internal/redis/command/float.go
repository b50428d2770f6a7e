package command

import (
	"bytes"
	"math/big"
	"regexp"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// INCRBYFLOAT works as Redis does on x86, in C's long double, and rounds the sum to 17 decimal places.
// With a float64, 0.1 plus 0.2 would be 0.30000000000000004 here and 0.3 there.
const (
	floatPrecision = 64
	// A long double is less than two to the power of maxExponent, and if not zero, at least half of two
	// to the power of minExponent.
	maxExponent, minExponent = 16384, -16444
	decimalPlaces            = 17
	maxFloatText             = 5<<10 - 1
	// workPerDigit is how many bytes can be copied in the time that one digit takes to convert.
	workPerDigit = 256
)

var (
	errFloat    = wire.Errorf(wire.Err, "value is not a valid float")
	errInfinite = wire.Errorf(wire.Err, "increment would produce NaN or Infinity")

	// floatSyntax is that of C's strtold, without NaN. Package big by itself accepts other things.
	floatSyntax  = regexp.MustCompile(`^(?i)[+-]?((\d+\.?\d*|\.\d+)(e[+-]?\d+)?|0x([\da-f]+\.?[\da-f]*|\.[\da-f]+)(p[+-]?\d+)?|inf(inity)?)$`)
	decimalScale = new(big.Float).SetUint64(1e17)
)

func incrbyfloat(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	old, present := tx.Get(args[1])
	before := old.Value
	if !present {
		before = []byte("0")
	}
	if len(before) > maxFloatText || len(args[2]) > maxFloatText {
		return errFloat
	}
	if !tx.Spend(workPerDigit * (len(before) + len(args[2]))) {
		return ErrWork
	}
	sum, step := parseFloat(before), parseFloat(args[2])
	if sum == nil || step == nil {
		return errFloat
	}
	if sum.IsInf() || step.IsInf() {
		return errInfinite
	}
	sum.Add(sum, step)
	exponent := sum.MantExp(nil)
	if exponent > maxExponent {
		return errInfinite
	}
	const bitsPerDigit = 3
	if !tx.Spend(workPerDigit * (decimalPlaces + max(exponent, 0)/bitsPerDigit)) {
		return ErrWork
	}
	text := formatFloat(sum)
	tx.Replace(args[1], text, old)
	out.Value(text)
	return nil
}

// parseFloat returns nil for what is not a number, or is beyond the range of a long double.
func parseFloat(text []byte) *big.Float {
	if !floatSyntax.Match(text) {
		return nil
	}
	f := new(big.Float).SetPrec(floatPrecision)
	if bytes.ContainsAny(text, "iI") {
		return f.SetInf(false)
	}
	_, _, err := f.Parse(string(text), 0)
	if err != nil || f.IsInf() {
		return nil
	}
	if exponent := f.MantExp(nil); exponent > maxExponent || exponent < minExponent {
		return nil
	}
	return f
}

// formatFloat is printf's %.17Lf without trailing zeros. Float.Text would take milliseconds for a tiny number.
func formatFloat(f *big.Float) []byte {
	scaled := new(big.Float).SetPrec(2 * floatPrecision).Abs(f)
	scaled.Mul(scaled, decimalScale)
	if wholeBits := scaled.MantExp(nil); wholeBits > 0 {
		scaled.SetPrec(uint(wholeBits)) // rounds to a whole number, and a tie to an even one
	} else if scaled.Cmp(big.NewFloat(0.5)) > 0 {
		scaled.SetInt64(1)
	}
	units, _ := scaled.Int(nil)

	var text []byte
	if f.Sign() < 0 && units.Sign() != 0 {
		text = append(text, '-')
	}
	digits := units.Append(nil, 10)
	digits = append(bytes.Repeat([]byte("0"), max(decimalPlaces+1-len(digits), 0)), digits...)
	point := len(digits) - decimalPlaces
	text = append(text, digits[:point]...)
	if fraction := bytes.TrimRight(digits[point:], "0"); len(fraction) > 0 {
		text = append(append(text, '.'), fraction...)
	}
	return text
}
