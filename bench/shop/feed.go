package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/redis/rueidis"
)

// feedPrefixes has what -feed may be, each with what it adds to the sale's name.
var feedPrefixes = map[string]string{"seats": ":seat:", "all": ":"}

// A feedCopy is a sale's seats, as one consumer has them from a feed.
type feedCopy struct {
	client rueidis.Client
	// tutti runs `tutti feed` with some arguments.
	tutti      func(args ...string) error
	name       string
	seatPrefix string

	// These belong to follow until stop has returned. Ages has how old each entry was when it came.
	seats map[string]string
	ages  []time.Duration
	stop  func() error
}

// startFeed adds a feed of a sale, and follows it.
func (o *options) startFeed(ctx context.Context, c *cluster, sale string) (*feedCopy, error) {
	f := &feedCopy{name: sale, seatPrefix: sale + feedPrefixes["seats"], seats: map[string]string{}}
	f.tutti = func(args ...string) error {
		if out, err := exec.Command(o.tutti, append([]string{"feed", "--addr", c.node}, args...)...).CombinedOutput(); err != nil {
			return fmt.Errorf("tutti feed %s: %w: %s", args[0], err, out)
		}
		return nil
	}
	prefix, known := feedPrefixes[o.feed]
	if !known {
		return nil, errors.New("-feed is seats or all")
	}
	err := f.tutti("add", sale, "--prefix", sale+prefix, "--max-memory", "256MiB")
	if err == nil {
		f.client, err = c.dialOffice()
	}
	if err == nil {
		err = f.client.Do(ctx, f.client.B().XgroupCreate().Key("feed:"+sale).Group("shop").Id("$").Build()).Error()
	}
	if err != nil {
		return nil, err
	}
	lastRound, ended := make(chan struct{}), make(chan error, 1)
	go func() { ended <- f.follow(ctx, lastRound) }()
	f.stop = func() error {
		close(lastRound)
		defer f.client.Close()
		return errors.Join(<-ended, f.tutti("remove", sale))
	}
	return f, nil
}

// follow returns once it has found nothing to read, after lastRound was closed.
func (f *feedCopy) follow(ctx context.Context, lastRound <-chan struct{}) error {
	stream, from := "feed:"+f.name, ">"
	for last := false; ctx.Err() == nil; {
		select {
		case <-lastRound:
			last = true
		default:
		}
		got, err := f.client.Do(ctx, f.client.B().Xreadgroup().Group("shop", "c").Count(5000).Block(500).Streams().Key(stream).Id(from).Build()).AsXRead()
		var ids []string
		for _, e := range got[stream] {
			f.take(e.FieldValues)
			ids = append(ids, e.ID)
		}
		if len(ids) > 0 {
			err = f.client.Do(ctx, f.client.B().Xack().Key(stream).Group("shop").Id(ids...).Build()).Error()
		}
		switch {
		case rueidis.IsRedisNil(err) && last:
			return nil
		case err == nil && len(ids) > 0:
		case err == nil || rueidis.IsRedisNil(err):
			from = ">"
		case strings.HasPrefix(err.Error(), "FEEDGAP"):
			return err
		default:
			from = "0"
		}
	}
	return ctx.Err()
}

func (f *feedCopy) take(entry map[string]string) {
	at, _ := strconv.ParseInt(entry["time"], 10, 64)
	f.ages = append(f.ages, time.Since(time.UnixMilli(at)))
	if key := entry["key"]; entry["cause"] != "set" {
		delete(f.seats, key)
	} else if strings.HasPrefix(key, f.seatPrefix) {
		f.seats[key] = entry["value"]
	}
}

// finish compares the copy with the seats that the cluster has, and removes the feed. It completes the report.
func (f *feedCopy) finish(ctx context.Context, present map[string]string, r *report) error {
	const longestSweep = 2 * time.Second
	sleep(ctx, longestSweep)
	if err := f.stop(); err != nil {
		return err
	}
	r.FeedEntries, r.FeedAgeP99 = len(f.ages), quantile(f.ages, 0.99)
	if !maps.Equal(f.seats, present) {
		return fmt.Errorf("the feed gives %d seats, which differ from the %d that the cluster has", len(f.seats), len(present))
	}
	return nil
}
