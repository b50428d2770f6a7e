package lua

import (
	"fmt"
	"math"
	"math/bits"
	"unsafe"
)

// Table is an array for the keys from 1 up to some size, and a hash table for all others.
//
// Programs can see how that is done: it decides the order of pairs, and the length of a list with
// holes. So the hash functions, the handling of collisions and the moments and sizes of growth are
// all those of the reference implementation. Keys can therefore be chosen to collide, and every link
// of a chain is paid for.
type Table struct {
	machine *Machine
	array   []Value
	// nodes is empty or has a power of two of them. Those from lastFree on have been used.
	nodes     []node
	metatable *Table
	lastFree  int
	serial    uint32
	frozen    bool
}

// node is a field, and a link in a chain that starts at the home of its key. A field that is set to
// nil keeps its node until the table is resized, so that a traversal can go on from it.
type node struct {
	key, value Value
	next       *node
	index      int
}

const tableBytes, nodeBytes = int(unsafe.Sizeof(Table{})), int(unsafe.Sizeof(node{}))

// NewTable returns a table with room for the keys from 1 to elements, and for some other fields.
func (m *Machine) NewTable(elements, fields int) *Table {
	m.Allocate(tableBytes)
	t := &Table{machine: m, serial: m.nextSerial()}
	t.resize(elements, fields)
	return t
}

// Freeze makes every later attempt to change the table an error.
func (t *Table) Freeze() { t.frozen = true }

func (t *Table) checkChangeable() {
	if t.frozen {
		t.machine.fail("Attempt to modify a readonly table")
	}
}

// SetMetatable sets the metatable, or removes it if that is nil.
func (t *Table) SetMetatable(metatable *Table) {
	t.checkChangeable()
	t.metatable = metatable
}

// Get returns a field, without metamethods.
func (t *Table) Get(key Value) Value {
	if i, inArray := t.arrayIndex(key); inArray {
		return t.array[i]
	}
	if len(t.nodes) == 0 {
		return Nil
	}
	if n := t.find(t.machine.hashed(key)); n != nil {
		return n.value
	}
	return Nil
}

// Set sets a field, without metamethods.
func (t *Table) Set(key, value Value) {
	t.checkChangeable()
	*t.slot(key) = value
}

// At is Get for an integer.
func (t *Table) At(index int) Value { return t.Get(Number(index)) }

// SetAt is Set for an integer.
func (t *Table) SetAt(index int, value Value) { t.Set(Number(index), value) }

// Shift moves the elements from first to last by one place, up if the distance is 1 and down if it is -1.
func (t *Table) Shift(first, last, distance int) {
	if first > last {
		return
	}
	t.checkChangeable()
	staysInArray := min(first, first+distance) >= 1 && max(last, last+distance) <= len(t.array)
	if staysInArray {
		t.machine.Spend((last - first) / (2 * valuesPerStep))
		copy(t.array[first+distance-1:], t.array[first-1:last])
		return
	}
	from := first
	if distance > 0 {
		from = last
	}
	for ; first <= from && from <= last; from -= distance {
		t.machine.Spend(1)
		t.SetAt(from+distance, t.At(from))
	}
}

// listIndex returns a key that is a positive integer, and zero for any other.
func listIndex(key Value) int {
	n := key.Float()
	inRange := key.kind == NumberKind && n >= 1 && n <= math.MaxInt32
	if inRange && float64(int(n)) == n {
		return int(n)
	}
	return 0
}

func (t *Table) arrayIndex(key Value) (i int, inArray bool) {
	i = listIndex(key) - 1
	return i, i >= 0 && i < len(t.array)
}

// hashed returns a key that is ready for the hash table. Constants are hashed by the compiler.
func (m *Machine) hashed(key Value) Value {
	if key.kind != StringKind || key.stringHash() != 0 {
		return key
	}
	return hashString(key.Text(), m.Spend)
}

func hashString(s string, spend func(steps int)) Value {
	const hashedPerStep = 16
	hash := uint32(len(s))
	for i := len(s); i > 0; i-- {
		hash ^= hash<<5 + hash>>2 + uint32(s[i-1])
		if i%hashedPerStep == 0 {
			spend(1)
		}
	}
	return String(s).withHash(hash)
}

// home returns the node at which the search for a hashed key begins.
func (t *Table) home(key Value) *node {
	mask := uint32(len(t.nodes) - 1)
	switch {
	case key.kind == StringKind:
		return &t.nodes[key.stringHash()&mask]
	case key.kind == BooleanKind:
		return &t.nodes[uint32(key.bits)&mask]
	case key.kind == NumberKind && key.Float() == 0: // of either sign
		return &t.nodes[0]
	}
	return &t.nodes[(uint32(key.bits)+uint32(key.bits>>32))%(mask|1)]
}

// find returns the node of a hashed key, or nil.
func (t *Table) find(key Value) *node {
	if len(t.nodes) == 0 {
		return nil
	}
	for n, links := t.home(key), 0; n != nil; n, links = n.next, links+1 {
		t.machine.Spend(links % 2)
		mayBeEqual := n.key.bits == key.bits || key.kind == NumberKind
		if mayBeEqual && t.machine.RawEqual(n.key, key) {
			return n
		}
	}
	return nil
}

// slot returns the place of a key's value, and makes one if there is none.
func (t *Table) slot(key Value) *Value {
	if i, inArray := t.arrayIndex(key); inArray {
		return &t.array[i]
	}
	if key.IsNil() {
		t.machine.fail("table index is nil")
	}
	if key.kind == NumberKind && math.IsNaN(key.Float()) {
		t.machine.fail("table index is NaN")
	}
	key = t.machine.hashed(key)
	n := t.find(key)
	if n == nil {
		n = t.claimNode(key)
	}
	if n == nil {
		t.makeRoom(key)
		return t.slot(key)
	}
	return &n.value
}

// claimNode gives a new key a node, or returns nil if none is free. If a key from another chain has
// taken the new one's home, that key moves.
func (t *Table) claimNode(key Value) *node {
	if len(t.nodes) == 0 {
		return nil
	}
	t.machine.Spend(1)
	home := t.home(key)
	if home.value.IsNil() {
		home.key = key
		return home
	}
	free := t.freeNode()
	if free == nil {
		return nil
	}
	previous := t.home(home.key)
	if previous == home {
		*free = node{key, Nil, home.next, free.index}
		home.next = free
		return free
	}
	for previous.next != home {
		t.machine.Spend(1)
		previous = previous.next
	}
	previous.next = free
	*free = node{home.key, home.value, home.next, free.index}
	*home = node{key, Nil, nil, home.index}
	return home
}

// freeNode passes each node only once between resizes, so the nodes' price covers it.
func (t *Table) freeNode() *node {
	for t.lastFree > 0 {
		t.lastFree--
		if n := &t.nodes[t.lastFree]; n.key.IsNil() {
			return n
		}
	}
	return nil
}

// makeRoom resizes the table for its fields and one more key. The array gets the largest power of
// two as its size that would leave it more than half full.
func (t *Table) makeRoom(newKey Value) {
	t.machine.Spend(4 + (len(t.array)+len(t.nodes))/valuesPerStep)
	// byPower[p] counts the indexes that an array of 2^p has room for, but none that is smaller.
	var byPower [32]int
	fields := 0
	count := func(index int) {
		fields++
		if index > 0 {
			byPower[bits.Len(uint(index-1))]++
		}
	}
	for i := range t.array {
		if !t.array[i].IsNil() {
			count(i + 1)
		}
	}
	for i := range t.nodes {
		if n := &t.nodes[i]; !n.value.IsNil() {
			count(listIndex(n.key))
		}
	}
	count(listIndex(newKey))

	size, inArray, fitting := 0, 0, 0
	for power := 0; 1<<power/2 < fields; power++ {
		fitting += byPower[power]
		if fitting > 1<<power/2 {
			size, inArray = 1<<power, fitting
		}
	}
	t.resize(size, fields-inArray)
}

func (t *Table) resize(elements, fields int) {
	if elements > MaxList {
		panic(Excess(fmt.Sprintf("made a list of more than %d elements", MaxList)))
	}
	oldArray, oldNodes := t.array, t.nodes
	if elements != len(oldArray) {
		t.machine.Allocate(elements * valueBytes)
		t.array = make([]Value, elements)
		copy(t.array, oldArray)
	}
	t.nodes = nil
	if fields > 0 {
		size := 1 << bits.Len(uint(fields-1))
		t.machine.Allocate(size * nodeBytes)
		t.nodes = make([]node, size)
		for i := range t.nodes {
			t.nodes[i].index = i
		}
	}
	t.lastFree = len(t.nodes)
	for i := elements; i < len(oldArray); i++ {
		if !oldArray[i].IsNil() {
			*t.slot(Number(i + 1)) = oldArray[i]
		}
	}
	for i := len(oldNodes) - 1; i >= 0; i-- {
		if n := &oldNodes[i]; !n.value.IsNil() {
			*t.slot(n.key) = n.value
		}
	}
}

// Length is the operator #. It returns an index whose field is present while the next is not, or zero.
// If there are several, a binary search decides.
func (t *Table) Length() int {
	present, absent := 0, len(t.array)
	endsFull := absent == 0 || !t.array[absent-1].IsNil()
	if endsFull {
		present, absent = absent, absent+1
		for !t.At(absent).IsNil() {
			t.machine.Spend(1)
			present, absent = absent, 2*absent
			if absent > math.MaxInt32-2 {
				return t.firstBorder()
			}
		}
	}
	t.machine.Spend(bits.Len(uint(absent-present)) / 2)
	for absent-present > 1 {
		if middle := (present + absent) / 2; t.At(middle).IsNil() {
			absent = middle
		} else {
			present = middle
		}
	}
	return present
}

func (t *Table) firstBorder() int {
	length := 0
	for !t.At(length + 1).IsNil() {
		t.machine.Spend(1)
		length++
	}
	return length
}

// Next returns the field after a key, or the first after nil. At the end, its key is nil.
func (t *Table) Next(after Value) (key, value Value) {
	// Positions count through the array, and then through the nodes.
	start := 0
	if i, inArray := t.arrayIndex(after); inArray {
		start = i + 1
	} else if !after.IsNil() {
		n := t.find(t.machine.hashed(after))
		if n == nil {
			t.machine.fail("invalid key to 'next'")
		}
		start = len(t.array) + n.index + 1
	}
	at := start
	for ; value.IsNil() && at < len(t.array); at++ {
		key, value = Number(at+1), t.array[at]
	}
	for ; value.IsNil() && at < len(t.array)+len(t.nodes); at++ {
		n := &t.nodes[at-len(t.array)]
		key, value = n.key, n.value
	}
	t.machine.Spend(1 + (at-start)/valuesPerStep)
	if value.IsNil() {
		return Nil, Nil
	}
	return key, value
}

// All yields the fields in the order of Next.
func (t *Table) All(yield func(key, value Value) bool) {
	key, value := t.Next(Nil)
	for !key.IsNil() && yield(key, value) {
		key, value = t.Next(key)
	}
}
