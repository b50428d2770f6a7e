# S11: a full cluster left an order's seats pinned

**How it showed.** On a full cluster a payment pinned its seats, and then got `OOM`. The fan could neither pay nor cancel, and the seats had no timer.

**The cause.** The confirmation made the outbox key and lengthened the customer's value, and a full cluster refuses growth. Even `cancelled` is a letter longer than `choosing`.

**The fix.** Tutti judges a write by what it adds in all. So while an order may yet be confirmed, the customer's value is padded with spaces to the size of the confirmed value and the outbox key together (`Customer.value`).
Every later step then takes the same room or less. Making the outbox key early would have shown consumers a sale that was not one. A new hold on a full cluster now gets a plain refusal.

**The test.** `TestAFullClusterLetsOrdersFinish` in `examples/boxoffice` pays for one order and cancels another, and fails without the fix.

**The cost.** About a kilobyte for each open order.
