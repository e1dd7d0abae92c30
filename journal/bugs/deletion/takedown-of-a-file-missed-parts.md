# A file's takedown missed parts, or never ended

| How it showed | Cause | Fix |
|---|---|---|
| 400, while caches served a file whose pin was dropped | Lists were read only from holders | Every cache is asked. If none has the list, the rest is taken down, and 410 names what is left |
| 200, with the parts still served | A list that was gone was taken for one whose parts were done | Before a list goes, a takedown of its inverted hash records that its parts have |
| 503, with some parts gone | The failure of one part was the file's | The first goes alone, and any later failure is an unknown outcome |
| 16,384 parts never ended under a client's limit of 12 s | Each try began again, and ordered anew what views had forgotten | Parts that the view lists are skipped |

Finishing in a task of the gateway's would help only a repeat that meets the same process.

**Tests.** `file::takedown`'s own, `a_takedown_says_when_it_cannot_find_a_files_parts`, `a_search_asks_every_cache_before_it_finds_nothing`.

**Cost.** One more takedown for each list. A file that an older build took down has no such record, so its repeat gets 410.
