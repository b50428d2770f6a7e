//go:build !linux

package onsale

import "time"

type ticker struct{ *time.Ticker }

func newTicker(first, every time.Duration) (ticker, error) {
	time.Sleep(first)
	return ticker{time.NewTicker(every)}, nil
}

func (t ticker) wait() error {
	<-t.C
	return nil
}

func (t ticker) stop() { t.Stop() }
