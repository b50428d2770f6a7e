package onsale

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"time"
)

// octaveBits gives each doubling 64 buckets, so a quantile is at most 1.6% too high.
const octaveBits = 6

// Histogram counts waits in microseconds. Histograms add up exactly, which percentiles do not.
// In JSON it is a list of [longest wait, count], one for each bucket in use.
type Histogram struct {
	counts  []int64
	longest int64
}

func bucketOf(micros int64) int {
	shift := max(bits.Len64(uint64(micros))-octaveBits-1, 0)
	return shift<<octaveBits + int(micros>>shift)
}

func (h *Histogram) top(bucket int) int64 {
	shift := max(bucket>>octaveBits-1, 0)
	return min(int64(bucket-shift<<octaveBits+1)<<shift-1, h.longest)
}

// Add counts one wait.
func (h *Histogram) Add(wait time.Duration) { h.add(int64(wait), 1) }

func (h *Histogram) add(nanos int64, n int) { h.addMicros(max(nanos+999, 0)/1000, int64(n)) }

func (h *Histogram) addMicros(micros, n int64) {
	bucket := bucketOf(micros)
	if bucket >= len(h.counts) {
		h.counts = append(h.counts, make([]int64, bucket+1-len(h.counts))...)
	}
	h.counts[bucket] += n
	h.longest = max(h.longest, micros)
}

// Merge adds the waits of another histogram.
func (h *Histogram) Merge(other *Histogram) {
	for bucket := len(other.counts) - 1; bucket >= 0; bucket-- {
		if n := other.counts[bucket]; n > 0 {
			h.addMicros(other.top(bucket), n)
		}
	}
}

// Latency summarizes some requests. Times are in milliseconds.
type Latency struct {
	Count     int64   `json:"count"`
	PerSecond float64 `json:"per_second"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	P999      float64 `json:"p999_ms"`
	Max       float64 `json:"max_ms"`
}

// Latency summarizes the waits, which were counted over a span of time.
func (h *Histogram) Latency(span time.Duration) Latency {
	var l Latency
	for _, n := range h.counts {
		l.Count += n
	}
	if span > 0 {
		l.PerSecond = math.Round(float64(l.Count) / span.Seconds())
	}
	quantile := func(thousandths int64) float64 {
		rank := (l.Count*thousandths + 999) / 1000
		for bucket, n := range h.counts {
			if rank -= n; rank <= 0 {
				return float64(h.top(bucket)) / 1000
			}
		}
		return 0
	}
	l.P50, l.P99, l.P999, l.Max = quantile(500), quantile(990), quantile(999), quantile(1000)
	return l
}

// MarshalJSON implements json.Marshaler.
func (h Histogram) MarshalJSON() ([]byte, error) {
	pairs := [][2]int64{}
	for bucket, n := range h.counts {
		if n > 0 {
			pairs = append(pairs, [2]int64{h.top(bucket), n})
		}
	}
	return json.Marshal(pairs)
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var pairs [][2]int64
	if err := json.Unmarshal(data, &pairs); err != nil {
		return err
	}
	*h = Histogram{}
	for _, pair := range pairs {
		if pair[0] < 0 || pair[1] < 0 {
			return fmt.Errorf("a histogram has the negative entry %v", pair)
		}
		h.addMicros(pair[0], pair[1])
	}
	return nil
}
