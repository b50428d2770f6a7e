package main

// Sharing among clients.
var sharingBugs = []mutant{
	{"unpaid-write-overtaken", "a gateway's later commands run although a costly one was turned down",
		[]edit{{"redis/resp", "if o.terms.shared { o.terms.Break() }", ""}}},
	{"unpaid-write-applies", "a write that is refused for its cost is applied all the same",
		[]edit{{"redis/resp", "if !o.exec(tx) { tx.Discard() }", "if !o.exec(tx) && o.err != errCostly { tx.Discard() }"}}},
	{"script-reply-is-free", "a script's reply waits for its client without being charged",
		[]edit{{"redis/resp", "isScripted { weight = copied + shared", "isScripted { weight = 0"}}},
	{"scripts-pass-the-brake", "a flood's scripts are not counted as writes",
		[]edit{{"redis/resp", "l.countWrites(l.unsent)", ""}}},
	{"pipelines-pile-up", "a crowd of pipelines starts more writes than can commit in time",
		[]edit{{"redis/resp", "c.started >= shortPipeline", "false"}}},
	{"sale-taken-for-a-flood", "a client that mostly reads is slowed for its backlog of writes",
		[]edit{{"base/fair", "reads > readsForEachWrite*w.writes", "false"}}},
	{"tunnels-take-no-turns", "a tunnel's bytes are charged to nobody",
		[]edit{{"redis/tunnel", "if member.Due() && member.Ask() > 0 {", "if false {"}}},
	{"turn-kept-while-waiting", "a connection keeps an ensemble's turn while it waits for its client",
		[]edit{{"redis/resp", "b.conn.keptTurn.Release()", ""}}},
	{"turn-for-each-script", "pipelines on a hot key take turns script by script",
		[]edit{{"redis/resp", "if s.hasTurn && c.budget.Ledger.Now()-s.turnSince < script.Slice {", "if false {"}}},
	{"lone-writes-go-alone", "each write of a crowd is sent to the followers by itself",
		[]edit{{"redis/resp", "requests[len(requests)-1].More = crowded", "_ = crowded"}}},
	{"costly-read-overtakes", "a request that is run to learn its cost is answered ahead of an earlier write",
		[]edit{{"redis/resp", "if !done || behind {", "if !done {"}}},
}
