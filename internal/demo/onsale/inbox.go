package onsale

import "sync"

// answer is the end of an operation, before it has been checked.
type answer struct {
	op      *Op
	ended   int64
	outcome Outcome
	err     error
}

// inbox takes answers from a store's goroutines to their worker. Those only note the time, so that checking
// one answer does not add to the wait of the next.
type inbox struct {
	sale *sale
	// arrived is signalled by the first answer after take has found none.
	arrived chan struct{}

	mu      sync.Mutex
	answers []answer
	latest  int64 // answers are in order of time, as a record needs them
	awaited bool
}

func (b *inbox) put(op *Op, outcome Outcome, err error) {
	now := b.sale.now()
	b.mu.Lock()
	b.latest = max(b.latest, now)
	b.answers = append(b.answers, answer{op, b.latest, outcome, err})
	wake := b.awaited
	b.awaited = false
	b.mu.Unlock()
	if wake {
		select {
		case b.arrived <- struct{}{}:
		default:
		}
	}
}

// take returns all the answers, in exchange for a slice that has been dealt with.
func (b *inbox) take(spent []answer) []answer {
	b.mu.Lock()
	defer b.mu.Unlock()
	answers := b.answers
	b.answers, b.awaited = spent[:0], len(answers) == 0
	return answers
}
