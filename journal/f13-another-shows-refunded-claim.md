# F13: importing one show brought back another show's refunded claim

An independent test found it. Two shows that share a car park were moved one after the other. The first brought along a claim of the second that was refunded in between, and the second's import kept it.

**Cause.** A pool must come with all its claims, or it is oversold. But once written, such a claim looked like any other.

**Fix.** A claim that an import writes outside its prefix is a *copy*. When its own prefix is imported from the same cluster, the copies that the file lacks are deleted, and the others are replaced in place. So no fan can take a place that is still sold. A fan's limit has no line, so nothing shows whether it has stayed. Its claims are therefore left out if their show has been moved here already.

| Option | Verdict |
|---|---|
| Refuse, and ask for a confirmation. | The refund is still undone, and shows that share no prefix could never be moved otherwise. |
| Leave the other claims out. | Their places are sold twice. |
| A flag in the claim. | It needs a second form of claim on the hottest path, and every write must clear it. |
| **One hidden entry for each write that makes copies, named by its seq.** | Chosen. A claim is a copy while it has that version, so a client's change ends that by itself. |

Between the two imports the refunded claim still reads as sold, which no design can help. Backups leave the hidden entries out, so after a restore the second import is refused for "other keys", as before.

The first fix missed one order of moves. Show B takes from a pool that has show A's prefix, and is moved first. A claim of B that was then refunded in the new cluster came back with A. So a pool that an import makes outside its prefix is noted too, until a delete removes it, and its own show's import leaves out the claims of shows that have moved. It writes all others, since the pool has gone on selling at the source.

**Tests.** `bulk.TestAShowsOwnExportReplacesTheCopiesThatAnothersHasBrought`, `bulk.TestAPoolThatCameAheadOfItsShowKeepsItsOtherClaimsAsTheyAreHere` and `bulk.TestAClaimThatIsNoCopyFromTheSameClusterIsNeverReplaced`.

**Cost.** One small entry stays for each batch of up to 128 copies, and for each such pool.
