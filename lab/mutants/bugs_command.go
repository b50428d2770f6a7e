package main

// Commands.
var commandBugs = []mutant{
	{"rename-makes-a-date", "a renamed key's duration becomes a time of day",
		[]edit{{"redis/command", "tx.Replace(to, e.Value, e)", "tx.Set(to, e.Value, date(tx.EndsAt(e.Expiry)))"}, {"redis/command", "func WriteTime(", "var date = table.Date; func WriteTime("}}},
	{"copy-makes-a-date", "a copied key's duration becomes a time of day",
		[]edit{{"redis/command", "tx.Replace(args[2], e.Value, e)", "tx.Set(args[2], e.Value, date(tx.EndsAt(e.Expiry)))"}, {"redis/command", "func WriteTime(", "var date = table.Date; func WriteTime("}}},
}
