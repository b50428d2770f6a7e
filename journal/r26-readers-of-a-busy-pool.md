# A reader of a busy pool starved among other readers

An independent test of pools found it. With eight readers, about one `POOL.GET` in 230 ran out of time.

A lull ended 1 ms after any reader had got through, and the oldest reader asked least often. A node could not tell readers on one connection apart. Each now comes again under a number of its own, and [the queue](one-order-of-waiting.md) keeps the pool until that very one has been served. `TestNoReadOfABusyPoolStarvesAmongOthers` shows it. Eight readers that never pause cost the takers 30%.
