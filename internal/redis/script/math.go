package script

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/brightgate/tutti/internal/redis/lua"
)

var mathConstants = fields{"pi": lua.Number(math.Pi), "huge": lua.Number(math.Inf(1))}

var mathLibrary = library{
	"abs":  func(c call) int { return c.results(lua.Number(math.Abs(c.number(1)))) },
	"ceil": unary(0, math.Ceil), "floor": unary(0, math.Floor), "sqrt": unary(0, math.Sqrt),
	"exp": unary(lua.PowerSteps, lua.Exp), "log": unary(lua.PowerSteps, lua.Log),
	"sin": unary(2, math.Sin), "cos": unary(2, math.Cos), "tan": unary(2, math.Tan), "atan": unary(2, math.Atan),
	"sinh": unary(2, math.Sinh), "cosh": unary(2, math.Cosh), "tanh": unary(2, math.Tanh),
	"asin": unsignedOutside(2, math.Asin), "acos": unsignedOutside(2, math.Acos), "log10": unsignedOutside(lua.PowerSteps, log10),
	"deg":   unary(0, func(x float64) float64 { return x / (math.Pi / 180) }),
	"rad":   unary(0, func(x float64) float64 { return x * (math.Pi / 180) }),
	"min":   extreme(func(x, best float64) bool { return x < best }),
	"max":   extreme(func(x, best float64) bool { return x > best }),
	"atan2": func(c call) int { return c.binaryResult(2, math.Atan2) },
	"fmod":  remainder,
	"mod":   remainder,
	"pow": func(c call) int {
		c.Spend(lua.PowerSteps)
		y, x := c.number(2), c.number(1)
		return c.results(lua.Number(lua.Pow(x, y)))
	},
	"ldexp": func(c call) int {
		exponent := c.integer(2)
		return c.results(lua.Number(math.Ldexp(c.number(1), exponent)))
	},
	"frexp": func(c call) int {
		fraction, exponent := math.Frexp(c.number(1))
		return c.results(lua.Number(fraction), lua.Number(exponent))
	},
	"modf":   splitFraction,
	"random": random,
	"randomseed": func(c call) int {
		c.seed(uint32(c.integer(1)))
		return 0
	},
}

// operand returns an argument that is to be calculated with. The powers of a tiny one, or of a huge one's
// inverse, are subnormal numbers, which processors are very slow at.
func (c call) operand(n int) float64 {
	const usualExponent, subnormalSteps = 400, 60
	x := c.number(n)
	if _, exponent := math.Frexp(x); max(exponent, -exponent) > usualExponent {
		c.Spend(subnormalSteps)
	}
	return x
}

// unary makes a function of one number, which takes some steps more than most.
func unary(steps int, f func(float64) float64) func(call) int {
	return func(c call) int {
		c.Spend(steps)
		x := c.operand(1)
		result := f(x)
		if math.IsNaN(result) {
			result = lua.NotANumber(x, x)
		}
		return c.results(lua.Number(result))
	}
}

// unsignedOutside is unary for the functions whose NaN is positive in C, as all are in Go.
func unsignedOutside(steps int, f func(float64) float64) func(call) int {
	return func(c call) int {
		c.Spend(steps)
		x := c.operand(1)
		if math.IsNaN(x) {
			return c.results(lua.Number(x))
		}
		return c.results(lua.Number(f(x)))
	}
}

// binaryResult checks the second argument first, as Redis does.
func (c call) binaryResult(steps int, f func(x, y float64) float64) int {
	c.Spend(steps)
	y, x := c.operand(2), c.operand(1)
	result := f(x, y)
	if math.IsNaN(result) {
		result = lua.NotANumber(x, y)
	}
	return c.results(lua.Number(result))
}

// remainder pays for a subtraction for each bit of the quotient.
func remainder(c call) int {
	_, small := math.Frexp(c.number(2))
	_, large := math.Frexp(c.number(1))
	return c.binaryResult(max(large-small, 0)/2, math.Mod)
}

func splitFraction(c call) int {
	x := c.number(1)
	whole, fraction := math.Modf(x)
	if math.IsInf(x, 0) {
		fraction = 0
	}
	return c.results(lua.Number(whole), lua.Number(math.Copysign(fraction, x)))
}

// log10 is exact for powers of ten, as C's is. Go's makes 1,000 a little less than 3.
func log10(x float64) float64 {
	// The logarithm of 2 is split so that its larger part can be multiplied without rounding.
	const larger = 0x1.34413509f6p-2
	const smaller = math.Ln2/math.Ln10 - larger
	fraction, exponent := math.Frexp(x)
	if exponent > 0 {
		fraction, exponent = 2*fraction, exponent-1
	}
	twos := float64(exponent)
	return float64(twos*smaller) + float64(math.Log10E*lua.Log(fraction)) + twos*larger
}

func extreme(beats func(x, best float64) bool) func(call) int {
	return func(c call) int {
		best := c.number(1)
		for i := 2; i <= c.Count(); i++ {
			if x := c.number(i); beats(x, best) {
				best = x
			}
		}
		return c.results(lua.Number(best))
	}
}

// seed and draw are POSIX's srand48 and lrand48, so that a seed gives the numbers that it does in Redis.
func (m *machine) seed(seed uint32) {
	m.random = uint64(seed)<<16 | 0x330e
	m.isSeeded = true
}

func (m *machine) draw() uint64 {
	if !m.isSeeded {
		m.random = rand.Uint64()
		m.isSeeded = true
	}
	m.random = (m.random*0x5deece66d + 0xb) % (1 << 48)
	return m.random >> 17
}

func random(c call) int {
	fraction := float64(c.draw()%math.MaxInt32) / math.MaxInt32
	if c.Count() == 0 {
		return c.results(lua.Number(fraction))
	}
	if c.Count() > 2 {
		c.fail("wrong number of arguments")
	}
	low, high := 1, c.integer(1)
	if c.Count() == 2 {
		low, high = high, c.integer(2)
	}
	if low > high {
		c.failArgument(c.Count(), "interval is empty")
	}
	return c.results(lua.Number(math.Floor(fraction*float64(int32(high-low+1))) + float64(low)))
}

// bitLibrary is LuaBitOp, which works on 32 bits and returns signed numbers.
var bitLibrary = library{
	"tobit":   func(c call) int { return c.bitsResult(c.bits(1)) },
	"bnot":    func(c call) int { return c.bitsResult(^c.bits(1)) },
	"bswap":   func(c call) int { return c.bitsResult(bits.ReverseBytes32(c.bits(1))) },
	"band":    combine(func(a, b uint32) uint32 { return a & b }),
	"bor":     combine(func(a, b uint32) uint32 { return a | b }),
	"bxor":    combine(func(a, b uint32) uint32 { return a ^ b }),
	"lshift":  shift(func(x uint32, n int) uint32 { return x << n }),
	"rshift":  shift(func(x uint32, n int) uint32 { return x >> n }),
	"arshift": shift(func(x uint32, n int) uint32 { return uint32(int32(x) >> n) }),
	"rol":     shift(bits.RotateLeft32),
	"ror":     shift(func(x uint32, n int) uint32 { return bits.RotateLeft32(x, -n) }),
	"tohex":   toHex,
}

// bits returns the low 32 bits of an argument. As in Redis, an addition rounds it and moves them to
// the end, which works up to 2^51.
func (c call) bits(n int) uint32 {
	x := c.number(n)
	if math.IsNaN(x) {
		return 0 // Go's NaN has a bit set there that C's has not.
	}
	return uint32(math.Float64bits(x + (1<<52 + 1<<51)))
}

func (c call) bitsResult(word uint32) int { return c.results(lua.Number(int32(word))) }

func combine(f func(a, b uint32) uint32) func(call) int {
	return func(c call) int {
		word := c.bits(1)
		for i := c.Count(); i > 1; i-- {
			word = f(word, c.bits(i))
		}
		return c.bitsResult(word)
	}
}

func shift(f func(x uint32, n int) uint32) func(call) int {
	return func(c call) int { return c.bitsResult(f(c.bits(1), int(c.bits(2)%32))) }
}

func toHex(c call) int {
	const formatSteps, mostDigits = 5, 8
	word, format, digits := c.bits(1), "%08x", mostDigits
	if c.Count() > 1 {
		digits = int(int32(c.bits(2)))
	}
	if digits < 0 {
		format, digits = "%08X", -digits
	}
	c.Spend(formatSteps)
	c.AllocateString(mostDigits)
	return c.results(lua.String(fmt.Sprintf(format, word)[mostDigits-min(digits, mostDigits):]))
}
