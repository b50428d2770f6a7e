package meta

// MayShowViews reports whether a node's views are as new as any that it has shown before. Until the root has confirmed
// them, they may come from an old disk. Until a new root has taken its census, they are those of the survivor that
// founded it, which may have been behind this node.
func MayShowViews(s *State, confirmed bool) bool { return confirmed && !s.AwaitsCensus() }
