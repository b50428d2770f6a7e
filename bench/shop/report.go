package main

import (
	"bufio"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

// A report is the figures of one sale. Times are in milliseconds, and count from when each request fell due.
type report struct {
	Client  string    `json:"client"`
	Offered int       `json:"offered_per_s"`
	Began   time.Time `json:"began"`
	// Skew is how far the clocks of several sellers may have been out. The check cannot see a wrong answer that this would explain.
	Skew float64 `json:"skew,omitempty"`
	// Won counts the holds that were answered while orders were still arriving.
	Won int `json:"won_per_s"`
	// Sold counts those of them that have been paid for, and TurnedAway the holds whose fans have left.
	Sold          int     `json:"sold_per_s"`
	TurnedAway    int     `json:"turned_away_per_s,omitempty"`
	TurnedAwayP50 float64 `json:"turned_away_p50,omitempty"`
	TurnedAwayP99 float64 `json:"turned_away_p99,omitempty"`
	HoldP50       float64 `json:"hold_p50"`
	HoldP99       float64 `json:"hold_p99"`
	HoldMax       float64 `json:"hold_max"`
	// LongestWait is of all the requests that were answered.
	LongestWait float64 `json:"longest_wait"`
	// These two are of all holds of the show that sells out, won or refused, before and after its first "too few".
	BeforeSellOutP99 float64 `json:"before_sell_out_p99"`
	AfterSellOutP99  float64 `json:"after_sell_out_p99"`
	RefusalP99       float64 `json:"refusal_p99"`
	FollowUpP99      float64 `json:"follow_up_p99"`
	MapAgeP99        float64 `json:"map_age_p99"`
	FeedAgeP99       float64 `json:"feed_age_p99,omitempty"`
	FeedEntries      int     `json:"feed_entries,omitempty"`
	GeneratorLagP99  float64 `json:"generator_lag_p99"`
	// MicrosPerRequest is the CPU time of the nodes and the gateway, for each hold, payment and release that was answered.
	MicrosPerRequest int `json:"cpu_us_per_request"`
	// These are the bytes that a node has sent to the others, for each order of the whole sale.
	MostSent   int            `json:"busiest_node_bytes_per_order,omitempty"`
	AllSent    int            `json:"all_nodes_bytes_per_order,omitempty"`
	Unanswered int            `json:"unanswered"`
	Errors     map[string]int `json:"errors,omitempty"`
}

func quantile(times []time.Duration, q float64) float64 {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return milliseconds(times[int(q*float64(len(times)-1))])
}

func milliseconds(d time.Duration) float64 { return math.Round(d.Seconds()*1e5) / 100 }

// trace adds to a file, if one is named. A line has a hold's request key and show; when it fell due, was sent and was answered,
// in Unix microseconds; and its reply.
func (s *sale) trace(path string) error {
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	at := func(d time.Duration) int64 { return s.began.Add(d).UnixMicro() }
	for i := range s.orders {
		o := &s.orders[i]
		fmt.Fprintln(w, s.holdKey(o), o.show, at(o.hold.due), at(o.hold.sent), at(o.hold.answered), o.hold.reply)
	}
	return errors.Join(w.Flush(), file.Close())
}

func (s *sale) report(length, cpu time.Duration) report {
	var wins, refusals, followUps, before, after, lags, departures []time.Duration
	r, soldOut, wonInTime, sold := report{Began: s.began, Skew: milliseconds(s.skew), Errors: s.errors}, false, 0, 0
	for i := range s.orders {
		o := &s.orders[i]
		switch hold := &o.hold; {
		case hold.won():
			if wins = append(wins, hold.waited()); hold.answered <= length {
				if wonInTime++; o.fate == pays && o.followUp.won() {
					sold++
				}
			}
		case hold.turnedAway:
			departures = append(departures, hold.waited())
			continue
		case hold.refused():
			refusals, soldOut = append(refusals, hold.waited()), soldOut || hold.reply[1] == poolClause
		default:
			r.Unanswered++
			continue
		}
		if lags = append(lags, o.hold.sent-o.hold.due); o.show == 0 && soldOut {
			after = append(after, o.hold.waited())
		} else if o.show == 0 {
			before = append(before, o.hold.waited())
		}
		if o.followUp.inDoubt() {
			r.Unanswered++
		} else if o.followUp.sent != 0 {
			followUps = append(followUps, o.followUp.waited())
		}
	}
	rate := func(n int) int { return int(float64(n) / length.Seconds()) }
	r.Won, r.Sold, r.TurnedAway = rate(wonInTime), rate(sold), rate(len(departures))
	r.TurnedAwayP50, r.TurnedAwayP99 = quantile(departures, 0.5), quantile(departures, 0.99)
	r.HoldP50, r.HoldP99, r.HoldMax = quantile(wins, 0.5), quantile(wins, 0.99), quantile(wins, 1)
	r.LongestWait = max(r.HoldMax, quantile(refusals, 1), quantile(followUps, 1))
	r.BeforeSellOutP99, r.AfterSellOutP99 = quantile(before, 0.99), quantile(after, 0.99)
	r.RefusalP99, r.FollowUpP99, r.GeneratorLagP99 = quantile(refusals, 0.99), quantile(followUps, 0.99), quantile(lags, 0.99)
	r.MicrosPerRequest = int(cpu.Microseconds()) / max(len(wins)+len(refusals)+len(followUps), 1)
	return r
}

func (r *report) noteSent(before, after []float64, orders int) {
	for i := range after {
		sent := int(after[i]-before[i]) / orders
		r.MostSent, r.AllSent = max(r.MostSent, sent), r.AllSent+sent
	}
}

func (r report) String() string {
	line := fmt.Sprintf("%s at %d/s: won %d/s, sold %d/s, p50 %.1f p99 %.1f max %.0f ms; sell-out p99 %.1f -> %.1f; pay %.1f; map %.0f; lag %.1f; %d µs",
		r.Client, r.Offered, r.Won, r.Sold, r.HoldP50, r.HoldP99, r.HoldMax, r.BeforeSellOutP99, r.AfterSellOutP99, r.FollowUpP99, r.MapAgeP99, r.GeneratorLagP99, r.MicrosPerRequest)
	if r.AllSent > 0 {
		line += fmt.Sprintf("; %d of %d bytes", r.MostSent, r.AllSent)
	}
	if r.TurnedAwayP99 > 0 {
		line += fmt.Sprintf("; %d/s turned away, p50 %.1f p99 %.0f", r.TurnedAway, r.TurnedAwayP50, r.TurnedAwayP99)
	}
	if r.FeedEntries > 0 {
		line += fmt.Sprintf("; feed %.0f of %d entries", r.FeedAgeP99, r.FeedEntries)
	}
	failed := 0
	for _, n := range r.Errors {
		failed += n
	}
	if failed+r.Unanswered > 0 {
		line += fmt.Sprintf("; %d errors, %d unanswered", failed, r.Unanswered)
	}
	return line
}
