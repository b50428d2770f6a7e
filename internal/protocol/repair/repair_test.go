package repair

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func entry(n, valueBytes int, version table.Seq) table.Entry {
	return table.Entry{Key: fmt.Append(nil, "seat", n), Value: make([]byte, valueBytes), Version: version}
}

func filled(keys, valueBytes int, version table.Seq) *table.Table {
	t := new(table.Table)
	for n := range keys {
		t.Apply(entry(n, valueBytes, version))
	}
	return t
}

// exchange is a receiver and a source, and what has passed between them.
type exchange struct {
	source   Source
	receiver Receiver
	own      *table.Table

	steps, copiedBytes, questionBytes, mostChanges int
}

func newExchange(source, own *table.Table, limits Limits) *exchange {
	return &exchange{source: Source{Keys: source, Limits: limits}, receiver: NewReceiver(limits, 0, 0), own: own}
}

func (x *exchange) done() bool { return x.own.Digest() == x.source.Keys.Digest() }

// step makes one round trip, through the wire's format.
func (x *exchange) step() {
	request := x.receiver.Ask(x.own, Summarize(x.source.Keys))
	r := codec.NewReader(request.Append(nil))
	x.questionBytes += r.Len()
	request = ReadRequest(&r)

	reply := x.source.Answer(&request)
	r = codec.NewReader(reply.Append(nil))
	reply = ReadReply(&r)
	if r.Finish() != nil || !x.receiver.Awaits(&reply) {
		panic("the reply is not understood")
	}
	changes := x.receiver.Take(x.own, &reply)
	for _, change := range changes {
		x.own.Apply(change)
	}
	_, bytes := reply.Size()
	x.steps++
	x.copiedBytes += bytes
	x.mostChanges = max(x.mostChanges, len(changes))
}

func TestAnyTableBecomesAnyOtherInOnePassOfSmallSteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		draw := func(name string) *table.Table {
			stored := new(table.Table)
			largeOdds := rapid.SampledFrom([]float64{0, 0.01, 0.5}).Draw(t, "large values of "+name)
			for n := range rapid.SampledFrom([]int{0, 1, 30, 3000}).Draw(t, "keys of "+name) {
				if random.Float64() < largeOdds {
					stored.Apply(entry(n, 3000, 1))
				} else {
					stored.Apply(entry(n, 10, 1+table.Seq(random.IntN(2))))
				}
			}
			return stored
		}
		limits := Limits{Keys: rapid.SampledFrom([]int{16, 128, 1024}).Draw(t, "limit"), Bytes: 2 << 10}
		x := newExchange(draw("the source"), draw("the receiver"), limits)
		for !x.done() {
			x.step()
			if x.copiedBytes > Summarize(x.source.Keys).Size() || x.steps > 20_000 {
				t.Fatalf("%d steps have copied %d bytes", x.steps, x.copiedBytes)
			}
		}
		if x.mostChanges > 4*limits.Keys {
			t.Fatalf("one step made %d changes", x.mostChanges)
		}
	})
}

// Somebody who knows the secret can crowd a bucket. Such a bucket once exceeded a message, and
// stopped the repair for good.
func TestCollidingKeysNeverOverfillAStep(t *testing.T) {
	const depth, keys = 16, 70
	source, value := new(table.Table), make([]byte, table.MaxValueBytes)
	var name []byte
	for n := int64(0); source.Len() < keys; n++ {
		name = strconv.AppendInt(name[:0], n, 10)
		if source.Hasher().Bucket(depth, name) == 0 {
			source.Apply(table.Entry{Key: slices.Clone(name), Value: value, Version: 1})
		}
	}
	x := newExchange(source, new(table.Table), DefaultLimits)
	for !x.done() {
		before := x.copiedBytes
		x.step()
		copied := x.copiedBytes - before
		if copied >= 2*table.MaxValueBytes || x.steps > 10*keys {
			t.Fatalf("step %d copies %d bytes", x.steps, copied)
		}
	}
}

func TestASmallTableIsRepairedInOneRoundTrip(t *testing.T) {
	x := newExchange(filled(220, 30, 2), filled(200, 30, 1), DefaultLimits)
	x.step()
	if !x.done() {
		t.Error("it takes more")
	}
}

func TestAFewDifferencesCostLittle(t *testing.T) {
	source := filled(200_000, 30, 1)
	x := newExchange(source, source.Fork(), DefaultLimits)
	for n := range 20 {
		source.Apply(entry(n, 30, 2))
	}
	for !x.done() {
		x.step()
	}
	if x.steps > 6 || x.copiedBytes+x.questionBytes > Summarize(source).Size()/200 {
		t.Errorf("%d steps, %d bytes of entries and %d of questions", x.steps, x.copiedBytes, x.questionBytes)
	}
}

// behind returns an exchange whose receiver has missed some changes, deletes and new keys, and believes that it has the writes up to a seq.
func behind(keys, missed int, seq table.Seq) *exchange {
	source := filled(keys, 30, 1)
	x := newExchange(source, source.Fork(), DefaultLimits)
	x.receiver = NewReceiver(DefaultLimits, 0, seq)
	for n := range missed / 3 {
		source.Apply(entry(2*n, 30, 2))
		source.Apply(entry(2*n+1, 0, 0))
		source.Apply(entry(keys+n, 30, 3))
	}
	return x
}

func TestMissedWritesAreCopiedWithoutTheirNeighbours(t *testing.T) {
	for _, keys := range []int{3000, 100_000} {
		x := behind(keys, keys/30, 1)
		for !x.done() {
			x.step()
		}
		if sent := x.copiedBytes + x.questionBytes; sent > Summarize(x.own).Size()/8 || x.steps > 1+keys/1500 {
			t.Errorf("%d keys took %d steps and %d bytes", keys, x.steps, sent)
		}
	}
}

func TestAWrongSeqCostsOneMorePass(t *testing.T) {
	for _, seq := range []table.Seq{2, 9} {
		x := behind(3000, 100, seq)
		for !x.done() {
			if x.step(); x.steps > 5 {
				t.Fatalf("the repair since %d does not end", seq)
			}
		}
	}
}

func BenchmarkMissedWrites(b *testing.B) {
	for name, seq := range map[string]table.Seq{"by digests": 0, "by versions": 1} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				x := behind(3000, 100, seq)
				for b.StartTimer(); !x.done(); {
					x.step()
				}
			}
		})
	}
}

// Tables keep digests only for buckets of thousands of keys, and must read the entries of any finer one.
func TestNeitherSideHashesMuchInOneStep(t *testing.T) {
	limits := Limits{Keys: 64, Bytes: 1 << 20}
	stored := filled(20_000, 10, 1)
	work := func(questions []Question) (keys int) {
		for _, q := range questions {
			keys += stored.WorkOf(q.Bucket)
		}
		return keys
	}
	most := limits.hashedKeys() + 2*limits.Keys
	receiver := NewReceiver(limits, 0, 0)
	if keys := work(receiver.Ask(stored, Summarize(stored)).Questions); keys == 0 || keys > most {
		t.Errorf("the receiver hashes %d keys", keys)
	}
	var request Request
	for i := range limits.Keys {
		bucket := table.Bucket{Depth: 9, Index: i}
		request.Questions = append(request.Questions, Question{Bucket: bucket, Digest: stored.DigestOf(bucket)})
	}
	reply := Source{Keys: stored, Limits: limits}.Answer(&request)
	if keys := work(request.Questions[:reply.Answered]); keys == 0 || keys > most {
		t.Errorf("the source hashes %d keys", keys)
	}
}

func TestAReplyIsTakenOnce(t *testing.T) {
	x := newExchange(filled(5000, 30, 1), new(table.Table), DefaultLimits)
	request := x.receiver.Ask(x.own, Summarize(x.source.Keys))
	reply := x.source.Answer(&request)
	x.receiver.Take(x.own, &reply)
	repeated := x.receiver.Awaits(&reply)
	x.receiver.Ask(x.own, Summarize(x.source.Keys))
	if repeated || x.receiver.Awaits(&reply) {
		t.Error("it is awaited again")
	}
}

func TestARequestIsRepeatedWithoutReadingTheKeysAgain(t *testing.T) {
	x := newExchange(filled(3000, 30, 2), filled(3000, 30, 1), DefaultLimits)
	first := x.receiver.Ask(x.own, Summarize(x.source.Keys))
	sent := first.Append(nil)
	if again := x.receiver.Ask(new(table.Table), Summarize(x.source.Keys)); !slices.Equal(again.Append(nil), sent) {
		t.Error("its digests were worked out again")
	}
}

// BenchmarkRepair reports how long the steps of a large repair take, both sides together.
func BenchmarkRepair(b *testing.B) {
	const keys = 4_000_000
	source := filled(keys, 100, 2)
	for name, own := range map[string]func() *table.Table{
		"empty":        func() *table.Table { return new(table.Table) },
		"every key":    func() *table.Table { return filled(keys, 100, 1).Fork() },
		"500 keys off": func() *table.Table { return withOld(source, 500) },
	} {
		b.Run(name, func(b *testing.B) {
			var x *exchange
			var took []time.Duration
			for b.Loop() {
				b.StopTimer()
				x = newExchange(source, own(), DefaultLimits)
				b.StartTimer()
				for !x.done() {
					start := time.Now()
					x.step()
					took = append(took, time.Since(start))
				}
			}
			slices.Sort(took)
			b.ReportMetric(float64(x.steps), "steps")
			b.ReportMetric(float64(x.copiedBytes+x.questionBytes)/float64(Summarize(source).Size()), "sent/stored")
			b.ReportMetric(took[len(took)/2].Seconds()*1e3, "ms/median-step")
			b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "ms/p99-step")
			b.ReportMetric(took[len(took)-1].Seconds()*1e3, "ms/longest-step")
		})
	}
}

func withOld(t *table.Table, keys int) *table.Table {
	fork := t.Fork()
	for n := range keys {
		fork.Apply(entry(n, 100, 1))
	}
	return fork
}
