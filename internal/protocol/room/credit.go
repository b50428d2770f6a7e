package room

import "math"

// Credit is how many bytes a node may save beyond what is on its disk. Within that, the store is sure to have the
// room to free its garbage again. A save cannot be taken back, so whatever is large asks first.
type Credit struct {
	// Bytes is for any save. Freeing is at least as much, and is for deletes and confirms.
	Bytes, Freeing int64
	// Final is set if the store has freed all that it can, so that waiting would bring no more.
	Final bool
}

// Unlimited is the credit of a disk that never fills.
var Unlimited = Credit{Bytes: math.MaxInt64 / 4, Freeing: math.MaxInt64 / 4}

// For returns the credit for one kind of save.
func (c Credit) For(freeing bool) int64 {
	if freeing {
		return c.Freeing
	}
	return c.Bytes
}
