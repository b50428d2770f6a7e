package lua

import (
	"fmt"
	"slices"
)

// These limits are those of the reference implementation, except for maxHeight.
const (
	maxLocals, maxUpvalues = 200, 60
	// maxNesting bounds the recursion of the parser.
	maxNesting = 200
	// maxHeight bounds the recursion of the evaluator within one function. A chain such as a + b + c
	// makes the tree higher without nesting in the text.
	maxHeight = 1000
)

// scope is what the parser knows of a function that it is in.
type scope struct {
	outer *scope
	code  *code
	line  int
	// locals are the variables in sight, by slot, and captured those of outer functions, by upvalue.
	locals, captured []*variable
	// loops is how many loops are open.
	loops int
	// zero is the function's first constant that is 0 or -0. See parser.used.
	zero *constant
}

type variable struct {
	local
	owner *scope
	// hides is the variable that had the name before, or nil.
	hides *variable
}

func (p *parser) failLimit(s *scope, limit int, what string) {
	who := "main function"
	if s.outer != nil {
		who = fmt.Sprint("function at line ", s.line)
	}
	panic(syntaxError(fmt.Sprintf("%s%s has more than %d %s", place(p.token.line), who, limit, what)))
}

// declare brings variables into sight, and returns the slot of the first.
func (p *parser) declare(names ...string) (slot int) {
	s := p.scope
	slot = len(s.locals)
	if slot+len(names) > maxLocals {
		p.failLimit(s, maxLocals, "local variables")
	}
	for _, name := range names {
		v := &variable{local{name, len(s.locals)}, s, p.visible[name]}
		p.visible[name] = v
		s.locals = append(s.locals, v)
	}
	s.code.slots = max(s.code.slots, len(s.locals))
	return slot
}

// forget takes the variables from a slot on out of sight.
func (p *parser) forget(slot int) {
	for _, v := range slices.Backward(p.scope.locals[slot:]) {
		p.visible[v.name] = v.hides
	}
	p.scope.locals = p.scope.locals[:slot]
}

// resolve returns what a name means here.
func (p *parser) resolve(name string) expression {
	v := p.visible[name]
	if v == nil {
		p.mayRecurse = p.mayRecurse || !p.isFlatGlobal(name)
		return &global{hashString(name, p.spend), p.previous.line}
	}
	return p.reach(p.scope, v)
}

// reach returns a variable as a function sees it. Every function in between has to capture it too.
func (p *parser) reach(s *scope, v *variable) expression {
	const captureSteps, captureBytes = 4, 64
	if v.owner == s {
		return &local{v.name, v.slot}
	}
	i := slices.Index(s.captured, v)
	if i < 0 {
		i = len(s.captured)
		if i == maxUpvalues {
			p.failLimit(s, maxUpvalues, "upvalues")
		}
		p.spend(captureSteps)
		p.size += captureBytes
		s.captured = append(s.captured, v)
		s.code.captures = append(s.code.captures, p.reach(s.outer, v))
	}
	return &upvalue{v.name, i}
}

// enter begins a statement or an expression within another. Its result is for leave.
func (p *parser) enter() (outerHeight int) {
	p.nesting++
	if p.nesting > maxNesting {
		panic(syntaxError(place(p.token.line) + "chunk has too many syntax levels"))
	}
	outerHeight, p.height = p.height, 0
	return outerHeight
}

func (p *parser) leave(outerHeight int) {
	p.nesting--
	p.raise()
	p.height = max(p.height, outerHeight)
}

// raise notes a node above all that has been parsed since enter.
func (p *parser) raise() {
	p.height++
	if p.height > maxHeight {
		p.fail("function or expression too complex")
	}
}
