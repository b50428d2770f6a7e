package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/views"
)

// watch belongs on a machine that no fault touches, so that it remembers what the nodes showed before.
func watch(ctx context.Context, f *flag.FlagSet) error {
	every := f.Duration("every", 5*time.Second, "pause between two questions to a node")
	addrs, err := arguments(f)
	if err != nil {
		return err
	}
	credentials, err := login()
	if err != nil {
		return err
	}
	var log views.Log
	var watchers sync.WaitGroup
	last := make([]devcluster.Views, len(addrs))
	client := &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: credentials.TLS}}
	for i, addr := range addrs {
		page := url.URL{Scheme: "http", Host: addr, Path: "/v1/views"}
		if credentials.TLS != nil {
			page.Scheme, page.User = "https", url.UserPassword("default", credentials.Password)
		}
		watchers.Go(func() {
			for pause := rand.N(*every); ctx.Err() == nil; pause = *every {
				select {
				case <-ctx.Done(): // one last look
				case <-time.After(pause):
				}
				var err error
				if last[i], err = askViews(client, page.String()); err == nil {
					log.Show(addr, last[i])
				}
			}
		})
	}
	watchers.Wait()

	revisions, joint := map[uint64]int{}, 0
	for _, views := range last {
		revisions[views.Revision]++
		for _, e := range views.Ensembles {
			joint += len(e.Lists) - 1
		}
	}
	fmt.Printf("at the end: nodes by revision (0 is no answer) %v, joint views %d\n", revisions, joint)
	verdict := log.Verdict()
	fmt.Printf("%s: %d answers checked, %d violations\n", verdict.Promise, verdict.Checked, verdict.Broken)
	return verdict.Err()
}

func askViews(client *http.Client, page string) (views devcluster.Views, err error) {
	answer, err := client.Get(page)
	if err != nil {
		return views, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return views, errors.New(answer.Status)
	}
	if err := json.NewDecoder(answer.Body).Decode(&views); err != nil {
		return devcluster.Views{}, err
	}
	return views, nil
}
