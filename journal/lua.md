# A Lua of our own

**The problem.** Ordinary Lua gave wrong results with no error, and a correct script overwrote a sold seat. `for _, seat in next, KEYS` could skip its
loop, and `{a, b, owner = f()}` lost its list. An independent review found that 506 of 20,000 random programs differed from Redis (an earlier measurement).
We had [steered round](scripts.md#gopher-lua-is-not-quite-lua) several such faults of gopher-lua, and 12,000 of our own programs had then agreed. That only showed
how little of the grammar our generator knew.

All figures below are from eight cores of a shared machine whose load average was 40 to 70, against Redis 7.0.15.

## The options

| Option | |
|---|---|
| Steer round more faults | Tried before. Each new generator found new ones |
| Another library | The review found none in Go that is faithful to 5.1. We did not search again |
| The reference implementation, through cgo or WebAssembly | Only reasoned about. It would be faithful, but only Go may be needed to build, and its libraries cannot be interrupted |
| Our evaluator on gopher-lua's parser | Only reasoned about. A parser is a third of the work, and we would have had to prove that one faithful and bound its time |
| Our own compiler and register machine | Only reasoned about. Allocating registers and patching jumps is just where gopher-lua went wrong |
| Our own parser, and a tree that evaluates itself | Chosen. A node's method says what it means, and a newcomer can check it |

It is about 3,300 lines. The rewriter, the guards, the threads for `pcall` and the guesses at when to read the clock are gone.

A value is a struct of three words and not an interface, since that would allocate for every number. That takes `unsafe`, in `value.go` and for one string in `operators.go`.
A local variable lives on the stack until a function captures it, and then in a cell. So the parser need not know what will be captured, and no way out of a block has
anything to close. Two of gopher-lua's faults were in that closing.

## What the manual leaves open

Scripts are written and tried on Redis, so they depend on what it does and not on what the manual says. We follow it wherever it does the same on every run.

- **Tables.** We first meant to match only the array part. But the length of a list with holes depends on when the hash part fills up, and Lua 5.1's hashes have no seed.
  So the whole layout is the same, and the order of `pairs` came with it. The price is that keys can be chosen to collide, so each link of a chain costs steps.
- **Registers.** In `x + f()`, a local `x` is read after the call. That also holds for `(y and nil or x) + f()`, which we found by reasoning about the reference compiler's
  jumps. Our generator could not write that form until we added it.
- **Constants.** `0` and `-0` are one constant in a function, and whichever comes first stands for both.
- **`table.sort`** makes the same comparisons, which decides ties. **`math.random`** gives the same numbers for a seed.
- **Powers.** Go's functions are often wrong in the last bit, so `power.go` works with twice the precision. Of 20,000 random arguments, these many differed from Redis:

| | Go's | Ours |
|---|---|---|
| `x ^ y` | 14,496 | 15 |
| `x ^ y` for a whole `y` | 13,170 | 13 |
| both whole, `x` below 20 | 1,992 | 95, which are nine exact ties such as `10^23` |
| `math.exp` | 2,751 | 20 |
| `math.log` | 940 | 4 |
| `math.log10` | 5,580 | 7 |
| `math.sin`, which we left alone | 5,184 | |

[The documents](../docs/scripts.md#how-it-differs-from-redis) list what still differs.

## A million programs

    go test -tags clients ./test/clients -run RandomScripts -v -timeout 30m -programs 1100000 -first-program 3000000

The programs come from a grammar (`test/clients/testdata/grammar.txt`) with every statement, operator and metamethod, and the libraries that we offer, rightly and wrongly called.
A program logs all that can be seen of its values: 17 digits, each table's length, and the order of its fields. Its parts run under `pcall`, so one error does not hide the rest.
One text in twenty has a token damaged, and is only compiled.

| Of 1,100,000 programs, in 320 s | |
|---|---|
| Agreed, and met no error | 490,094 (45%) |
| Agreed, and caught some errors | 475,544 (43%) |
| Agreed, and ended in an error | 78,291 (7%) |
| Damaged, and both compiled it or both refused it | 8,211 and 46,775 (5%) |
| Passed one of our limits, and so were not compared | 1,085 (0.1%) |
| Differed | 0 |

Errors are compared like any other value, with their text and their line. Two things are forgiven: how a syntax error quotes a string, and a variable's name that only Redis gives.
The programs' prelude hides the rest of what the documents list. It keeps tables from being keys, compares eight digits of the inexact functions, and stops Redis's collector.

The first runs found these faults of ours: a panic on a syntax error inside a function, `%c` of a huge number, `math.log10` of a tiny one, `bit.tobit` of Go's NaN, and a line break after
a name in a constructor. **We guessed** that nobody could tell if `xpcall`'s handler ran after the stack was unwound. One program in 250,000 could, by `error(e, 3)`, so it now runs where
the error is thrown. They also found faults of the generator. More than once it let a table become a key, which made three programs of the first long run differ in the order of `pairs`.
We mended that rule, and ran the same seeds again.

Redis 7.0.15 itself crashes on an uncaught `error({})`, so the generator throws such tables only under `pcall`.

## Steps bound the time

    go test ./internal/redis/script -run '^$' -bench 'Hostile|Compile' -benchtime 5x

The limit of 50 ms was there for instructions whose work we could not count, and it failed an innocent script on a starved machine. It is gone. Of about 130 hostile scripts, the slowest to be
stopped took 22 ms, or 43 ns a step, by multiplying subnormal numbers. The next took 17 ms, and the median 5 ms. With gopher-lua, two of the old ones ran into the 50 ms.
The first measurement found two prices that were too low: reading `9007199254740993` took 84 ns a step, and an error within a reply 53.

A script pauses about every 0.2 ms. One operation on a string of megabytes is not divided, and the longest gap was 3.9 ms.

Go's own stack counts as memory, by the height of each function's tree, and unwinding it after an error costs steps. A command pays for the bytes that it searches, which only the clock used to catch.

Compiling is linear, so the limits on names, constants and functions are gone. An ordinary text of 64 KiB takes 2.6 ms, and the slowest that we could write 13 ms. The parser counts steps too,
and refuses a text that takes more than a script may, which needs something as odd as hundreds of numbers like `5e-324`. The cache is told a size that a test holds against the heap.

## Speed

    go test ./internal/redis/script -run '^$' -bench Scripts
    go test ./e2e -run '^$' -bench Release -benchtime 5x

| | gopher-lua | Ours |
|---|---|---|
| A release, in the interpreter and its draft | 2.8 µs | 2.3 µs |
| Looking at 1,000 seats, of which half is now the store's time | 1.36 ms, 46,030 steps | 0.96 ms, 41,030 steps |
| 50,000 turns of `n = n + i % 7` | 7.9 ms | 1.8 ms |
| The 18th Fibonacci number, by recursion | 0.96 ms | 0.99 ms |
| Filling and walking a table of 2,000 | 2.7 ms | 1.0 ms |
| Compiling the script for seats | 51 µs | 13 µs |
| A release on five nodes, over a `CAS.DEL`, in pipelines of 256 (two runs) | 1.68, 1.44 | 1.47, 1.84 |
| The same, one at a time | 1.21, 1.12 | 1.09, 1.11 |

The target for the last two is 2. The script's own cost there was 24 to 26 µs both before and after; it is that of `CAS.DEL` that varies, from 13 to 18 µs.

## An independent review

The review wrote a second generator from the documents alone, before reading the interpreter or our grammar. It is not in the repository. Its programs went to a
real cluster through a gateway, in both protocols, and some called commands on real keys. Of 800,000, 89% ran to their end, and 244 passed one of our limits and were not compared.

What the documents already listed aside, four things differed: `'nan(1)'` as a number, a fault of C's `%#g`, an empty error, and in one program the sign of a zero. None is worth
matching, so they are now listed too. About a hundred scripts written by hand found one wrong answer: Go misreads a numeral with over 800 digits before its point, and made 1e-101
of a long way to write 1. Such numerals are now rewritten first.

The sandbox gave more. The first two need only a read-only password.

| Fault | Before | After | Mended by |
|---|---|---|---|
| Memory that a script was refused counted as garbage to wait for. One `MGET` can ask for 4 GB | All other slow scripts got `TRYAGAIN` for 32 s | None did | `Allocated` tells at most the limit |
| A connection's goroutine kept the stack of its deepest script | 300 idle connections held 1,107 MiB | 63 MiB | A script that can recurse runs on a goroutine of its own, and so does the parser |
| A pattern's recursion was not counted, and `xpcall`'s handler can pile up a hundred | 8 MiB of stack counted as 1.2 | Stopped at the limit | Patterns and `cjson` add to the same count of levels as calls |
| `BITFIELD` and `INCRBYFLOAT` work on memory that they need not store | 19 MB counted as 4.8, and 9.7 as 1.3 | Stopped at the limit | A command that writes counts its work as memory |
| Subnormal numbers within `^`, `math.asin`, `math.atan` and `math.fmod` | 46 to 54 ms | At most 25 ms | A short cut in `exp`, and a price for extreme arguments |

**A goroutine for every script** was the first cure for the stack. It made a release take 8.0 µs instead of 2.1, nearly all of it to grow the new stack, or 3.3 µs if that was grown at once.
A pool of goroutines would outlive the tests that made them, and was only reasoned about. So the parser notes whether a script is *flat*: it has no function of its own, a low tree, and only
globals that lead to no recursion. Such a script stays on its caller's stack, which one pattern can still grow to 64 KiB, and a release takes 2.1 µs as before.

With `-benchtime 12x` on a quieter machine, a pipelined release cost 2.2 to 2.3 times a `CAS.DEL` (28 to 30 µs against 12 to 13), before any of these changes. That misses the target of 2.
With `5x` it was 1.5 and 1.9. The interpreter is under a tenth of that time, so the rest must be looked for elsewhere.

Of the tests, the new hostile scripts asked only for "changed nothing", which a panic of the interpreter says too. Each now names its limit, and its allocations are held against what was counted.
Nothing got through by way of the packing of values, a reused machine, frozen tables, forged errors or the size of the cache.

## Known differences in release 0.3.0

The language and its libraries otherwise give the answers of Redis 7.0 on amd64, even where Lua's manual promises nothing: the order of `pairs`,
the length of a list with holes, and the order of ties in `table.sort`. These are the exceptions that we know of:

- Tables and functions have serial numbers in place of addresses. That shows in `tostring`, and in the order of `pairs` if they are keys.
  `_G` and the libraries have another order too.
- Nothing is collected while a script runs, so a weak table keeps its fields. In Redis, a collection can also change the order of `pairs`.
- Strings are compared byte by byte. Redis follows the locale that it was started in.
- `^`, `math.exp`, `math.log` and `math.log10` differ in the last bit for about one argument in a thousand, and for a power such as `10^23`
  that lies exactly halfway between two numbers. The trigonometric and hyperbolic functions often differ in their last digits,
  and `math.sinh` and `math.cosh` are infinite from 709.8 on, not 710.5.
- `'nan(1)'` is not a number, although C reads it as one. `%#g` keeps its zeros when it rounds up to a power of ten, where Redis prints `1.e+06`.
  A zero that is worked out from constants behind `and` or `or`, as in `0 / ((x or 1) and -5)`, may have the other sign.
  `math.mod` and `string.gfind` do what `math.fmod` and `string.gmatch` do, but are not `==` to them.
- Errors have the same words, except for those of `cjson.decode` and for how a syntax error quotes a string. An error may lack the name of a
  variable, and in an expression of several lines it may give another of those lines. The table of a command's error has only the field `err`.
- A few texts compile that are too large for Redis, such as a call with 300 arguments.
