# F166: a CSV import dropped a row, or changed a cell

An independent test found it, with four odd files. A quote in the middle of a header's cell paired with one in the first row, which was dropped. Half a UTF-16 pair, and a UTF-16 file that was cut in a character, were stored as U+FFFD. A key could end with an invisible variation selector.

**Cause.** The search for the header paired any two quotes, but only the first line of the result was parsed. The decoder mends bad UTF-16. The list of invisible characters lacked a table.

**Fix.** A header that leaves text unparsed is refused. So is U+FFFD in a UTF-16 file, and a variation selector in a key.

**Test.** `backup.TestACSVFileIsReadAsSpreadsheetsSaveIt`.

**Cost.** A file that really has U+FFFD must be saved as UTF-8, and a key with an emoji that needs a selector must come from an export.
