# S10: one customer could take the hall off sale

**How it showed.** A customer who hung up during `/hold` kept seats that her limit of six never counted: 870 of 1,176 in an earlier measurement.

**The cause.** The seats were taken first and counted afterwards, and a hang-up cancelled the request in between.

**The fix.** Finishing the step after a hang-up closes only one route, since a timeout, or many requests at once, opens the same gap. So the order is turned round: a request is counted, as a
[wish](w12-repeated-requests.md), before it takes anything, and stays counted until it is answered or its time is up. The web server also no longer stops when the customer hangs up.
A customer is still only a cookie, as [orders.md](../docs/orders.md#what-the-example-leaves-out) says.

**The test.** `TestOneCustomerKeepsNoMoreThanHerLimitOffSale` in `examples/boxoffice` cuts requests short after each step, and fails without the fix.

**The cost.** That of W12.
