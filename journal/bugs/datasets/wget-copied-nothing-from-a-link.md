# wget copied nothing from a link to a folder

**Found by** an independent test of the answers over HTTP.

**How it showed.** With `current -> real`, `wget -r -np .../current/` saved no file, and exited with 0.

**Cause.** The gateway redirected to `real/`, and `-np` keeps wget under the address where it began.

**Fix.** An address with a last `/` is listed in place, whatever links it passes. wget's first request, which has no `Referer`, gets that `/` added. No cache may keep a link's redirect, since it now depends on who asks.

**Wrong guesses.** A list in place was first thought to let links loop. But lists give links with no `/`, and those still lead to the real folder, so a crawl sees each folder at most twice. And the advice to leave the `/` out held only for a link to a folder beside or under it.

**Cost.** `wget -r .../current` saves under `current/`, not `real/`. A published page that links through a loop, with a last `/`, can lead a crawler round it, as its links to files could already.

**What it can't see.** A wget with another user agent or with `--referer` is taken for a crawl under way. It needs the last `/`, as wget's manual says of `-np`.

**Test.** `test_wget_copies_all_under_a_link_to_a_folder_and_ends`.
