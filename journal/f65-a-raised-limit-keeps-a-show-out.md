# F65: after a fan's limit had been raised, a deleted show could not be imported

**Who found it.** An independent test.

**How it showed.** Ann had 4 tickets under `MAX 6` at the export, and then bought 4 of another show under `MAX 8`. After a delete, the import said that her pool had too few left, and nothing but editing the file got past that.

**Cause.** The import judges a pool by the capacity with which the first take made it. Later limits are not stored.

**The fix that was undone (F203).** In d6bd483b the refusal asked for the present limit, as `--max 8`. But nothing stored tells `MAX` from `OF`, so the flag lifted every shared pool that takes had made. An independent test gave it for a fan's limit, and a car park of 5 places then had 8 sold. A refusal is better than that.

**Other options.** Letting an import pass the capacity of every such pool oversells in the same way. A flag that names the pools' prefix should work, as should a pool that records how it was made. Neither has been tried.

**Test.** `known.TestKnownF65` shows the refusal.
