package table

// claim is what a claim's entry holds. It is zero for any other entry.
type claim struct {
	Text   []byte
	Amount int64
	// Capacity is what the pool's was at the take. If OF made the pool, it is enough to make that again.
	Capacity int64
	Pool     []byte
}

// ReadClaim decodes a claim's entry.
func ReadClaim(e Entry) claim {
	if e.Form() != ClaimForm {
		return claim{}
	}
	r := e.Fields()
	return claim{r.Bytes(), r.Int(), r.Int(), r.Rest()}
}
