package main

// Sharing among clients.
var sharingBugs = []mutant{
	{"unpaid-write-overtaken", "a gateway's later commands run although a costly one was turned down",
		[]edit{{"redis/resp", "if o.terms.shared { o.terms.refuse() }", ""}}},
	{"unpaid-write-applies", "a write that is refused for its cost is applied all the same",
		[]edit{{"redis/resp", "if !o.exec(tx) { tx.Discard() }", "if !o.exec(tx) && o.err != errCostly { tx.Discard() }"}}},
	{"script-reply-is-free", "a script's reply waits for its client without being charged",
		[]edit{{"redis/resp", "isScripted { weight = copied + shared", "isScripted { weight = 0"}}},
	{"costly-read-overtakes", "a request that is run to learn its cost is answered ahead of an earlier write",
		[]edit{{"redis/resp", "if !done || behind {", "if !done {"}}},
}
