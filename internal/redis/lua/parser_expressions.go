package lua

import "math"

// binding returns how tightly a binary operator holds the operands to its left and right. It is zero
// for any other token.
func binding(kind string) (left, right int) {
	switch kind {
	case "or":
		return 1, 1
	case "and":
		return 2, 2
	case "==", "~=", "<", "<=", ">", ">=":
		return 3, 3
	case "..":
		return 5, 4
	case "+", "-":
		return 6, 6
	case "*", "/", "%":
		return 7, 7
	case "^":
		return 10, 9
	}
	return 0, 0
}

const unaryBinding = 8

var arithmeticOperators = map[string]arithmeticOperator{"+": add, "-": subtract, "*": multiply, "/": divide, "%": modulo, "^": power}

var comparisons = map[string]func(m *Machine, a, b Value) bool{
	"==": (*Machine).equal,
	"~=": func(m *Machine, a, b Value) bool { return !m.equal(a, b) },
	"<":  (*Machine).Less,
	"<=": (*Machine).atMost,
	">":  func(m *Machine, a, b Value) bool { return m.Less(b, a) },
	">=": func(m *Machine, a, b Value) bool { return m.atMost(b, a) },
}

// expression parses one whose value is used, and not merely tested.
func (p *parser) expression() expression { return p.used(p.operators(0)) }

// used is told of each expression at the moment when the reference implementation would add it to the
// function's constants. There 0 and -0 count as the same constant, so the first stands for both.
func (p *parser) used(e expression) expression {
	switch e := e.(type) {
	case *logical:
		p.used(e.right)
	case *constant:
		if n, isNumber := numeral(e); isNumber && n == 0 {
			if p.scope.zero == nil {
				p.scope.zero = e
			}
			e.value = p.scope.zero.value
		}
	}
	return e
}

func numeral(e expression) (n float64, ok bool) {
	c, isConstant := e.(*constant)
	if !isConstant {
		return 0, false
	}
	return c.value.Float(), c.value.kind == NumberKind
}

func (p *parser) list() list {
	items := []expression{p.expression()}
	for p.accept(",") {
		items = append(items, p.expression())
	}
	if last, isMultiple := items[len(items)-1].(multiple); isMultiple {
		return list{items[:len(items)-1], last}
	}
	return list{singles: items}
}

// operators parses an expression up to the first operator that binds no tighter than the limit.
func (p *parser) operators(limit int) expression {
	outer := p.enter()
	e := p.unary()
	for {
		operator := p.token.kind
		left, right := binding(operator)
		if left <= limit {
			break
		}
		p.advance()
		e = p.binary(operator, e, right)
		p.raise()
	}
	p.leave(outer)
	return e
}

// unary and binary work out beforehand just what the reference implementation does. Otherwise
// Frame.operands and parser.used would not see the same variables and constants as it does.
func (p *parser) unary() expression {
	switch {
	case p.accept("not"):
		operand := p.operators(unaryBinding)
		if c, isConstant := operand.(*constant); isConstant {
			return &constant{Boolean(!c.value.IsTrue())}
		}
		return &not{operand}
	case p.accept("-"):
		operand := p.operators(unaryBinding)
		if n, isNumber := numeral(operand); isNumber {
			return &constant{Number(-n)}
		}
		return &negation{p.used(operand), p.previous.line}
	case p.accept("#"):
		operand := p.used(p.operators(unaryBinding))
		return &length{operand, p.previous.line}
	}
	return p.simple()
}

// binary parses the right operand, up to a limit as for operators.
func (p *parser) binary(operator string, left expression, limit int) expression {
	if operator == "and" || operator == "or" {
		return p.logical(operator == "or", left, limit)
	}
	if op, isArithmetic := arithmeticOperators[operator]; isArithmetic {
		return p.arithmetic(op, left, limit)
	}
	p.used(left)
	right := p.used(p.operators(limit))
	if operator == ".." {
		return &concatenation{left, right, p.previous.line}
	}
	return &comparison{comparisons[operator], left, right, p.previous.line}
}

func (p *parser) logical(isOr bool, left expression, limit int) expression {
	if c, isConstant := left.(*constant); isConstant && c.value.IsTrue() != isOr {
		return single(p.operators(limit))
	}
	if isOr {
		p.used(left)
	}
	return &logical{isOr, left, p.operators(limit), !mayCountAs(isOr, left)}
}

// mayCountAs reports whether an expression may count as true, or as false, for all that its constants tell.
func mayCountAs(truth bool, e expression) bool {
	switch e := e.(type) {
	case *constant:
		return e.value.IsTrue() == truth
	case *not:
		return mayCountAs(!truth, e.operand)
	case *logical:
		leftMayDecide := e.isOr == truth && !e.isAlwaysRight
		return leftMayDecide || mayCountAs(truth, e.right)
	}
	return true
}

func (p *parser) arithmetic(op arithmeticOperator, left expression, limit int) expression {
	a, leftIsNumber := numeral(left)
	if !leftIsNumber {
		p.used(left)
	}
	right := p.operators(limit)
	b, rightIsNumber := numeral(right)
	dividesByZero := b == 0 && (op == divide || op == modulo)
	if leftIsNumber && rightIsNumber && !dividesByZero {
		p.spend(op.steps())
		if result := op.apply(a, b); !math.IsNaN(result) {
			return &constant{Number(result)}
		}
	}
	p.used(right)
	return &arithmetic{op, p.used(left), right, p.previous.line}
}

// single returns an expression that has one value even at the end of a list.
func single(e expression) expression {
	if many, isMultiple := e.(multiple); isMultiple {
		return &firstOnly{many}
	}
	return e
}

func (p *parser) simple() expression {
	switch p.token.kind {
	case numberToken, stringToken, "nil":
		p.advance()
		return &constant{p.previous.value}
	case "true", "false":
		p.advance()
		return &constant{Boolean(p.previous.kind == "true")}
	case "...":
		if !p.scope.code.isVariadic {
			p.fail("cannot use '...' outside a vararg function")
		}
		p.scope.code.needsArg = false
		p.advance()
		return varargs{}
	case "{":
		return p.constructor()
	case "function":
		p.advance()
		return p.function(p.token.line, nil)
	}
	return p.suffixed()
}

// suffixed parses a name or parentheses, and the fields and calls that follow.
func (p *parser) suffixed() expression {
	e := p.primary()
	for {
		switch p.token.kind {
		case ".":
			p.advance()
			e = p.field(p.used(e))
		case "[":
			p.used(e)
			key := p.bracketed()
			e = &index{object: e, key: key, line: p.previous.line}
			p.raise()
		case ":":
			p.advance()
			method := p.field(p.used(e))
			method.isMethod = true
			e = p.call(method)
		case "(", "{", stringToken:
			e = p.call(p.used(e))
		default:
			return e
		}
	}
}

func (p *parser) primary() expression {
	opening := p.token
	if p.accept(nameToken) {
		return p.resolve(p.previous.text)
	}
	if !p.accept("(") {
		p.fail("unexpected symbol")
	}
	e := p.operators(0)
	p.expectClosing(")", opening)
	return single(e)
}

// field parses the name after a dot or a colon.
func (p *parser) field(object expression) *index {
	key := p.nameAsKey()
	p.raise()
	return &index{object: object, key: key, line: p.previous.line}
}

func (p *parser) nameAsKey() expression { return &constant{hashString(p.name(), p.spend)} }

func (p *parser) bracketed() expression {
	p.expect("[")
	key := p.expression()
	p.expect("]")
	return key
}

// call parses the arguments.
func (p *parser) call(callee expression) *call {
	opening := p.token
	c := &call{callee: callee, line: opening.line}
	switch opening.kind {
	case "{", stringToken:
		c.arguments.singles = []expression{p.simple()}
	case "(":
		if opening.line != p.previous.line {
			p.fail("ambiguous syntax (function call x new statement)")
		}
		p.advance()
		if p.token.kind != ")" {
			c.arguments = p.list()
		}
		p.expectClosing(")", opening)
	default:
		p.fail("function arguments expected")
	}
	p.raise()
	return c
}

func (p *parser) constructor() expression {
	opening := p.token
	p.advance()
	c := new(constructor)
	for more := true; more && p.token.kind != "}"; more = p.accept(",") || p.accept(";") {
		var key expression
		switch {
		case p.token.kind == "[":
			key = p.bracketed()
			p.expect("=")
		case p.token.kind == nameToken && p.kindAfterNext() == "=":
			key = p.nameAsKey()
			p.advance()
		default:
			c.elements++
		}
		value := p.expression()
		c.fields = append(c.fields, field{key, value, p.previous.line})
	}
	p.expectClosing("}", opening)
	p.raise()
	if n := len(c.fields) - 1; n >= 0 && c.fields[n].key == nil {
		if last, isMultiple := c.fields[n].value.(multiple); isMultiple {
			c.last = last
			c.fields = c.fields[:n]
			c.elements--
		}
	}
	return c
}

// kindAfterNext looks ahead with a copy of the lexer, so that token will be read twice. As in the
// reference implementation, the next token then counts as being on its line.
func (p *parser) kindAfterNext() string {
	ahead := p.lexer
	afterNext := ahead.next()
	p.token.line = afterNext.line
	return afterNext.kind
}
