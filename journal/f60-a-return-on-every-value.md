# F60: a file from Python on Windows left a carriage return on every value

An independent test found it. Such a file ends its lines with CR CR LF, and a refund by `IFEQ` then failed.

**Cause.** `encoding/csv` removes only one return from a row.

**Fix.** The filter of [F59](f59-a-csv-import-changed-values.md) takes any run of returns outside quotes for one line end. A value that ends with Ctrl-Z is refused.

**Test.** `backup.TestACSVFileIsReadAsSpreadsheetsSaveIt`.

**Cost.** A value with a carriage return must be quoted.
