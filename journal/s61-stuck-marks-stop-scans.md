# A stuck mark stopped scans and read-only scripts of other keys

An independent test found it. While a basket's home was down, `SCAN` of another tag in a sound ensemble always failed, and `EVAL_RO` there often did.

Whatever looked at all the keys waited for every earlier part in the ensemble. But a frozen copy has the marks, so a script that meets one is blocked anyway, and it now waits for none. A scan waits only if it meets a key whose presence is undecided, and which begins as its pattern does. `DBSIZE` still waits, and its error now says why.

`TestAStuckMarkStopsOnlyTheScansAndFrozenCopiesThatDependOnIt` shows it. It costs nothing.

An independent test of the fix found that a scan could then miss a pool which an acknowledged basket had both guarded and made, in 67 of 750 tries. The pool lay under the guard's mark, and only bare pools were examined. `sim.TestAScanWaitsForAPoolThatIsBothGuardedAndBeingMade` shows it.
