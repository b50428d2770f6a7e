# F65: after a fan's limit had been raised, a deleted show could not be imported

**Who found it.** An independent test.

**How it showed.** Ann had 4 tickets under `MAX 6` at the export, and then bought 4 of another show under `MAX 8`. After a delete, the import said that her pool had too few left, and nothing but editing the file got past that.

**Cause.** The import judges a pool by the capacity with which the first take made it. Later limits are not stored.

**Fix.** The refusal now asks for the present limit, as `--max 8`, which works as the `MAX` of a take does. The command puts it into each claim's existing field for how much of its pool may be used, so the nodes need no change.

Letting an import pass the capacity of every pool that a take has made would need no flag. But nothing stored tells `MAX` from `OF`, so that would oversell a car park.

**Test.** `bulk.TestMaxLetsAShowBackUnderARaisedLimitAndLiftsNoCapacity`.

**Cost.** The operator must give the limit. It covers every shared pool that takes have made, so it would also lift one that `OF` has made smaller than that.
