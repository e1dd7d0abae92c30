# A fetch missed the takedown of a file that it was done with

**Found by** a review of the fixes for takedowns.

**How it showed.** A long `fetch --delete` exited with 0, and kept a file that had been taken down while it ran.

**Cause.** It asked about each file once, at its turn.

**Fix.** Before it removes leftovers, a fetch confirms its view. If there has been any takedown since it began, it goes through the version's pages again. Such a file is then treated like one that the copy had: it is named, the fetch fails, and `--delete` removes it.

**Cost.** One confirmation of the view for each fetch, which waits at most 2 s. Remembering each file's name instead would cost every fetch memory, and miss the folders that it skips as unchanged.

**Test.** `a_fetch_hears_of_the_takedown_of_a_file_that_it_is_done_with`.
