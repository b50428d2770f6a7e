# Where the time goes

## The questions

Whole orders have been measured only on one machine, where all nodes share a disk and packets cost little. That leaves these open.

1. What does a whole order take on the brief's 200 machines, at its rate and beside its reads, and how far is that from the least that those machines could need?
2. Which stage of an order takes the time, and what are the machines doing meanwhile?
3. What breaks first as the load rises?
4. Do writes and orders grow with the machines, from 5 to 40 and on to 200? The aim for the first step is 7 times.
