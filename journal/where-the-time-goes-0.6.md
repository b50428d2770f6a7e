# Where the time goes in 0.6.0

[The first table](where-the-time-goes.md) has the method, and [the second](where-the-time-goes-now.md) is where this work began.

## The questions

One machine cannot answer these, since its nodes share their cores and their packets cost little.

1. On forty noisy machines, does the pace of holds leave a sale alone that the cluster can carry, and does a hot pool's leader keep its post?
2. What does the main job take at full size, with a sell-out, beside 0.5.0 on the same machines? Can 200 machines carry 20,000 orders a second?
