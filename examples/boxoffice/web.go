package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"database/sql"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/client"
)

//go:embed page
var page embed.FS

// frameInterval is how often the picture of the hall is drawn.
const frameInterval = 100 * time.Millisecond

// Web serves the page. However many browsers it has, it costs the cluster one watch of the hall, and one of the outbox.
type Web struct {
	office *Office
	db     *sql.DB

	frame             atomic.Pointer[[]byte] // the latest Frame, encoded; nil while the hall is not known
	recorded, refused atomic.Int64
}

// Frame is the whole hall. A browser that is slow, or has reconnected, needs only the latest.
type Frame struct {
	Seats    string // a letter for each seat, block by block and row by row: see letter
	Standing int    // places that are left on the floor
	Stale    bool   // some of the seats have not been heard of for a second
	Recorded int64  // orders in the database
	Refused  int64  // orders that it has refused, because another has one of their seats
}

// Request is the body of a POST: a Hold for /hold, a Quote for /pay, an Order's id for /cancel, and that and a Hold for /drop.
type Request struct {
	Hold  Hold
	Quote Quote
	Order string
}

// Account is the reply to a request that was carried out or refused.
type Account struct {
	Customer
	Refusal Refusal
	Now     time.Time // so that the page's timer does not depend on the browser's clock
}

// Serve runs until ctx ends.
func (w *Web) Serve(ctx context.Context, listener net.Listener) error {
	files, _ := fs.Sub(page, "page")
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /frame", w.sendFrame)
	receipts := &Receipts{db: w.db}
	mux.Handle("GET /orders/{id}", receipts)
	mux.HandleFunc("GET /hall", func(out http.ResponseWriter, in *http.Request) {
		// A page asks for this first, and it never waits for the cluster. So all her tabs have one cookie before any can hold a seat.
		identify(out, in)
		out.Header().Set("Cache-Control", "no-store")
		_, _ = out.Write(encode(map[string]any{"Blocks": hall, "Floor": floor, "Limit": seatLimit}))
	})
	mux.Handle("POST /account", w.action(func(context.Context, string, Request) error { return nil }))
	mux.Handle("POST /hold", w.action(func(ctx context.Context, name string, r Request) error { return w.office.Hold(ctx, name, r.Hold) }))
	mux.Handle("POST /pay", w.action(func(ctx context.Context, name string, r Request) error { return w.office.Pay(ctx, name, r.Quote) }))
	mux.Handle("POST /drop", w.action(func(ctx context.Context, name string, r Request) error {
		return w.office.Drop(ctx, name, r.Order, r.Hold)
	}))
	mux.Handle("POST /cancel", w.action(func(ctx context.Context, name string, r Request) error { return w.office.Cancel(ctx, name, r.Order) }))
	server := http.Server{Handler: http.NewCrossOriginProtection().Handler(mux), ReadTimeout: patience, WriteTimeout: 3 * patience}

	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { server.Close() })
	group.Go(func() error { return server.Serve(listener) })
	group.Go(func() error { return w.followOrders(ctx) })
	group.Go(func() error { return receipts.Follow(ctx, w.office.tutti) })
	group.Go(func() error {
		seats := Mirror{Prefix: seatPrefix}
		return seats.Follow(ctx, w.office.tutti, frameInterval, w.draw)
	})
	return group.Wait()
}

func (w *Web) action(act func(ctx context.Context, name string, r Request) error) http.HandlerFunc {
	return func(out http.ResponseWriter, in *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(out, in.Body, 1024)).Decode(&request); err != nil {
			http.Error(out, err.Error(), http.StatusBadRequest)
			return
		}
		// A step is finished whether or not the customer stays for the answer.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(in.Context()), patience)
		defer cancel()
		name := identify(out, in)

		var account Account
		err := act(ctx, name, request)
		if err == nil || errors.As(err, &account.Refusal) {
			account.Customer, account.Now, err = w.office.Account(ctx, name)
		}
		if err != nil {
			log.Printf("%s for %s: %v", in.URL.Path, name, err)
			http.Error(out, "The outcome is not known yet. Ask again.", http.StatusServiceUnavailable)
			return
		}
		_, _ = out.Write(encode(account))
	}
}

var validName = regexp.MustCompile(`^[\w-]{1,64}$`)

// identify stands in for logging in: a customer is whoever has the cookie. Her name is a digest of it,
// because names go into keys and logs, which operators read.
func identify(out http.ResponseWriter, in *http.Request) string {
	cookie, err := in.Cookie("customer")
	if err != nil || !validName.MatchString(cookie.Value) {
		cookie = &http.Cookie{Name: "customer", Value: rand.Text(), MaxAge: 365 * 24 * 60 * 60, HttpOnly: true, SameSite: http.SameSiteLaxMode}
		http.SetCookie(out, cookie)
	}
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(cookie.Value)))
}

func (w *Web) draw(seats map[string]client.Change, asOf time.Time) {
	if asOf.IsZero() {
		w.frame.Store(nil)
		return // until every snapshot has come, sold seats would look free
	}
	var letters []byte
	for _, block := range hall {
		for _, seat := range block.allSeats() {
			letters = append(letters, letter(string(seats[seat].Value)))
		}
	}
	standing := floor.Capacity
	for key, claim := range seats {
		if amount, _ := strconv.Atoi(string(claim.Value)); isClaim(key) {
			standing -= amount
		}
	}
	frame := encode(Frame{Seats: string(letters), Standing: standing, Stale: time.Since(asOf) > time.Second, Recorded: w.recorded.Load(), Refused: w.refused.Load()})
	w.frame.Store(&frame)
}

func letter(value string) byte {
	switch {
	case value == "":
		return 'f'
	case strings.HasPrefix(value, sold):
		return 's'
	default:
		return 'h'
	}
}

// sendFrame answers a page's poll. A stream would keep one of the six connections that a browser allows
// to a host, and with six tabs open none would be left for a payment.
func (w *Web) sendFrame(out http.ResponseWriter, _ *http.Request) {
	out.Header().Set("Cache-Control", "no-store")
	frame := w.frame.Load()
	if frame == nil {
		http.Error(out, "The hall is not known yet. Ask again.", http.StatusServiceUnavailable)
		return
	}
	_, _ = out.Write(*frame)
}

// followOrders is only for show. Selling goes on while the database is down.
func (w *Web) followOrders(ctx context.Context) error {
	for sleep(ctx, 500*time.Millisecond) {
		recorded, refused, err := countOrders(ctx, w.db)
		if err == nil {
			w.recorded.Store(recorded)
			w.refused.Store(refused)
		}
	}
	return nil
}
