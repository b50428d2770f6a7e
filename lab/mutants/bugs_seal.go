package main

// Seals, writes and proving.
var sealBugs = []mutant{
	{"seal-goes-backwards", "a late seal takes a peer back within an epoch",
		[]edit{{"protocol/ensemble", "p.Mark.Epoch != m.Epoch || p.Mark.Seq < m.Seq", "p.Mark.Epoch != m.Epoch || p.Mark.Seq != m.Seq"}}},
	{"write-skips-a-seq", "a peer takes a write although it missed the one before",
		[]edit{{"protocol/ensemble", "p.sealer.epoch != m.Epoch || m.Seq > p.Mark.Seq+1", "p.sealer.epoch != m.Epoch"},
			{"protocol/ensemble", "if m.Seq == p.Mark.Seq+1", "if m.Seq > p.Mark.Seq"}}},
	{"packed-write-for-a-repair", "a peer that is being repaired is sent writes that it cannot unpack",
		[]edit{{"protocol/core", "m.Write.DropPacked()", ""}}},
	{"packed-write-too-soon", "writes are packed while a node may run a release that cannot read them",
		[]edit{{"protocol/ensemble", "env.Gate.InUse() >= compat.V4 { env.packing", "env.Gate.InUse() >= compat.Base { env.packing"}}},
	{"packed-write-misread", "a packed write's reference to an old value is off by one",
		[]edit{{"protocol/table", "bytes.Index(p.old.Value, b))", "bytes.Index(p.old.Value, b)-1)"}}},
	{"damaged-write-applied", "a peer takes a write whose records do not match its leader's digests",
		[]edit{{"protocol/ensemble", "&& !p.Keys.Agrees(&m.Write)", "&& false"}}},
	{"write-before-seal", "a peer takes a write on top of another epoch's state",
		[]edit{{"protocol/ensemble", "p.Mark.Epoch != m.Epoch || p.sealer.epoch != m.Epoch", "m.Epoch != p.Promised"}}},
	{"unproven-commits", "acknowledgements count although the peer is not proven (F2)",
		[]edit{{"protocol/ensemble", "if m.Proven { f.counted.advance(m)", "if true { f.counted.advance(m)"}}},
	{"seal-proves-any-boot", "a seal proves whichever boot receives it",
		[]edit{{"protocol/ensemble", "if m.Vouch == p.env.Boot", "if m.Vouch != 0"}}},
	{"prove-without-round", "a restarted peer is proven on the strength of an old round",
		[]edit{{"protocol/ensemble", "o.counted.round >= f.trialRound", "o.counted.round != 0"}}},
}
