package resp

import "testing"

// The copies replace each other, so the transaction's write is small.
func TestCommandsBesideAScriptBorrowBeforeTheyCopy(t *testing.T) {
	f := start(t, Config{BufferBytes: 1 << 20})
	c := f.dial()
	c.send("MULTI", "EVAL return(1) 1 k")
	c.expect("OK", "QUEUED")
	for range 40 {
		c.send("SETRANGE k 100000 x")
		c.expect("QUEUED")
	}
	c.send("EXEC", "EXISTS k")
	c.expect("TRYAGAIN...", "0")
	if lent := f.resources.Memory.Lent(); lent > 0 {
		t.Errorf("%d bytes have not been given back", lent)
	}
}
