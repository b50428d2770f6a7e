package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/client"
)

// A receipt that is not in the database is looked for again at this interval, for this long.
const receiptInterval, receiptPatience = 250 * time.Millisecond, 2 * time.Second

// Receipts shows an order to whoever knows its number, which cannot be guessed. So tickets outlive a lost cookie.
type Receipts struct {
	db     *sql.DB
	outbox atomic.Pointer[undelivered]
}

// undelivered has every order that was paid for before asOf, unless the database has it.
type undelivered struct {
	orders map[string]bool
	asOf   time.Time
}

// Follow keeps track of the outbox until ctx ends.
func (r *Receipts) Follow(ctx context.Context, tutti *client.Client) error {
	outbox := Mirror{Prefix: outboxPrefix}
	return outbox.Follow(ctx, tutti, receiptInterval, func(entries map[string]client.Change, asOf time.Time) {
		orders := map[string]bool{}
		for key := range entries {
			orders[key[strings.LastIndex(key, ":")+1:]] = true
		}
		r.outbox.Store(&undelivered{orders, asOf})
	})
}

func (r *Receipts) ServeHTTP(out http.ResponseWriter, in *http.Request) {
	id, tickets, price := in.PathValue("id"), "", 0
	for began := time.Now(); ; {
		// A sale moves from the outbox to the database, so it cannot slip between two looks in that order.
		outbox := r.outbox.Load()
		err := r.db.QueryRowContext(in.Context(), `SELECT seats, price FROM orders WHERE id = $1`, id).Scan(&tickets, &price)
		switch isAbsent := errors.Is(err, sql.ErrNoRows); {
		case err == nil:
			out.Header().Set("Content-Type", "text/plain; charset=utf-8")
			fmt.Fprintf(out, "Order %s, paid £%d\n\n", id, price)
			for ticket := range strings.FieldsSeq(tickets) {
				fmt.Fprintln(out, describeTicket(ticket))
			}
		case outbox != nil && outbox.orders[id]:
			http.Error(out, "This order is paid for, and its receipt is late. Please try again later.", http.StatusServiceUnavailable)
		case isAbsent && outbox != nil && outbox.asOf.After(began):
			http.Error(out, "No order with that number has been recorded. Please ask the box office.", http.StatusNotFound)
		case isAbsent && time.Since(began) < receiptPatience && sleep(in.Context(), receiptInterval):
			continue
		default:
			http.Error(out, "Orders cannot be looked up just now. If you have paid, your receipt is only late. Please try again later.", http.StatusServiceUnavailable)
		}
		return
	}
}
