package meta

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Name stands for one unbroken history of a cluster's keys. Whatever can drop an acknowledged write makes a new
// one: init and restore draw a new id, and giving up lost data raises the generation. The zero Name is none.
type Name struct {
	Cluster ClusterID
	// Generation is the one in which data was last given up, or zero if none has been.
	Generation uint32
}

func (n Name) String() string {
	if n.Generation == 0 {
		return n.Cluster.String()
	}
	return fmt.Sprintf("%s-%08x", n.Cluster, n.Generation)
}

// The text is not quoted, since a password may have been put in its place.
var errName = errors.New("a cluster's name is 16 hexadecimal digits, perhaps with a dash and 8 more, and cannot be chosen: " +
	"copy it from the output of `tutti init`, `tutti restore` or `tutti status`")

// ParseName reads what Name.String wrote, in either case.
func ParseName(text string) (Name, error) {
	idText, generationText, hasGeneration := strings.Cut(text, "-")
	id, err := strconv.ParseUint(idText, 16, 64)
	if err != nil || len(idText) != 16 || id == 0 {
		return Name{}, errName
	}
	if !hasGeneration {
		return Name{Cluster: ClusterID(id)}, nil
	}
	generation, err := strconv.ParseUint(generationText, 16, 32)
	if err != nil || len(generationText) != 8 {
		return Name{}, errName
	}
	return Name{ClusterID(id), uint32(generation)}, nil
}

// Continues reports whether n is the other name, or a later one of the same cluster. A node that has not heard
// of a loss does not answer to the name that it made, since that node may be among those that were given up.
func (n Name) Continues(other Name) bool {
	return n.Cluster == other.Cluster && n.Generation >= other.Generation
}

// Name returns the cluster's present name.
func (s *State) Name() Name {
	if s.generation <= s.Cluster.Generation {
		return Name{Cluster: s.Cluster.ID}
	}
	return Name{s.Cluster.ID, s.generation}
}

// Generation returns the latest in which any ensemble but the root has been founded.
func (s *State) Generation() uint32 { return s.generation }

// Closed reports whether clients are kept from an ensemble's keys until an operator opens it.
func (s *State) Closed(e *Ensemble) bool { return e.Closed || s.Cluster.Restoring != 0 }
