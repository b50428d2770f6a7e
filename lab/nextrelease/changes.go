// Package nextrelease is a release that does not exist: today's source, with one more cluster version. It is what
// lab/e2e/upgrade upgrades to, and the example of how to change a format. To build it:
//
//	go run ./lab/nextrelease/build -o /tmp/tutti-next
package nextrelease

import "github.com/brightgate/tutti/lab/overlay"

const core = "internal/protocol/core"

// Changes gives each write a checksum of its own on disk, and each heartbeat a length, so that fields can be added to it.
// Today's release can read neither: it would call the disk damaged, and lose every lease.
var Changes = []overlay.Edit{
	// 1. Add a version, once in a release.
	{Dir: "cmd/tutti", From: `const release = "`, To: `const release = "after-`},
	{Dir: "internal/protocol/compat", From: `var Release = Range{Oldest: 3, Newest: 4}`, To: `var Release = Range{Oldest: 3, Newest: 5}`},

	// 2. Give each new form a new tag. An old tag never changes its meaning.
	{Dir: core, From: `writeTag = 'w'`, To: `writeTag = 'w'
		summedWriteTag = 'W'`},
	{Dir: core, From: `const turnBytes =`, To: `const tagSizedBeat byte = 200

		func checksum(b []byte) (sum uint64) {
			for _, c := range b {
				sum = (sum ^ uint64(c)) * 0x100000001b3
			}
			return sum
		}

		func appendSummed(b, body []byte) []byte { return append(codec.AppendFixed(b, checksum(body)), body...) }

		const turnBytes =`},

	// 3. Read both forms, at any version, since other nodes may be ahead or behind, and so may old records.
	{Dir: core, From: `case writeTag:`, To: `case summedWriteTag:
			sum, rest := r.Fixed(), r.Rest()
			*r = codec.NewReader(rest)
			r.Require(sum == checksum(rest))
			fallthrough
		case writeTag:`},
	{Dir: core, From: `payload[0] == tagBeat`, To: `payload[0] == tagBeat || payload[0] == tagSizedBeat`},
	{Dir: core, From: `case tagBeat:`, To: `case tagSizedBeat:
			r.Require(h.Receive(from, r.Bytes()) == nil)
		case tagBeat:`},

	// 4. Write the new form only when the node's gate allows it.
	{Dir: core, From: `e.open.saved += e.records.write(id, w, after)`, To: `if e.core.cfg.Gate.InUse() < 5 {
			e.open.saved += e.records.write(id, w, after)
		} else {
			body := append(appendProgress(nil, after), w.Records()...)
			e.open.saved += e.records.save(partitionOf(id), appendSummed(e.records.start(summedWriteTag), body))
		}`},
	{Dir: core, From: `h.cfg.Net.Send(to, LeaseTraffic, h.buf)`, To: `if h.cfg.Gate.InUse() >= 5 {
			h.buf = codec.AppendBytes([]byte{tagSizedBeat}, h.buf)
		}
		h.cfg.Net.Send(to, LeaseTraffic, h.buf)`},
}
