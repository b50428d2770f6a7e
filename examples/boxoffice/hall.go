package main

import (
	"fmt"

	"github.com/brightgate/tutti/client/seating"
)

// These are the prefixes of the box office's three kinds of key.
const (
	seatPrefix     = "hall:"     // hall:{B}:ROW:SEAT is absent while the seat is free
	customerPrefix = "customer:" // customer:{NAME} is a Customer
	outboxPrefix   = "outbox:"   // outbox:{NAME}:ORDER is a Sale that the database may not have yet
)

// These start the value of a seat that is not free.
const (
	held   = "hold:"   // with the id of a hold. It has a timer.
	pinned = "pinned:" // with the id of a hold. It has no timer, and waits for its order to be decided.
	sold   = "sold:"   // with the id of an order
)

// seatLimit is how many seats one customer may have, held and bought together.
const seatLimit = 6

// Block is a part of the hall. Each has a hash tag of its own, so different ensembles share the load,
// and no single write can change seats of two blocks.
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

// Hold is adjacent seats of one row. Its id is random and is used once, so a seat whose value
// has that id can belong to nobody else. In a request, the id is that of the Wish instead.
type Hold struct {
	ID                       string
	Block, Row, First, Count int
	// After is, in a request, the Customer.Asked that the page had been told when it first sent it.
	After int `json:",omitzero"`
}

func (h Hold) keys() []string {
	return hall[h.Block].Seats(seating.Hold{Row: h.Row, First: h.First, Count: h.Count})
}

// wantsBest reports whether a request leaves the choice of seats to the box office.
func (h Hold) wantsBest() bool { return h.Row == 0 }

func (h Hold) check() error {
	if h.Block < 0 || h.Block >= len(hall) || h.Count < 1 {
		return Refusal("There are no such seats.")
	}
	if h.ID != "" && !validName.MatchString(h.ID) {
		return Refusal("A request's id is up to 64 letters, digits and hyphens.")
	}
	if h.Count > seatLimit {
		return errLimit
	}
	block := hall[h.Block]
	inBlock := h.Row >= 1 && h.Row <= block.Rows && h.First >= 1 && h.First <= block.RowSeats-h.Count+1
	if !inBlock && !h.wantsBest() {
		return Refusal("There are no such seats.")
	}
	return nil
}

// Refusal is a final "no", in words for the customer.
type Refusal string

func (r Refusal) Error() string { return string(r) }

var (
	errLimit   = Refusal(fmt.Sprintf("The limit is %d seats for each customer.", seatLimit))
	errTaken   = Refusal("Somebody else has that seat.")
	errOwnSeat = Refusal("An order of your own already has that seat.")
	errTooSlow = Refusal("That took too long, and no seats were held.")
	errStale   = Refusal("This page was out of date, so nothing more was held. Please look at your order, and choose again.")
	errFull    = Refusal("No more seats can be held just now.")
	errSoldOut = Refusal("That block does not have so many seats together.")
	errBusy    = Refusal("Your last order is still being completed.")
	errChanged = Refusal("Your order has changed since you saw it, so this payment bought nothing. Please look at it again.")
	errEnded   = Refusal("That order has ended, and its seats are on sale again.")
)
