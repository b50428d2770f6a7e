# F59: a CSV import changed some values

An independent test found it. A quoted line end lost its carriage return. And a value lost its leading spaces, because a quoted name in the header had a comma and a space.

**Cause.** `encoding/csv` drops that return even within quotes. The guess that rows have spaces after their separators looked at the header's whole text.

**Fix.** One filter now deals with all line ends, and knows whether it is within quotes. There it doubles the return that the library will drop. It replaces the guess that a file has Macintosh line ends, which changed every return. Only separators outside quotes count for spaces.

**Test.** `backup.TestACSVFileIsReadAsSpreadsheetsSaveIt`.

**Cost.** A quote that is not closed in a title or the header is refused, since it would mislead the filter.
