# F62: an import accepted three kinds of bad JSON line

An independent test found it. A hold with `"left_us":0` became permanent, half of a UTF-16 pair became U+FFFD, and `"Value"` replaced `"value"`. No export has such lines.

**Cause.** A plain integer cannot tell zero from absent. `encoding/json` mends bad pairs, ignores the case of names, and lets the last of two win.

**Fix.** The two times are pointers, and zero is refused. One more pass over each valid line refuses the rest. `encoding/json/v2` would do that by itself, but is still an experiment in Go 1.26.

**Test.** `backup.TestABadLineOfAnExportGetsItsNumberAndCause`.

**Cost.** That pass, which was not timed.
