package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"

	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/client"
)

// A sender sends one command whose first argument is a key, and whose reply is a list of numbers. Many goroutines share it.
type sender func(ctx context.Context, words ...string) ([]int64, error)

// dialers has each way for a shop to reach a cluster. The sender lasts as long as ctx.
var dialers = map[string]func(ctx context.Context, c *cluster) (sender, error){
	"go":      dialGo,
	"ioredis": dialIoredis,
	"rueidis": func(ctx context.Context, c *cluster) (sender, error) {
		return dialRueidis(ctx, rueidis.ClientOption{InitAddress: []string{c.gateway}, Password: c.login.Password})
	},
	"rueidis-single": func(ctx context.Context, c *cluster) (sender, error) {
		return dialRueidis(ctx, rueidis.ClientOption{InitAddress: []string{c.gateway}, Password: c.login.Password, ForceSingleClient: true})
	},
	"rueidis-pool": func(ctx context.Context, c *cluster) (sender, error) {
		return dialRueidis(ctx, rueidis.ClientOption{InitAddress: []string{c.gateway}, Password: c.login.Password, DisableAutoPipelining: true, BlockingPoolSize: 512})
	},
}

func dialGo(ctx context.Context, c *cluster) (sender, error) {
	tutti, err := client.Dial(ctx, client.Options{Addrs: []string{c.node}, TLS: c.login.TLS, Password: c.login.Password})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { tutti.Close() })
	return func(ctx context.Context, words ...string) ([]int64, error) {
		reply, err := tutti.Do(ctx, words...)
		items, _ := reply.([]any)
		numbers := make([]int64, len(items))
		for i, item := range items {
			numbers[i], _ = item.(int64)
		}
		return numbers, err
	}, nil
}

func dialRueidis(ctx context.Context, options rueidis.ClientOption) (sender, error) {
	c, err := rueidis.NewClient(options)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, c.Close)
	return func(_ context.Context, words ...string) ([]int64, error) {
		// A context that can end would make rueidis start a goroutine for each call. Close ends the calls instead.
		return c.Do(context.Background(), c.B().Arbitrary(words[0]).Keys(words[1]).Args(words[2:]...).Build()).AsIntSlice()
	}, nil
}

// A relay is a Node.js process that runs relay.js.
type relay struct {
	lines chan string

	mu      sync.Mutex
	lastID  int
	waiting map[string]chan string
}

func dialIoredis(ctx context.Context, c *cluster) (sender, error) {
	node := exec.CommandContext(ctx, "node", c.relay, c.gateway)
	node.Env, node.Stderr = append(os.Environ(), "TUTTI_PASSWORD="+c.login.Password), os.Stderr
	in, inErr := node.StdinPipe()
	out, outErr := node.StdoutPipe()
	if err := errors.Join(inErr, outErr, node.Start()); err != nil {
		return nil, err
	}
	r := &relay{lines: make(chan string, 4096), waiting: map[string]chan string{}}
	go r.write(ctx, in)
	go func() {
		r.read(out)
		node.Wait()
	}()
	return r.send, nil
}

func (r *relay) write(ctx context.Context, to io.Writer) {
	for w := bufio.NewWriterSize(to, 64<<10); ; {
		select {
		case line := <-r.lines:
			if w.WriteString(line); len(r.lines) == 0 {
				w.Flush()
			}
		case <-ctx.Done():
			return
		}
	}
}

func (r *relay) read(from io.Reader) {
	for lines := bufio.NewScanner(from); lines.Scan(); {
		id, reply, _ := strings.Cut(lines.Text(), " ")
		r.mu.Lock()
		r.waiting[id] <- reply
		delete(r.waiting, id)
		r.mu.Unlock()
	}
}

func (r *relay) send(ctx context.Context, words ...string) (numbers []int64, _ error) {
	answer := make(chan string, 1)
	r.mu.Lock()
	r.lastID++
	id := strconv.Itoa(r.lastID)
	r.waiting[id] = answer
	r.mu.Unlock()
	for lines, line := r.lines, id+" "+strings.Join(words, " ")+"\n"; ; {
		select {
		case lines <- line:
			lines = nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case reply := <-answer:
			for field := range strings.FieldsSeq(reply) {
				n, err := strconv.ParseInt(field, 10, 64)
				if err != nil {
					return nil, fmt.Errorf("%s", strings.TrimPrefix(reply, "! "))
				}
				numbers = append(numbers, n)
			}
			return numbers, nil
		}
	}
}
