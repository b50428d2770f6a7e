# An import makes no guess at other shows' claims

## The problem

An export has every claim of its pools. If another show's claim is missing at the target, it has either been refunded there or never been there. Writing it undoes a refund in the first case, and leaving it out sells its places twice in the second. The keys at the target are the same in both.

## What was tried

| Option | What came of it |
|---|---|
| Release 0.5.0 left the claims out if the pool had a capacity from `POOL.SET`, or if the file came from a cluster with the same id. | [F13](f13-another-shows-refunded-claim.md) and [F161](f161-refunded-claims-came-back.md). By the code, it also freed sold places if a set-up script had made the pool at the target first. |
| Note the claims that an import brings along as *copies*, and let their own show's import replace or delete them. Leave out the claims of shows that past jobs show to have moved. | It was built, with a hidden entry for each batch. An independent test then sold places twice in two ways ([F160](f160-an-import-deleted-sold-claims.md), [F165](f165-a-rehearsal-counted-as-a-move.md)), and found three more routes to F13. It also broke the promise that an import replaces no key. |
| Add a rule for each of those: forebears' ids in a restore, origins in an export, deletes that cancel a move. | Not built. The cluster remembers only a thousand jobs, and never learns what has happened at the source. |
| Always write them. | Nothing is sold twice, but putting one show back undoes the refunds of all its neighbours. |
| **Refuse, name the claim, and let the operator say `write` or `skip`.** | Chosen. It needs no history and stores nothing. |

The question comes only if a claim is missing or differs. Every write asks it again, so a second run that lacks the flag stops and does not guess. `skip` never applies where it would surely free places: in a pool that has the prefix, or one to which the import gives a capacity.

## Wrong guesses

- **That a confirmation was no fix, since the refund is still undone.** The first fix was chosen for that reason. But a place that stays taken can be released later, and one that is sold twice cannot be taken back.
- **That a claim outside the prefix belongs to another show.** If its pool has the prefix, export and delete treat it as the show's own.

## What it costs

A script that imports a show with a shared pool may need the flag. The choice holds for the whole file, so if only some of the other shows sell here, the operator gives `write` and releases claims by hand. A wrong `skip` frees sold places.
