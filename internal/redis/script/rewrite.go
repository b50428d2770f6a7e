package script

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/yuin/gopher-lua/ast"
)

// The interpreter counts instructions, but three of them can do any amount of harm in one step.
// The rewriter replaces those with calls of guards (guards.go), under names that no script can spell:
//
//	a .. b .. c    becomes   concat(a, b, c)
//	t[k] = v       becomes   assign(t, k, v)
//	{...}          becomes   built({...})
//	{[k] = v}      becomes   built(reserve(bytes), {[key(k)] = v})
//
// It also steers round the places where gopher-lua differs from Lua 5.1.
const (
	concatGuard = "(concat)"
	assignGuard = "(assign)"
	builtGuard  = "(built)"
	boundGuard  = "(bound)"
	// These pay for a table while it is being made, since its constructor may never finish.
	reserveGuard = "(reserve)"
	keyGuard     = "(key)"
)

const (
	// maxNesting is Lua's own limit. It bounds the recursion of the rewriter and of the compiler.
	maxNesting = 200
	// The compiler searches lists for each name and constant that it meets, so its time grows with
	// the number of those times the number of different ones. maxSearch bounds that product.
	maxSearch = 2 << 20
	// maxTerms bounds the statements and expressions of a script.
	maxTerms = 16 << 10
)

// Some things take the compiler far longer than their text suggests. They are priced in units of about
// half a microsecond, as the rewriter meets them.
const (
	// briefWork can be done in about one Slice.
	briefWork, maxWork = 500, 50_000
	// functionWork stands for the 20 KiB of buffers that each function gets.
	functionWork = 25
	// hardNumberWork is the worst that it takes to read a numeral, or to find a remainder.
	hardNumberWork = 50
)

type rewriter struct {
	work           int
	beforeLongWork func()
	// operators counts the arithmetic operators directly above the expression in hand. For each, the
	// compiler tries again to reduce that expression to a constant.
	operators int
	variables int

	depth, terms int
	functions    int
	mentions     int
	constants    map[string]struct{}
	// locals counts the variables in scope, or a few more, and mostLocals is its peak.
	locals, mostLocals int
}

// rewrite returns the statements to compile in place of a script's own. It panics, with the reason,
// if the script must be refused. It calls beforeLongWork once it finds that the script is not brief.
func rewrite(statements []ast.Stmt, beforeLongWork func()) []ast.Stmt {
	r := rewriter{constants: make(map[string]struct{}), beforeLongWork: beforeLongWork}
	r.block(statements)
	if r.mentions*(len(r.constants)+r.mostLocals) > maxSearch {
		panic("the script has too many names and constants; pass data in ARGV")
	}
	return statements
}

func (r *rewriter) enter() {
	r.depth++
	r.terms++
	if r.depth > maxNesting {
		panic("chunk has too many syntax levels")
	}
	if r.terms > maxTerms {
		panic("the script has too many statements and expressions")
	}
}

func (r *rewriter) leave() { r.depth-- }

func (r *rewriter) spend(work int) {
	wasBrief := r.work <= briefWork
	r.work += work
	if r.work > maxWork {
		panic("the script has too many functions, or too much arithmetic in one expression")
	}
	if wasBrief && r.work > briefWork {
		r.beforeLongWork()
	}
}

func (r *rewriter) mention(text string) {
	r.mentions++
	r.constants[text] = struct{}{}
}

func (r *rewriter) block(statements []ast.Stmt) {
	outer := r.locals
	for i, statement := range statements {
		statements[i] = r.statement(statement)
	}
	r.mostLocals = max(r.mostLocals, r.locals)
	r.locals = outer
}

func (r *rewriter) statement(statement ast.Stmt) ast.Stmt {
	r.enter()
	defer r.leave()
	switch s := statement.(type) {
	case *ast.AssignStmt:
		r.list(s.Lhs)
		r.list(s.Rhs)
		if isSimpleAssignment(s) {
			return assignment(s, s.Lhs[0], s.Rhs[0])
		}
		return r.assignmentByLocals(s)
	case *ast.FuncDefStmt:
		return r.statement(definitionAsAssignment(s))
	case *ast.LocalAssignStmt:
		r.locals += len(s.Names)
		r.list(s.Exprs)
		// The compiler takes "local f = function" for "local function f", in which f means itself.
		// Only the latter has a last line. A spare value keeps the two apart.
		if len(s.Exprs) == 1 && isFunction(s.Exprs[0]) && s.LastLine() == 0 {
			s.Exprs = append(s.Exprs, at(s, &ast.NilExpr{}))
		}
	case *ast.FuncCallStmt:
		s.Expr = r.expression(s.Expr)
	case *ast.DoBlockStmt:
		r.block(s.Stmts)
	case *ast.WhileStmt:
		// The test moves into the body, so that the loop starts as loopBody makes it.
		test := at(s, &ast.IfStmt{Condition: s.Condition, Else: []ast.Stmt{at(s, &ast.BreakStmt{})}})
		s.Condition = at(s, &ast.TrueExpr{})
		s.Stmts = r.loopBody(s, slices.Insert(s.Stmts, 0, ast.Stmt(test)))
	case *ast.RepeatStmt:
		s.Condition = r.expression(s.Condition)
		s.Stmts = r.loopBody(s, s.Stmts)
	case *ast.IfStmt:
		s.Condition = r.expression(s.Condition)
		r.block(s.Then)
		r.block(s.Else)
	case *ast.NumberForStmt:
		r.locals += 4
		s.Init = r.loopBound(s.Init)
		s.Limit = r.loopBound(s.Limit)
		s.Step = r.loopBound(s.Step)
		s.Stmts = r.loopBody(s, s.Stmts)
	case *ast.GenericForStmt:
		r.locals += 3 + len(s.Names)
		r.list(s.Exprs)
		s.Stmts = r.loopBody(s, s.Stmts)
	case *ast.ReturnStmt:
		r.list(s.Exprs)
	case *ast.BreakStmt:
	default:
		panic(fmt.Sprintf("line %d: Lua 5.1 has no goto or labels", statement.Line()))
	}
	return statement
}

// isSimpleAssignment leaves out what the compiler can get wrong by working in the variable itself, such
// as "a, b = b, a", "a = (b or c) and a", and "a = f()" where a is the last parameter.
func isSimpleAssignment(s *ast.AssignStmt) bool {
	if len(s.Lhs) > 1 || len(s.Rhs) > 1 {
		return false
	}
	switch s.Rhs[0].(type) {
	case *ast.ArithmeticOpExpr, ast.ConstExpr:
		return true
	}
	_, isField := s.Lhs[0].(*ast.AttrGetExpr)
	return isField
}

func isFunction(expression ast.Expr) bool {
	_, is := expression.(*ast.FunctionExpr)
	return is
}

// loopBody makes up for two faults of the compiler's. It misdirects a jump back to another jump, so
// the body starts with a spare variable. And "break" lets go of the variables that functions have
// captured only if one at the top of the body is known to be. So if there are functions, one more,
// which is never made, captures the spare variable.
func (r *rewriter) loopBody(loop ast.Stmt, body []ast.Stmt) []ast.Stmt {
	const spare = "(spare)"
	functionsBefore := r.functions
	r.locals++
	r.block(body)
	start := []ast.Stmt{at(loop, &ast.LocalAssignStmt{Names: []string{spare}, Exprs: []ast.Expr{at(loop, &ast.TrueExpr{})}})}
	if r.functions > functionsBefore {
		r.spend(functionWork)
		use := at(loop, &ast.ReturnStmt{Exprs: []ast.Expr{at(loop, &ast.IdentExpr{Value: spare})}})
		function := at(loop, &ast.FunctionExpr{ParList: &ast.ParList{}, Stmts: []ast.Stmt{use}})
		never := []ast.Stmt{at(loop, &ast.ReturnStmt{Exprs: []ast.Expr{function}})}
		start = append(start, at(loop, &ast.IfStmt{Condition: at(loop, &ast.FalseExpr{}), Then: never}))
	}
	return append(start, body...)
}

// loopBound lets a bound of a numeric loop be a string, as in "for i = 1, ARGV[1]".
func (r *rewriter) loopBound(bound ast.Expr) ast.Expr {
	bound = r.expression(bound)
	switch bound.(type) {
	case nil, *ast.NumberExpr, *ast.UnaryLenOpExpr:
		return bound
	}
	return guard(bound, boundGuard, bound)
}

func (r *rewriter) list(expressions []ast.Expr) {
	for i, expression := range expressions {
		expressions[i] = r.expression(expression)
	}
}

func (r *rewriter) expression(expression ast.Expr) ast.Expr {
	r.enter()
	defer r.leave()
	above := r.operators
	defer func() { r.operators = above }()
	r.spend(above)
	r.operators = 0
	switch e := expression.(type) {
	case nil, *ast.NilExpr, *ast.TrueExpr, *ast.FalseExpr, *ast.Comma3Expr:
	case *ast.IdentExpr:
		r.variables++
		r.mention(e.Value)
	case *ast.StringExpr:
		r.mention(e.Value)
	case *ast.NumberExpr:
		if isHardNumeral(e.Value) {
			r.spend(hardNumberWork * (2 + above))
		}
		// The compiler would read 010 as octal.
		n, ok := parseNumber(e.Value)
		if !ok {
			panic(fmt.Sprintf("line %d: malformed number", e.Line()))
		}
		e.Value = strconv.FormatFloat(n, 'e', -1, 64)
		r.mention(e.Value)
	case *ast.AttrGetExpr:
		e.Object = r.expression(e.Object)
		e.Key = r.expression(e.Key)
	case *ast.TableExpr:
		return r.constructor(e)
	case *ast.FuncCallExpr:
		r.mention(e.Method)
		e.Func = r.expression(e.Func)
		e.Receiver = r.expression(e.Receiver)
		r.list(e.Args)
	case *ast.StringConcatOpExpr:
		operands := concatOperands(e)
		r.list(operands)
		return guard(e, concatGuard, operands...)
	case *ast.LogicalOpExpr:
		e.Lhs = r.expression(e.Lhs)
		e.Rhs = r.expression(e.Rhs)
	case *ast.RelationalOpExpr:
		e.Lhs = r.expression(e.Lhs)
		e.Rhs = r.expression(e.Rhs)
	case *ast.ArithmeticOpExpr:
		r.operators = above + 1
		variablesBefore := r.variables
		e.Lhs = r.expression(e.Lhs)
		e.Rhs = r.expression(e.Rhs)
		if e.Operator == "%" && r.variables == variablesBefore {
			r.spend(hardNumberWork * r.operators)
		}
	case *ast.UnaryMinusOpExpr:
		r.operators = above + 1
		e.Expr = r.expression(e.Expr)
	case *ast.UnaryNotOpExpr:
		e.Expr = r.expression(e.Expr)
	case *ast.UnaryLenOpExpr:
		e.Expr = r.expression(e.Expr)
	case *ast.FunctionExpr:
		r.functions++
		r.spend(functionWork)
		r.locals += len(e.ParList.Names)
		r.block(e.Stmts)
	default:
		panic(fmt.Sprintf("line %d: unknown kind of expression", expression.Line()))
	}
	return expression
}

// isHardNumeral reports whether a numeral may be one of those that are slow to read, such as 5e-324.
func isHardNumeral(numeral string) bool {
	const mostEasyDigits = 19
	return len(numeral) > mostEasyDigits || strings.ContainsAny(numeral, "eEpP")
}

// constructor guards the making of a table.
func (r *rewriter) constructor(e *ast.TableExpr) ast.Expr {
	// A list this short takes no more memory than its instructions suggest.
	const shortList = 4
	keys := 0
	for _, field := range e.Fields {
		field.Key = r.expression(field.Key)
		field.Value = r.expression(field.Value)
		if field.Key == nil {
			continue
		}
		keys++
		if _, isName := field.Key.(*ast.StringExpr); !isName {
			field.Key = guard(field.Key, keyGuard, field.Key)
		}
	}
	if keys == 0 && len(e.Fields) <= shortList {
		return guard(e, builtGuard, e)
	}
	bytes := strconv.Itoa(fieldBytes*keys + elementBytes*(len(e.Fields)-keys))
	r.mention(bytes)
	return guard(e, builtGuard, guard(e, reserveGuard, at(e, &ast.NumberExpr{Value: bytes})), e)
}

func concatOperands(e *ast.StringConcatOpExpr) []ast.Expr {
	operands := []ast.Expr{e.Lhs}
	for {
		next, continues := e.Rhs.(*ast.StringConcatOpExpr)
		if !continues {
			return append(operands, e.Rhs)
		}
		operands = append(operands, next.Lhs)
		e = next
	}
}

// at gives a new node the line of the one that it stands for.
func at[Node ast.PositionHolder](origin ast.PositionHolder, node Node) Node {
	node.SetLine(origin.Line())
	node.SetLastLine(origin.LastLine())
	return node
}

// guard returns a call that takes one value from each argument, and has one result.
func guard(origin ast.PositionHolder, name string, arguments ...ast.Expr) *ast.FuncCallExpr {
	switch last := arguments[len(arguments)-1].(type) {
	case *ast.FuncCallExpr:
		last.AdjustRet = true
	case *ast.Comma3Expr:
		last.AdjustRet = true
	}
	function := at(origin, &ast.IdentExpr{Value: name})
	return at(origin, &ast.FuncCallExpr{Func: function, Args: arguments, AdjustRet: true})
}

func assignment(origin ast.Stmt, target, value ast.Expr) ast.Stmt {
	field, isField := target.(*ast.AttrGetExpr)
	if !isField {
		return at(origin, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{value}})
	}
	call := guard(origin, assignGuard, field.Object, field.Key, value)
	call.AdjustRet = false
	return at(origin, &ast.FuncCallStmt{Expr: call})
}

// assignmentByLocals puts every table, key and value in a new local variable, and then assigns
// them one by one, from the right as Lua does.
func (r *rewriter) assignmentByLocals(s *ast.AssignStmt) ast.Stmt {
	var names []string
	newLocal := func() ast.Expr {
		name := "(" + strconv.Itoa(len(names)) + ")"
		names = append(names, name)
		r.locals++
		r.mentions++
		return at(s, &ast.IdentExpr{Value: name})
	}
	var values []ast.Expr
	for _, target := range s.Lhs {
		if field, isField := target.(*ast.AttrGetExpr); isField {
			values = append(values, field.Object, field.Key)
			field.Object = newLocal()
			field.Key = newLocal()
		}
	}
	var steps []ast.Stmt
	for _, target := range s.Lhs {
		steps = append(steps, assignment(s, target, newLocal()))
	}
	steps = append(steps, at(s, &ast.LocalAssignStmt{Names: names, Exprs: append(values, s.Rhs...)}))
	slices.Reverse(steps)
	return at(s, &ast.DoBlockStmt{Stmts: steps})
}

// definitionAsAssignment turns "function t:f() end" into "t.f = function(self) end".
func definitionAsAssignment(s *ast.FuncDefStmt) ast.Stmt {
	target := s.Name.Func
	if target == nil {
		method := at(s, &ast.StringExpr{Value: s.Name.Method})
		target = at(s, &ast.AttrGetExpr{Object: s.Name.Receiver, Key: method})
		s.Func.ParList.Names = slices.Insert(s.Func.ParList.Names, 0, "self")
	}
	return at(s, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{s.Func}})
}
