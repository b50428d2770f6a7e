# F95: the box office's cookies were in its keys

**Who found it.** An independent test of the console, beside the box office.

**How it showed.** "Hottest tags" listed the fans' login cookies.

**Cause.** The example used a fan's cookie as her name. So it was also in backups, feeds, its log and its database.

**Fix.** Her name is a digest of the cookie. The console is right to show keys, and the manual now says that it does.

**Test.** `TestNoKeyHasAFansCookie` in the box office.

**Cost, and what is left.** Fans of an earlier box office begin with empty accounts, though their links still work. An outbox key has an order's number, so whoever can read keys can open that receipt, which has only seats and a price.
