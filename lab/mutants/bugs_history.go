package main

// Bugs that the check of a real cluster's history must find.
var historyBugs = []mutant{
	{"history-bitop-keeps-timer", "the result of BITOP ends with its destination's old timer",
		[]edit{{"redis/command", "tx.Set(args[2], result, 0)", "old, _ := tx.Get(args[2]); tx.Replace(args[2], result, old)"}}},
	{"history-bitop-loses-source", "BITOP leaves out its last source of several",
		[]edit{{"redis/command", "sources = sources[1:]", "sources = sources[1:max(len(sources)-1, 1)]"}}},
	{"history-bitpos-from-zero", "BITPOS searches from the start of the value, whatever it is asked",
		[]edit{{"redis/command", "asked.first, firstOK = wire.ParseInt(args[0])", "_, firstOK = wire.ParseInt(args[0])"}}},
	{"history-evalsha-loses-key", "a script that is sent by its digest takes its last key for an argument",
		[]edit{{"redis/resp", "call.Args[call.Spec.Keys.First:], call.KeyCount()", "call.Args[call.Spec.Keys.First:], call.KeyCount(); if call.Spec.BySHA() && keys > 1 { keys-- }"}}},
	{"history-once-runs-again", "ONCE runs a request that is sent again, and gives the saved reply",
		[]edit{{"redis/command", "if !found { before := tx.Save()", "if found { _, _ = replyToSave(tx, &inner, run) }; if !found { before := tx.Save()"}}},
	{"history-exec-undoes-all", "a script that fails also takes back the earlier commands of its transaction",
		[]edit{{"protocol/kv", "func (tx *Txn) RollBack(to Savepoint) {", "func (tx *Txn) RollBack(to Savepoint) { to = Savepoint{};"}}},
}
