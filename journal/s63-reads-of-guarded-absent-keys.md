# A read across slots starved at absent keys that others guarded

An independent test of [the queue](one-order-of-waiting.md) found it. Sellers guarded four absent flags, and half the `MGET`s of those flags failed, having held up the writers of their other keys for 1.4 s.

Guards pass a read's place, as they should. But an absent key's stamp changed with each guard that came or went. While a read waits, the stamp is now the last write that may have made the key present. `TestGuardsLeaveTheStampOfAnAbsentKeyAloneWhileAReadWaits` shows it. It costs nothing.
