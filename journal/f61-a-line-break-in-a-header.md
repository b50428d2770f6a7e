# F61: a line break in a header shifted the columns

An independent test found it. The header's second line was taken for the whole, so the fans' names were stored as keys, and every seat was left free.

**Cause.** The search for the header split the file at every line feed.

**Fix.** It splits only at those outside quotes.

**Test.** `backup.TestACSVFileIsReadAsSpreadsheetsSaveIt`.

It costs nothing.
