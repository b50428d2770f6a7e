# One way to hold seats, and a manual that is tested

**The problem.** An earlier trial of 0.4.0, made from the documents alone, met four ways to hold a seat: `CAS.SET` in the tutorial, `CAS.SET` with an order's key in the page on clients, `CAS.DO` in that on baskets, and a customer's key in that on orders. It found nothing on waiting rooms, exchanges or resale. Each of three languages had two examples that shared nothing.

## Which way

| Option | For | Against |
|---|---|---|
| `CAS.SET` with an order's key | A refusal saves no reply. A copy takes nothing, however late it is. | One tag only, and no limit for a fan. It took three steps and five special cases to explain, and the example in Python had 140 lines for one block. |
| **`CAS.DO`** | It is the real order. The rule for retries is one table of four rows. | A refusal is a write. A copy that is later than its `KEEP` can hold free seats again, until its timer ends. |

We chose `CAS.DO`. The first option's two merits remain available, and have a short section in the page on clients. `best.lua` needed the order's key too, and is now shown under `ONCE`, so that it follows the same rule.

Three examples went, with five tests of their special cases. The audit's story of late copies now uses the examples that remain, and held. It no longer tries `best.lua`, whose late copy has a test of its own.

## The recipes

| First idea | Why not | What the page has |
|---|---|---|
| A waiting room by `CAS.DO` with `INCRBY` | A clause cannot store the counter's new value in the fan's key. | A script of one line, which gives a second asker the same number |
| A presale code as a key, set to `used` with the hold's timer | When the hold ends the key is absent, and the code is gone. | A pool for each code |
| A resale's hold on the seat itself | The same, and the seller loses her ticket. | A key of its own for the buyer's hold |
| A partial refund that checks only its seat | `RESIZE` takes an absolute amount, so two refunds that were planned together would both set it to one less. | An order's key that lists its seats, and that each change checks |

These were rejected by reasoning, and only the last column was run. The two with timers share a flaw, so a test abandons every hold on the page, and compares all keys before and after. No recipe showed a bug in the product.

An independent check found no double sale in them, but the one variant that was only described, a gift, was always refused. It is now a tested command too. The check also saw that the buyer's key lay under the seat map's prefix, and that zsh refused a `*` in a value.

## Testing from the text

The commands were single lines of up to 200 characters, with replies that were abbreviated on some pages. They are now shell commands with `redis-cli --json`, so that they can be broken into lines and still be pasted, and each reply is one line. The test parses those, so it needs no `redis-cli`.

Versions in a reply across slots depend on writes that tidy up in the background, so the test takes any positive number for any other there. It compares all else exactly.

Trying the reference against the binary found two wrong claims. A basket may have 64 slots besides that of its request's key. And one `SCAN` at a gateway is bounded by time, not by 1,000 keys.

## The architecture

An independent reading of the old page, with the code beside it, listed 17 places where it got lost. The worst were that the rounds of an order were never listed, that no commit point was named, and that the order never reached a disk. One thing also had four names. The page now follows one order all the way, and a second reading got straight through. It had named one function that no longer existed, `ensemble.Peer.start`, so lint now checks its names. That check is coarse: it asks only whether the package has each word.
