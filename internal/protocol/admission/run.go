package admission

// Sent is a command of a run, with what became of it.
//
// A run is some writes followed by some reads, all of one connection and slot, that travel as one request. A node runs
// them in order, and runs nothing after a command that it has turned down before running it.
type Sent struct {
	Writes bool
	Fate   Fate
	Doubt  *RetryState
}

// Settle returns how many commands at the start of a run are over, and leaves in each one's Fate what its caller is to
// be told. The others are to be sent again, ahead of all later commands.
//
// A write is sent again only if no later one can have started. That holds even if it names itself: its first copy may
// have been barred and saved no reply, and then the second would apply after the later write. Reads that follow a
// command which is sent again are repeated even if they succeeded, since they must come after it.
func Settle(run []Sent) (over int) {
	for i, s := range run {
		if s.Writes && s.Fate != TurnedDown {
			over = i + 1
		}
	}
	if last := over - 1; last >= 0 && run[last].Fate == Unknown && run[last].Doubt.Keep > 0 {
		run[last].Doubt.Raise()
		over = last
	}
	for over < len(run) && run[over].Fate.Ends() {
		over++
	}
	for i := range run[:over] {
		s := &run[i]
		if s.Fate == TurnedDown {
			// It ran, and was given up while it waited for an earlier write to commit. Its own error would invite a resend.
			s.Fate = Unknown
		}
		s.Fate = s.Doubt.Conclude(s.Fate)
	}
	return over
}
