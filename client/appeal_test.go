package client

import (
	"errors"
	"testing"
	"time"
)

const refusedAtFive = "WRONGPASS no. Users' revision: 5"

func TestTheNodeWithTheNewestUsersJudgesAPassword(t *testing.T) {
	uses := map[string]func(*testing.T, *Client) error{
		"write": func(t *testing.T, c *Client) error { return hold(t.Context(), c, "a") },
		"watch": func(t *testing.T, c *Client) error {
			began := time.Now()
			for _, err := range c.Watch(t.Context(), "") {
				if err != nil || time.Since(began) > 2*time.Second {
					return err
				}
			}
			return nil
		},
	}
	for name, use := range uses {
		for othersRevision, want := range map[string]error{"6": nil, "4": ServerError(refusedAtFive)} {
			t.Run(name+"/"+othersRevision, func(t *testing.T) {
				inCluster(t, func(t *testing.T, f *fakeCluster) {
					for _, n := range f.nodes {
						n.script = func(args []string) string {
							if args[0] == "AUTH" && n == f.nodes[0] {
								return "-" + refusedAtFive
							}
							return map[string]string{"AUTH": "+OK", "TUTTI.STREAM": "-TRYAGAIN later", "TUTTI.ROLE": "*2\r\n$5\r\nwrite\r\n:" + othersRevision}[args[0]]
						}
					}
					c := f.dial(Options{User: "ann", Password: "secret"})
					defer time.AfterFunc(500*ms, func() { f.elect(1, 2, 1, 2) }).Stop()
					if err := use(t, c); !errors.Is(err, want) {
						t.Errorf("got %v, want %v", err, want)
					}
				})
			})
		}
	}
}
