package lua

import "fmt"

// Program is a compiled text. It never changes, and any number of machines may run it at once.
type Program struct {
	main function
	// Size bounds the memory that it takes, with the text.
	Size int
	// IsFlat is set if it needs little of Go's stack: its tree is low, it defines no function, and it
	// names only flat global variables.
	IsFlat bool
}

// Compile takes a time in proportion to the length of the text. It calls spend as it goes, in the
// steps of Machine.Spend, and that may panic to end it. A flat global variable is one through which
// no deep recursion can be reached.
func Compile(source string, spend func(steps int), isFlatGlobal func(name string) bool) (program *Program, err error) {
	defer func() {
		failure := recover()
		if syntax, isSyntax := failure.(syntaxError); isSyntax {
			err = syntax
		} else if failure != nil {
			panic(failure)
		}
	}()
	const programBytes = 256
	p := &parser{lexer: lexer{source: source, line: 1, spend: spend}, visible: map[string]*variable{}, isFlatGlobal: isFlatGlobal}
	p.size = programBytes + 2*len(source) // Names refer to the text, and strings are copied from it.
	main := &code{isVariadic: true}
	p.scope = &scope{code: main}
	p.advance()
	main.body = p.statements()
	main.height = p.height
	p.expect(endToken)
	isFlat := !p.mayRecurse && main.height <= freeLevels
	return &Program{function{code: main}, p.size, isFlat}, nil
}

// parser descends through the grammar, with a method for each rule. This file has the rules for
// statements, and parser_expressions.go the others.
type parser struct {
	lexer
	// token is the next one to be consumed.
	previous, token token

	scope   *scope
	visible map[string]*variable
	// nesting is how many statements and expressions are open, and height is that of the tallest tree
	// that has been made within the innermost.
	nesting, height int
	size            int

	isFlatGlobal func(name string) bool
	mayRecurse   bool
}

func (p *parser) advance() {
	// tokenBytes is the most that the tree takes for one token.
	const tokenBytes = 112
	p.size += tokenBytes
	p.previous = p.token
	p.token = p.next()
}

func (p *parser) fail(message string) {
	near := p.token.text
	if p.token.kind == endToken {
		near = endToken
	}
	failNear(p.token.line, message, near)
}

// accept consumes a token of some kind, if it comes next.
func (p *parser) accept(kind string) bool {
	if p.token.kind != kind {
		return false
	}
	p.advance()
	return true
}

func (p *parser) expect(kind string) {
	if !p.accept(kind) {
		p.fail("'" + kind + "' expected")
	}
}

// expectClosing is expect for the end of something that began with another token.
func (p *parser) expectClosing(kind string, opening token) {
	if p.token.kind != kind && p.token.line != opening.line {
		p.fail(fmt.Sprintf("'%s' expected (to close '%s' at line %d)", kind, opening.kind, opening.line))
	}
	p.expect(kind)
}

func (p *parser) name() string {
	p.expect(nameToken)
	return p.previous.text
}

func (p *parser) names() []string {
	names := []string{p.name()}
	for p.accept(",") {
		names = append(names, p.name())
	}
	return names
}

func (p *parser) atEndOfBlock() bool {
	switch p.token.kind {
	case "else", "elseif", "end", "until", endToken:
		return true
	}
	return false
}

// statements leaves the variables that they declare in sight, which block does not.
func (p *parser) statements() block {
	var body block
	for isLast := false; !isLast && !p.atEndOfBlock(); {
		isLast = p.token.kind == "return" || p.token.kind == "break"
		outer := p.enter()
		body = append(body, p.statement())
		p.leave(outer)
		p.accept(";")
	}
	return body
}

func (p *parser) block() block {
	inSight := len(p.scope.locals)
	body := p.statements()
	p.forget(inSight)
	return body
}

func (p *parser) statement() statement {
	first := p.token
	switch {
	case p.accept("if"):
		return p.choice(first)
	case p.accept("do"):
		body := p.block()
		p.expectClosing("end", first)
		return body
	case p.accept("while"):
		condition := p.operators(0)
		p.expect("do")
		return &whileLoop{condition, p.loopBody(first)}
	case p.accept("repeat"):
		return p.repeatLoop(first)
	case p.accept("for"):
		return p.forLoop(first)
	case p.accept("function"):
		return p.functionStatement(first)
	case p.accept("local"):
		return p.declaration()
	case p.accept("return"):
		return p.returnStatement()
	case p.accept("break"):
		if p.scope.loops == 0 {
			p.fail("no loop to break")
		}
		return breakStatement{}
	}
	e := p.suffixed()
	if c, isCall := e.(*call); isCall {
		return c
	}
	return p.assignment(e)
}

func (p *parser) choice(first token) statement {
	s := new(choice)
	for more := true; more; more = p.accept("elseif") {
		condition := p.operators(0)
		p.expect("then")
		s.branches = append(s.branches, branch{condition, p.block()})
	}
	if p.accept("else") {
		s.otherwise = p.block()
	}
	p.expectClosing("end", first)
	return s
}

// loopBody parses a block and its "end".
func (p *parser) loopBody(first token) block {
	p.scope.loops++
	body := p.block()
	p.scope.loops--
	p.expectClosing("end", first)
	return body
}

// repeatLoop keeps the variables of the body in sight for the condition.
func (p *parser) repeatLoop(first token) statement {
	inSight := len(p.scope.locals)
	p.scope.loops++
	body := p.statements()
	p.scope.loops--
	p.expectClosing("until", first)
	condition := p.operators(0)
	p.forget(inSight)
	return &repeatLoop{condition, body}
}

func (p *parser) forLoop(first token) statement {
	names := p.names()
	if len(names) == 1 && p.accept("=") {
		s := &numericFor{start: p.expression(), step: &constant{Number(1)}}
		p.expect(",")
		s.limit = p.expression()
		if p.accept(",") {
			s.step = p.expression()
		}
		p.expect("do")
		s.line = p.previous.line
		s.slot = p.declare(names...)
		s.body = p.loopBody(first)
		p.forget(s.slot)
		return s
	}
	if len(names) == 1 && p.token.kind != "in" {
		p.fail("'=' or 'in' expected")
	}
	p.expect("in")
	s := &genericFor{count: len(names), line: p.token.line}
	s.values = p.list()
	p.expect("do")
	s.slot = p.declare(names...)
	s.body = p.loopBody(first)
	p.forget(s.slot)
	return s
}

// functionStatement is "function a.b:c() end", which is an assignment.
func (p *parser) functionStatement(first token) statement {
	name := p.resolve(p.name())
	for p.accept(".") {
		name = p.field(name)
	}
	var parameters []string
	if p.accept(":") {
		name = p.field(name)
		parameters = []string{"self"}
	}
	return &assignment{name.(target), p.function(first.line, parameters), first.line}
}

func (p *parser) declaration() statement {
	if p.accept("function") {
		name := p.name()
		variable := &local{name, p.declare(name)}
		return &localFunction{variable, p.function(p.token.line, nil)}
	}
	names := p.names()
	s := &declaration{count: len(names)}
	if p.accept("=") {
		s.values = p.list()
	}
	s.slot = p.declare(names...)
	return s
}

func (p *parser) returnStatement() statement {
	if p.atEndOfBlock() || p.token.kind == ";" {
		return &returnStatement{}
	}
	values := p.list()
	if c, isCall := values.last.(*call); isCall && len(values.singles) == 0 {
		return tailCall{c}
	}
	return &returnStatement{values}
}

func (p *parser) assignment(first expression) statement {
	targets := []target{p.target(first)}
	for p.accept(",") {
		if len(targets) > maxNesting-p.nesting {
			p.failLimit(p.scope, len(targets)-1, "variables in assignment")
		}
		targets = append(targets, p.protectEarlier(targets, p.target(p.suffixed())))
	}
	p.expect("=")
	values := p.list()
	switch {
	case len(targets) == 1 && len(values.singles) == 0:
		return &assignment{targets[0], values.last, p.previous.line}
	case len(targets) == 1 && len(values.singles) == 1 && values.last == nil:
		return &assignment{targets[0], values.singles[0], p.previous.line}
	}
	return &multipleAssignment{targets, values, p.previous.line}
}

// target checks the expression that has just been parsed. A variable in parentheses is no target.
func (p *parser) target(e expression) target {
	t, isTarget := e.(target)
	if !isTarget || p.previous.kind == ")" {
		p.fail("syntax error")
	}
	return t
}

// protectEarlier returns the next target of an assignment. If that is a variable which earlier targets
// use as an object or a key, they are changed to use a copy of it.
func (p *parser) protectEarlier(earlier []target, next target) target {
	variable, isLocal := next.(*local)
	if !isLocal {
		return next
	}
	p.spend(len(earlier) / valuesPerStep)
	// No variable is declared within an assignment, so the slots beyond those in sight are free.
	copySlot := len(p.scope.locals) + len(earlier)
	redirect := func(e expression) {
		if use := registerOf(e); use != nil && use.slot == variable.slot {
			use.slot = copySlot
			next = &savedLocal{variable, copySlot}
			p.scope.code.slots = max(p.scope.code.slots, copySlot+1)
		}
	}
	for _, t := range earlier {
		if field, isIndex := t.(*index); isIndex {
			redirect(field.object)
			redirect(field.key)
		}
	}
	return next
}

// function parses parameters and a body. Parameters holds those that are implied.
func (p *parser) function(line int, parameters []string) *code {
	p.mayRecurse = true
	c := new(code)
	p.scope = &scope{outer: p.scope, code: c, line: line}
	p.expect("(")
	for more := p.token.kind != ")"; more; more = !c.isVariadic && p.accept(",") {
		switch {
		case p.accept(nameToken):
			parameters = append(parameters, p.previous.text)
		case p.accept("..."):
			c.isVariadic = true
		default:
			p.fail("<name> or '...' expected")
		}
	}
	c.parameters = len(parameters)
	p.declare(parameters...)
	if c.isVariadic {
		c.needsArg = true
		p.declare("arg")
	}
	p.expect(")")

	// The body's tree is evaluated in a call of its own, so it adds nothing to the height of this one.
	outerHeight := p.height
	p.height = 0
	c.body = p.statements()
	c.height, p.height = p.height, outerHeight

	p.expectClosing("end", token{kind: "function", line: line})
	p.forget(0)
	p.scope = p.scope.outer
	return c
}
