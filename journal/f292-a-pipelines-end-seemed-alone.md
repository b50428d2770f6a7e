# F292: the last request of a pipeline seemed to be alone

**Who found it.** `gateway.TestOnlyAnMgetOrScanThatIsAloneAndMayBePhpredissEndsItsConnectionWhenItFails` failed once in CI.

**How it showed.** A failed `MGET` at the end of a pipeline closed its connection. A library may then send the whole pipeline again.

**Cause.** The `MGET` was long, so its end came with a later read. If the earlier requests had been answered by then, it passed for a lone one, after whose failure [phpredis needs a close](f20-phpredis-and-its-own-timeout.md).

**Fix.** A request that began to come with earlier ones is never alone.

**Test.** `gateway.TestAPipelinesLastRequestIsNotAloneThoughItsEndComesLater`.
