# Keys that ended spoiled a script at every run

Three independent tests found it. A script of 7 ms never committed while claims of its pool ended every millisecond. Nor did one with `CAS.SET` while any keys of its ensemble were being swept.

A spoiled script runs again behind a gate, but that held back only clients' writes. Now the ensemble's horizon stands still too, for at most 250 ms: no sweep runs, and a command that meets a key which is due waits. The script takes effect by the clocks of its start, provided that the horizon really has not moved (`kv/standstill.go`).

Checking the draft against the horizon alone would not have done, since any `POOL.GET` advances that.

`TestAScriptCommitsWhileClaimsOfItsPoolEnd` shows it. Keys of that ensemble can be seen to end one run later, but no command that starts after a key's time finds it.
