package table

// Effect sums up what a request does to clients' keys, in all its slots. Those of its changes are joined with |.
type Effect uint8

const (
	// EndsAHold is that of a confirm or a release.
	EndsAHold Effect = 1 << iota
	closesAKey
	setsAKey
)

// EffectOf returns that of one change.
func EffectOf(old, change *Entry) Effect {
	switch {
	case EndsHold(old, change):
		return EndsAHold
	case Closes(old, change):
		return closesAKey
	case change.Deletes():
		return 0
	}
	return setsAKey
}

// WindsDown reports whether the request confirms or releases a hold, whatever else it does, or only deletes and gives back.
func (e Effect) WindsDown() bool { return e&EndsAHold != 0 || e == closesAKey }
