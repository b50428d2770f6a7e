package table

import (
	"slices"
)

// A large page is searched for timers in sections, each a range of tags, so that one key that is due does not cost the reading of thousands.
const (
	sectionBits = 4
	// A page with fewer than leastSectioned keys is searched whole.
	leastSectioned = 400
)

// sections has, for each section of a page, times before which none of its keys is due. Zero says nothing.
type sections [1 << sectionBits]Times

func (s *sections) clone() *sections {
	if s == nil {
		return nil
	}
	return new(*s)
}

// noteDue follows the setting of a timer.
func (p *page) noteDue(at tag, due Times) {
	if p.soonest = Earliest(p.soonest, due); p.sections != nil {
		soonest := &p.sections[at.bucket(p.depth+sectionBits)%len(p.sections)]
		*soonest = Earliest(*soonest, due)
	}
}

// section returns the slots of one.
func (p *page) section(i int) []slot {
	first := slices.IndexFunc(p.slots, func(s slot) bool { return s != gap })
	if first < 0 {
		return nil
	}
	return p.between(Bucket{p.depth + sectionBits, p.slots[first].tag().bucket(p.depth)<<sectionBits + i}.tags())
}

// expired is Table.Expired for one page. It returns about how many entries it read, and stops early once that is over a limit.
func (p *page) expired(now Times, limit int, visit func(Entry)) (read int) {
	search := func(slots []slot) Times {
		soonest := NoExpiry
		read += len(slots) / 16 // Passing over so many takes about as long as reading one entry.
		for s := range p.visit(slots, timedFlag) {
			read++
			if due := p.timer(s).Due(); now.Reaches(due) {
				visit(p.entry(s))
			} else {
				soonest = Earliest(soonest, due)
			}
		}
		return soonest
	}
	switch {
	case p.sections == nil && p.keys < leastSectioned:
		p.soonest = search(p.slots)
		return read
	case p.sections == nil:
		p.sections = new(sections)
	case p.shared:
		p.sections = p.sections.clone()
	}
	p.soonest = NoExpiry
	for i := range p.sections {
		if read < limit && now.Reaches(p.sections[i]) {
			p.sections[i] = search(p.section(i))
		}
		p.soonest = Earliest(p.soonest, p.sections[i])
	}
	return read
}
