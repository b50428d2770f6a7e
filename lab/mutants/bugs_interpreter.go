package main

// The interpreter of scripts.
var interpreterBugs = []mutant{
	{"lua-reads-locals-early", "x + f() uses the x from before the call, unlike Redis",
		[]edit{{"redis/lua", "return f.latest(left, a), b", "return a, b"}}},
	{"lua-target-unprotected", "t[i], i = 1, 2 stores under the new i",
		[]edit{{"redis/lua", "use.slot = copySlot", ""}}},
	{"lua-loop-shares-variable", "the closures of all turns of a loop share one variable",
		[]edit{{"redis/lua", "f.declare(s.slot, Number(i))", "(&local{slot: s.slot}).store(f, Nil, Nil, Number(i))"}}},
	{"lua-libraries-changeable", "a script can change a library for the scripts after it",
		[]edit{{"redis/lua", "table.checkChangeable() //", "//"}}},
	{"lua-closures-free", "closures do not count as memory",
		[]edit{{"redis/lua", "f.m.Allocate(functionBytes + pointerBytes*(1+len(c.captures)))", ""}}},
	{"lua-collisions-free", "keys that collide cost no steps",
		[]edit{{"redis/lua", "t.machine.Spend(links % 2)", ""}}},
	{"lua-recursion-free", "Go's stack does not count as memory",
		[]edit{{"redis/lua", "m.Allocate((f.levels - m.mostLevels) * levelBytes)", ""}}},
	{"lua-library-recursion-free", "the stack of a pattern does not count as memory",
		[]edit{{"redis/script", "m.Recurse(m.depth)", ""}}},
	{"lua-stack-stays", "an idle connection keeps the stack of its deepest script",
		[]edit{{"redis/script", "if call.Script.program.IsFlat {", "if true {"}}},
	{"lua-refused-memory-counts", "slow scripts wait for the collection of memory that a script never got",
		[]edit{{"redis/script", "return min(s.used.Memory, MaxMemory)", "return s.used.Memory"}}},
	{"lua-serials-run-on", "a script that runs again finds its tables in another order",
		[]edit{{"redis/lua", "m.serial = firstSerial", ""}}},
	{"lua-catches-limits", "pcall catches the panic that stops a script",
		[]edit{{"redis/lua", "if !m.throwing {", "if !m.throwing && m.depth == depth {"}}},
}
