# F63: an import blamed quotes or columns for files of other kinds

An independent test found it, with a compressed export, a workbook and a JSON array.

**Cause.** Whatever was no export was read as CSV.

**Fix.** The first bytes tell those three, and the error says how to convert each.

**Test.** `backup.TestACSVFileIsReadAsSpreadsheetsSaveIt`.

It costs nothing.
