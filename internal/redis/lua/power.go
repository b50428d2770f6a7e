package lua

import "math"

// Go's Pow, Exp and Log are often wrong in the last bit, where C's are all but always right, and a
// program sees that as soon as it rounds a price such as 100 * 1.1^3. These work with twice the
// precision, and round once.

// PowerSteps is the price of each.
const PowerSteps = 20

// Pow is C's pow.
func Pow(x, y float64) float64 {
	rough := math.Pow(x, y)
	switch {
	case math.IsNaN(rough) && math.IsNaN(x) && math.Abs(math.Mod(y, 2)) == 1:
		return math.Abs(x)
	case math.IsNaN(rough):
		return NotANumber(x, y)
	case !isOrdinary(rough), math.Abs(x) == 1, y == 0, y == 2:
		return rough
	}
	return math.Copysign(exp(log(math.Abs(x)).times(wide{y, 0})), rough)
}

// Exp is C's exp.
func Exp(x float64) float64 {
	const beyondRange = 800
	if math.Abs(x) < beyondRange {
		return exp(wide{x, 0})
	}
	return math.Exp(x)
}

// Log is C's log.
func Log(x float64) float64 {
	if x > 0 && isOrdinary(x) {
		return log(x).high
	}
	return math.Log(x)
}

// NotANumber returns the NaN that C makes of two operands on amd64, whose sign a program can print:
// the first that is a NaN, and else a negative one.
func NotANumber(x, y float64) float64 {
	switch {
	case math.IsNaN(x):
		return x
	case math.IsNaN(y):
		return y
	}
	return math.Copysign(math.NaN(), -1)
}

func isOrdinary(x float64) bool { return x != 0 && math.Abs(x) <= math.MaxFloat64 }

// wide is the sum of a number and a correction that is too small to change it.
type wide struct{ high, low float64 }

const roundedLn2 = 0x1.62e42fefa39efp-1

var ln2 = wide{roundedLn2, math.Ln2 - roundedLn2}

func normalized(high, low float64) wide {
	sum := high + low
	return wide{sum, low - (sum - high)}
}

func (a wide) plus(b wide) wide {
	sum := a.high + b.high
	ofB := sum - a.high
	lost := (a.high - (sum - ofB)) + (b.high - ofB)
	return normalized(sum, lost+a.low+b.low)
}

func (a wide) times(b wide) wide {
	product := float64(a.high * b.high)
	lost := math.FMA(a.high, b.high, -product)
	return normalized(product, lost+a.high*b.low+a.low*b.high)
}

// expMinusOne is for x within ±0.35. It sums Taylor's series for x/256, and then squares eight times.
func expMinusOne(x wide) wide {
	const halvings, factorial, inverse = 8, 5040, 0x1.a01a01a01a01ap-13
	x = wide{x.high / (1 << halvings), x.low / (1 << halvings)}
	sum := x
	for _, coefficient := range [...]float64{7, 42, 210, 840, 2520, factorial} {
		sum = sum.plus(wide{coefficient, 0}).times(x)
	}
	sum = sum.times(wide{inverse, 1.0/factorial - inverse})
	for range halvings {
		sum = sum.times(sum.plus(wide{2, 0}))
	}
	return sum
}

func exp(x wide) float64 {
	// The series would give 1 too, but by way of subnormal numbers, which processors are very slow at.
	const negligible = 0x1p-60
	if math.Abs(x.high) < negligible {
		return 1
	}
	twos := math.Round(x.high / math.Ln2)
	rest := x.plus(ln2.times(wide{-twos, 0}))
	return math.Ldexp(expMinusOne(rest).plus(wide{1, 0}).high, int(twos))
}

// log improves on Go's logarithm with one step of Newton's method.
func log(x float64) wide {
	fraction, twos := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, twos = 2*fraction, twos-1
	}
	guess := math.Log(fraction)
	correction := expMinusOne(wide{-guess, 0}).times(wide{fraction, 0}).plus(wide{fraction - 1, 0})
	return ln2.times(wide{float64(twos), 0}).plus(wide{guess, 0}.plus(correction))
}
