package main

import (
	"fmt"
	"strings"

	"github.com/brightgate/tutti/client/seating"
)

// These are the prefixes of the box office's keys.
const (
	seatPrefix     = "hall:"     // hall:{B}:ROW:SEAT is absent while the seat is free
	customerPrefix = "customer:" // customer:{NAME} is a Customer
	outboxPrefix   = "outbox:"   // outbox:{NAME}:ORDER is a Sale that the database may not have yet
	requestPrefix  = "request:"  // request:{NAME}:RANDOM is where Tutti saves a reply
)

// These start the value of a seat that is not free.
const (
	held = "hold:" // with the id of a hold. It has a timer.
	sold = "sold:" // with the id of an order
)

// seatLimit is how many tickets one customer may have, held and bought together.
const seatLimit = 6

// Block is a part of the hall. Each has a hash tag of its own, so different ensembles share the load.
type Block struct {
	seating.Block
	Title string
	Price int
}

var hall = []Block{
	newBlock("A", "Stalls left", 12, 10, 70),
	newBlock("B", "Stalls centre", 12, 20, 95),
	newBlock("C", "Stalls right", 12, 10, 70),
	newBlock("D", "Circle left", 12, 17, 40),
	newBlock("E", "Circle centre", 12, 34, 55),
	newBlock("F", "Circle right", 12, 17, 40),
}

func newBlock(tag, title string, rows, rowSeats, price int) Block {
	name := seatPrefix + "{" + tag + "}"
	return Block{Block: seating.Block{Name: name, Rows: rows, RowSeats: rowSeats}, Title: title, Price: price}
}

// allSeats returns the block's keys, row by row.
func (b Block) allSeats() (keys []string) {
	for row := range b.Rows {
		keys = append(keys, b.Seats(seating.Hold{Row: row + 1, First: 1, Count: b.RowSeats})...)
	}
	return keys
}

// floor is the standing room. It is a pool, in which a hold is the claim POOL:HOLD.
var floor = struct {
	Pool, Title     string
	Capacity, Price int
}{seatPrefix + "{floor}", "Standing", 200, 25}

// Hold is adjacent seats of one row, or places on the floor. Its id is random, so a seat whose value
// has that id can belong to nobody else. In a request, the id is that of the Wish instead.
type Hold struct {
	ID                       string
	Block, Row, First, Count int
	Standing                 bool `json:",omitzero"`
	// Price is that of one ticket when it was held, since prices may change meanwhile.
	Price int `json:",omitzero"`
	// After is, in a request, the Customer.Asked that the page had been told when it first sent it.
	After int `json:",omitzero"`
}

// keys returns the hold's seats, or its one claim.
func (h Hold) keys() []string {
	if h.Standing {
		return []string{floor.Pool + ":" + h.ID}
	}
	return hall[h.Block].Seats(seating.Hold{Row: h.Row, First: h.First, Count: h.Count})
}

// tickets returns a name for each person whom the hold would admit.
func (h Hold) tickets() (names []string) {
	if !h.Standing {
		return h.keys()
	}
	for i := range h.Count {
		names = append(names, fmt.Sprint(h.keys()[0], ":", i+1))
	}
	return names
}

// describeTicket puts one of those names into words.
func describeTicket(name string) string {
	for _, block := range hall {
		if place, inBlock := strings.CutPrefix(name, block.Name+":"); inBlock {
			row, seat, _ := strings.Cut(place, ":")
			return fmt.Sprintf("%s, row %s, seat %s", block.Title, row, seat)
		}
	}
	return floor.Title
}

// wantsBest reports whether a request leaves the choice of seats to the box office.
func (h Hold) wantsBest() bool { return h.Row == 0 && !h.Standing }

func (h Hold) check() error {
	if h.Block < 0 || h.Block >= len(hall) || h.Count < 1 {
		return errNoSeats
	}
	if h.ID != "" && !validName.MatchString(h.ID) {
		return Refusal("A request's id is up to 64 letters, digits and hyphens.")
	}
	if h.Count > seatLimit {
		return errLimit
	}
	block := hall[h.Block]
	inBlock := h.Row >= 1 && h.Row <= block.Rows && h.First >= 1 && h.First <= block.RowSeats-h.Count+1
	if h.Row != 0 && (!inBlock || h.Standing) {
		return errNoSeats
	}
	return nil
}

// Refusal is a final "no", in words for the customer.
type Refusal string

func (r Refusal) Error() string { return string(r) }

var (
	errLimit   = Refusal(fmt.Sprintf("The limit is %d tickets for each customer.", seatLimit))
	errNoSeats = Refusal("There are no such seats.")
	errTaken   = Refusal("Somebody else has that seat.")
	errOwnSeat = Refusal("An order of your own already has that seat. While it is only held, its × releases it.")
	errStale   = Refusal("This page was out of date, so nothing more was held. Please look at your order, and choose again.")
	errFull    = Refusal("No more seats can be held just now.")
	errSoldOut = Refusal("That block does not have so many seats together.")
	errNoRoom  = Refusal("There is not that much standing room left.")
	errChanged = Refusal("Your order has changed since you saw it, so this payment bought nothing. Please look at it again.")
	errEnded   = Refusal("That order has ended, and its seats are on sale again.")
	errPaid    = Refusal("That order has been paid for.")
)
