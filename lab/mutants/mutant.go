package main

import (
	"path"

	"github.com/brightgate/tutti/lab/overlay"
)

type mutant struct {
	name, bug string
	edits     []edit
}

// edit is an overlay.Edit of a package under internal/.
type edit struct{ pkg, from, to string }

func (m mutant) changes() (all []overlay.Edit) {
	for _, e := range m.edits {
		all = append(all, overlay.Edit{Dir: path.Join("internal", e.pkg), From: e.from, To: e.to})
	}
	return all
}
