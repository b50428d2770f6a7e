# F15: a CSV file that was joined from two left sold seats free

An independent test found it. A second byte order mark became part of a key, and ten sales above the header were dropped as titles. Both imports exited with 0.

**Cause.** The reader skipped whatever stood above a header, and refused only control characters in keys.

**Fix.** A line above the header is refused if it fills two cells, or fills the key's column and has the value's. The command says how many lines it has left out. A mark at the start of a row is dropped, and any other invisible character in a key is refused. Only `sep=` with one character counts as Excel's hint.

The same change guards every key of a CSV file, which is one half of F17. A key that is there already without a guard gets one. The guard is no part of the file's digest, so an import that 0.5.0 has left can still be finished.

**Tests.** `backup.TestACSVFileIsReadAsSpreadsheetsSaveIt`, `backup.TestACSVFilesKeysAreGuarded` and `bulk.TestAnImportGuardsAKeyThatLacksOnlyThat`.

**Cost.** A title that a spreadsheet has padded with commas is refused if it stands in the key's column. An imported counter gets `GUARDED` for `INCR`.
