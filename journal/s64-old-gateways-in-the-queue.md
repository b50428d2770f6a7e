# Baskets of an old gateway blocked each other on new nodes

An independent test of [the queue](one-order-of-waiting.md) found it. Through a gateway of 0.3.0, overlapping holds fell to a quarter of their rate, and 2% ran out of time.

Such a coordinator has no rank, so each slot gave it its own, and they waited in circles. Nor does it say when it leaves. A key now has a place for only the oldest of them, as in 0.3.0, and an older one takes that over (`kv/unranked.go`). `TestAKeyIsKeptOnlyForTheOldestCoordinatorOfTheLastRelease` shows it. Among themselves, old coordinators are no safer from starving than they were.
