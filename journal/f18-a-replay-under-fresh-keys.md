# F18: a named request applied twice after a restore and its replay

An independent test found it. A credit of 80 and a sale applied after the last backup. They were replayed under fresh request keys, as the manual said. The credit's resend then made 160, and the sale's resend told the buyer that she had lost her own seats.

## Cause

The replay put the writes back without their replies. `mayBeResent` leaves restores out, because a restore parts no request from its writes, but a replay under another name does.

## The options

| Option | Verdict |
|---|---|
| Answer `LOST` to every named request without a reply, for its `KEEP` after a restore | It refuses all new requests too, for up to a day. |
| Never save a refusal during a replay | A resend would run again, and be refused just the same. |
| Replay each request under its own key | The replay saves the reply that a resend looks for, and needs no code. **Chosen.** |

A request that must change its words, as for a new version, still keeps its key. Its resend then gets `ERR` for a different request, which is neither a second write nor a false refusal.

## The other faults of that page

The same test followed "Replay and open" as printed, and found four more.

- It put back only "what was sold". A refund was undone by the restore, and could be paid again. It now replays every change.
- Restored claims of holds that had run out filled the pool, so a real sale was refused. They are now freed first, with `PEXPIRE claim 0 XX`, which needs no version and cannot touch a sale.
- After a loss on five nodes, every basket across slots gets `LOST` for its `KEEP`. The page now says to wait that out before opening.
- `tutti resolve` cannot see a torn verdict inside the slots that were given up, which the page had left out.

## Tests

`e2e.TestAReplayByTheManualBringsBackEveryChangeOnce` takes the commands from the page, with a refund and a full pool. It compares the restored cluster with its source after every request has been sent again.
`e2e.TestAfterALossNoResendOfAReplayedRequestAppliesAgain` does so for requests that a loss has left in part.

## What it costs, and what is left

An application must record each request's key with its words. An export has no replies, so a show that moves to another cluster still needs its `KEEP` waited out, as [its page](../docs/shows.md) says.
