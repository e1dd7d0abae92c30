# All text was called UTF-8

**Found by** an independent test of the clients.

**How it showed.** Through `/d/`, Python's `requests` lost the `ü` of a CSV in Windows-1252. The last release named no charset, and so got that file right and UTF-8 wrong.

**Cause.** The fix for UTF-8 named it for all text, though a dataset does not know its files' charsets.

**Fix.** It is named only if a file's first piece is valid UTF-8 and not just ASCII. That piece is read before the head is sent anyway.
A test of this fix found that a 304 then took the charset from a cache's copy, so a 304 now has no type.

**Cost.** Ranges, `HEAD` and a file whose first piece is all ASCII name no charset, as in the last release. A wrong guess of Latin-1 loses no byte, but one of UTF-8 does.

**Test.** `test_only_text_that_is_utf_8_is_called_so`.
