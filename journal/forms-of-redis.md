# Replies about the server, in Redis's forms

An earlier review compared 79 exchanges with Redis 7.0.15. Replies about keys matched. But in RESP3, `INFO` and its like were bulk strings where Redis has verbatim ones, `COMMAND` had bulk flags and neither tips nor key specifications, and `PUNSUBSCRIBE` was unknown. No listed library minded, but a stricter one may, and libraries send `PUNSUBSCRIBE` and `SUNSUBSCRIBE` to clean a connection.

`TestRepliesAboutTheServerHaveTheFormsOfRedis` now compares those replies with a real Redis in both protocols, and the description of every command that both have. Three differences are meant.

- **No command has the tip `request_policy:multi_shard`.** It tells a client to split `MSET` or `DEL` by slot. A gateway runs those as a whole, and a split one could be half applied.
- **A command has one key specification,** derived from where its keys are, and any write says `RW access update`, as Redis does for a script. A table of finer flags would be a second list to keep true, and serves only ACL rules that Tutti lacks.
- **There are no ACL categories,** for the same reason.
