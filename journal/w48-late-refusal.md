# A refusal was saved after its cause had gone

An independent test of requests across slots found it. Ann's request found Bob's seat taken, and its decide was delayed. Bob freed the seat, and one `MGET` showed the seat free and Ann's request key absent. Then her refusal was saved. No order of these is legal.

## The cause

A refusal has two instants: the check, in the seat's slot, and the write of the reply, at the home. A commit holds marks in between, and a refusal held nothing.

## The options

| Option | Verdict |
|---|---|
| The home remembers that somebody has seen the request key absent. | Every read of an absent key would have to be noted, also before the ticket, since the check does not wait for that. Free seats are absent keys. Not built. |
| Guard the failed key until the decide. | Four writes for each loser, and a crowd of losers would stand in the way of the winner's confirm. A failed take would have to guard its pool. Not built. |
| Mark the request's own key, and check again. | Chosen. Nobody else wants that key. |

## The fix

`basket/refusal.go` has it. The loser prepares a part with the number zero, which marks its request key, so that nobody can read that. It checks the failed slot again, which is the refusal's instant. The decide takes the mark away and saves the reply in one write. If the cluster has released the mark first, it has also aborted the attempt, and the decide is turned down. If the second check passes, the request starts over.

The mark has the stored form of any other. A home says in its ticket that it takes reservations, in a field that 0.3.0 ignores. With a home or a coordinator of 0.3.0, refusals go as they did there.

`TestARefusalIsTrueAtTheInstantThatItIsSaved` frees the seat after every step in turn. The planted bugs are `command-refusal-saved-late` and `command-refusal-outlives-reservation`.

## The cost

A loser across slots takes four round trips and two writes, where it took two and one. One that loses only at its prepare takes a new ticket too. Winners, and requests in one slot, pay nothing.
