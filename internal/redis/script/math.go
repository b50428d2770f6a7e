package script

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"

	lua "github.com/yuin/gopher-lua"
)

var mathConstants = map[string]lua.LValue{"pi": lua.LNumber(math.Pi), "huge": lua.LNumber(math.Inf(1))}

var mathLibrary = library{
	"abs": unary(math.Abs), "ceil": unary(math.Ceil), "floor": unary(math.Floor), "sqrt": unary(math.Sqrt),
	"exp": unary(math.Exp), "log": unary(math.Log), "log10": unary(log10), "pow": binary(math.Pow),
	"sin": unary(math.Sin), "cos": unary(math.Cos), "tan": unary(math.Tan),
	"sinh": unary(math.Sinh), "cosh": unary(math.Cosh), "tanh": unary(math.Tanh),
	"asin": unary(math.Asin), "acos": unary(math.Acos), "atan": unary(math.Atan), "atan2": binary(math.Atan2),
	"fmod": binary(math.Mod), "mod": binary(math.Mod),
	"deg":   unary(func(x float64) float64 { return x / (math.Pi / 180) }),
	"rad":   unary(func(x float64) float64 { return x * (math.Pi / 180) }),
	"min":   extreme(func(x, best float64) bool { return x < best }),
	"max":   extreme(func(x, best float64) bool { return x > best }),
	"ldexp": func(c call) int { return c.results(lua.LNumber(math.Ldexp(c.number(1), c.integer(2)))) },
	"frexp": func(c call) int {
		fraction, exponent := math.Frexp(c.number(1))
		return c.results(lua.LNumber(fraction), lua.LNumber(exponent))
	},
	"modf": func(c call) int {
		whole, fraction := math.Modf(c.number(1))
		return c.results(lua.LNumber(whole), lua.LNumber(fraction))
	},
	"random": random,
	"randomseed": func(c call) int {
		c.random = rand.New(rand.NewPCG(math.Float64bits(c.number(1)), 0))
		return 0
	},
}

func unary(f func(float64) float64) func(call) int {
	return func(c call) int { return c.results(lua.LNumber(f(c.number(1)))) }
}

func binary(f func(a, b float64) float64) func(call) int {
	return func(c call) int { return c.results(lua.LNumber(f(c.number(1), c.number(2)))) }
}

// log10 is exact for powers of ten, as C's is. Go's makes 1,000 a little less than 3.
func log10(x float64) float64 {
	logarithm := math.Log10(x)
	if whole := math.Round(logarithm); math.Pow(10, whole) == x {
		return whole
	}
	return logarithm
}

func extreme(beats func(x, best float64) bool) func(call) int {
	return func(c call) int {
		best := c.number(1)
		for i := 2; i <= c.count(); i++ {
			if x := c.number(i); beats(x, best) {
				best = x
			}
		}
		return c.results(lua.LNumber(best))
	}
}

func random(c call) int {
	if c.random == nil {
		c.random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	}
	if c.count() == 0 {
		return c.results(lua.LNumber(c.random.Float64()))
	}
	low, high := 1, c.integer(1)
	if c.count() > 1 {
		low, high = high, c.integer(2)
	}
	if low > high {
		c.fail("bad argument #%d (interval is empty)", c.count())
	}
	return c.results(lua.LNumber(low + c.random.IntN(high-low+1)))
}

// bitLibrary is LuaBitOp, which works on 32 bits and returns signed numbers.
var bitLibrary = library{
	"tobit":   func(c call) int { return c.wordResult(c.word(1)) },
	"bnot":    func(c call) int { return c.wordResult(^c.word(1)) },
	"bswap":   func(c call) int { return c.wordResult(bits.ReverseBytes32(c.word(1))) },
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

// word returns the low 32 bits of an argument.
func (c call) word(n int) uint32 { return uint32(truncate(math.RoundToEven(c.number(n)))) }

func (c call) wordResult(word uint32) int { return c.results(lua.LNumber(int32(word))) }

func combine(f func(a, b uint32) uint32) func(call) int {
	return func(c call) int {
		word := c.word(1)
		for i := 2; i <= c.count(); i++ {
			word = f(word, c.word(i))
		}
		return c.wordResult(word)
	}
}

func shift(f func(x uint32, n int) uint32) func(call) int {
	return func(c call) int { return c.wordResult(f(c.word(1), int(c.word(2)%32))) }
}

func toHex(c call) int {
	format, digits := "%08x", c.integerOr(2, 8)
	if digits < 0 {
		format, digits = "%08X", -digits
	}
	c.spend(conversionSteps)
	return c.results(lua.LString(fmt.Sprintf(format, c.word(1))[8-min(digits, 8):]))
}
