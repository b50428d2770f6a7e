# F84: a later delete passed an order that checked its key

An independent test found it. Ann's order waited at a gateway behind 400 others, and checked `IFEQ {sale}:open yes`. Bob deleted that key 0.35 s later, on another connection, and she was refused. Likewise his later basket took a pool's last unit before hers. The guarantees said that no command passes a write that the gateway has taken in, if both name one key.

## Cause

The fence listed a write only under the keys that it changes. And one basket's take does not follow another's, on purpose.

## Fix

A write is now also listed under the keys that it only reads, and whoever changes such a key follows it. That covers a transaction's reads too. `sim.TestGateways` fails without the fix, and catches the planted bug `fence-without-checks`. Of the script's four checks none is passed now, where all were.

**For takes the promise was narrowed, which is no fix.** If they followed each other, a pool would sell one order for each two commits. The guarantees now say that [they are concurrent](takes-are-concurrent.md), and the script's four takes are still passed.

## Cost

A write of a key that every order checks waits for the orders that came before it. A seat's check and its write count as one use, so an ordinary order has fewer entries in the fence than before.
