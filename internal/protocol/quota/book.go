package quota

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
)

// User is a named user that may write.
type User struct {
	Name     string
	Prefixes []string
	Limits
}

// Limits hold for the whole cluster. Zero is no limit.
type Limits struct {
	// Memory is in bytes, with each key counted once, and Writes is for a second.
	Memory, Writes int64
}

// Book has a node's accounts for one list of users. Only a step of the whole node may change it.
type Book struct {
	*Keyspace
	// Revision is that of the list. Figures name accounts by their numbers, so only nodes with the same one exchange any.
	Revision uint64
	// accounts begins with the one that the roles' own passwords share.
	accounts []*Account
	byName   map[string]*Account
	// answered is the last round in which this node has given its figures, which it did at answeredAt.
	answered   uint64
	answeredAt mono.Time
}

// BuiltIn is the name of the account of all who are no named user.
const BuiltIn = "default"

// NewBook returns one that goes on from an earlier Book, which may be nil. It returns nil if there is nobody to bound, or to protect.
func NewBook(revision uint64, users []User, earlier *Book, now mono.Time) *Book {
	if len(users) == 0 || len(users) == 1 && users[0].Limits == (Limits{}) {
		return nil
	}
	b := &Book{Revision: revision, byName: map[string]*Account{}, answeredAt: now}
	prefixesOf := [][]string{theRest: nil}
	for _, u := range users {
		if len(u.Prefixes) > 0 {
			prefixesOf = append(prefixesOf, u.Prefixes)
		}
	}
	if earlier != nil && slices.EqualFunc(earlier.prefixesOf, prefixesOf, slices.Equal) {
		b.Keyspace = earlier.Keyspace
	} else {
		b.Keyspace = newKeyspace(prefixesOf)
	}
	shared, lastOwner := len(users) > 1 && len(prefixesOf) > 1, theRest
	for _, u := range append([]User{{Name: BuiltIn}}, users...) {
		o := theRest
		if len(u.Prefixes) > 0 {
			lastOwner++
			o = lastOwner
		}
		a := earlier.find(u, now)
		a.renew(u, b.Keyspace, o, shared)
		b.accounts, b.byName[u.Name] = append(b.accounts, a), a
	}
	return b
}

// find returns a user's account, or a new one if the name was nobody's or had other keys.
func (b *Book) find(u User, now mono.Time) *Account {
	if b != nil {
		if a := b.byName[u.Name]; a != nil && slices.Equal(a.user.Prefixes, u.Prefixes) {
			return a
		}
	}
	return &Account{doubtUntil: now.Add(firstSumsWithin)}
}

// Of returns the account of whoever has logged in under a name. It is nil on a nil Book, and for a node's own requests, which have none.
func (b *Book) Of(name string) *Account {
	if b == nil || name == "" {
		return nil
	}
	if a := b.byName[name]; a != nil {
		return a
	}
	return b.accounts[0]
}

// Statement is what a node can tell an operator of one account.
type Statement struct {
	User
	// Memory and Rate, which is in writes a second, are the whole cluster's.
	Memory int64
	Rate   float64
	// Held is the memory of its keys on this node, by which its share is judged.
	Held int64
	// Written and Refused count the writes that this node's leaders have taken and turned down.
	Written uint64
	Refused [Reasons]uint64
}

// Statements returns those of all accounts. b may be nil.
func (b *Book) Statements() (all []Statement) {
	if b == nil {
		return nil
	}
	for _, a := range b.accounts {
		s := Statement{User: a.user, Memory: a.memory(), Held: a.held().all(), Rate: a.rate.inAll, Written: a.rate.written.Load()}
		for r := range s.Refused {
			s.Refused[r] = a.refused[r].Load()
		}
		all = append(all, s)
	}
	return all
}
