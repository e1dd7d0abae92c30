# Wrong guesses of further pages

**Found by** [an independent test of the fixes](../../reviews/stamps-mirrors-and-tokens-were-tried.md). Each origin was mirrored rightly before [links were tried as pages](pages-and-editions-that-passed.md).

| How it showed | Cause | Fix |
|---|---|---|
| Every run failed at a listing with `?zip=1`, `?login=1`, "More" or an arrow | A guess that got 401, 403 or a redirect counted as a page that had failed | A guess that is refused, or redirected to another name, is no page |
| Files of an old revision came into the mirror, in silence | `?rev=3` brought new names | A guessed page is dropped if it hands its query on to a name that is known |

A guess that gets 408, 429 or 5xx still fails the run, since a true page may be behind it. The error now says that it was a guess. Another revision that shares no name with the folder looks just like a further page.

**Test.** `test_a_wrong_guess_of_a_further_page_changes_nothing`.
