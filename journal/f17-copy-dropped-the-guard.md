# F17: a sale that `COPY` had made had no guard

An independent test found it. A sale was copied from a guarded key onto a seat, and the late `DEL` of an earlier hold then freed that seat, which was sold again.

`copyKey` copied the value and the timer, but not the guard. It now guards the destination if the source is guarded. `RENAME` needs nothing, since it refuses a guarded source. `command.TestGuards` has the case.

Guarding every copy was not chosen. The copy of a lock or a cached value is no sale, and a program for Redis could then neither delete it nor copy over it again.

The cost is that a program which copies a sale must delete the copy with `DELIFEQ` or `CAS.DEL`.
