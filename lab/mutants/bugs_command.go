package main

// Commands.
var commandBugs = []mutant{
	{"rename-forgets-whose-timer", "a renamed key's timer passes for one that this leader stamped",
		[]edit{{"redis/command", "tx.Replace(to, e.Value, e)", "tx.Set(to, e.Value, e.ExpiresAt())"}}},
	{"copy-forgets-whose-timer", "a copied key's timer passes for one that this leader stamped",
		[]edit{{"redis/command", "tx.Replace(args[2], e.Value, e)", "tx.Set(args[2], e.Value, e.ExpiresAt())"}}},
}
