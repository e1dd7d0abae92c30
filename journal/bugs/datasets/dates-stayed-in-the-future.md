# A fast clock left a dataset's dates in the future

**Found by** a review of faults that users of similar systems have met.

**How it showed.** One peer's clock was a year ahead for one publication. For the next year each version gave every file a new `Last-Modified`, later than the answer's `Date`, and mirrors fetched everything each time.

**Cause.** A version's [ceiling](dates-did-not-rise.md) was its commit's second, and never fell.

**Why it can't just be lowered.** A catalog that finds a ceiling in its future can't tell whether the last clock was fast or its own is slow. If a slow one lowers it, `wget -N` misses a real change, which is worse. Only the reader's gateway has a third clock.

| Option | Why not |
|---|---|
| State the lesser of the date and now | Every request has a new date, for a year |
| Lower the ceiling at the next commit | The slow clock, and versions that are read before then |
| Dates that only count up, with no clock | Today's data would show the dataset's first day |
| Leave out a date that is in the future | S3 needs one |

**Fix.**

- While changed files have later times of their own, the ceiling is the newest of those, and the clock only bounds it. A fast catalog then leaves nothing behind. The floor also stays more often, since a change need only be newer than the other files, not than the last publication.
- Files whose own times are in the future had the ceiling as their date, and so a new one with each version. They now share a date that rises only when one of them changes.
- A version has up to four sets of dates. One follows the commit's clock. The others are the last version's, raised by one second, which no clock touches. A gateway states the highest set into which no clock has put a time over two minutes ahead of its own.
- It states no date later than its clock. If a set is just ahead, as after two publications in a second, it waits for the next second and states that, since the version before may have been given this one. Readers of JSON don't wait.
- A mirror that has synced through a fast gateway holds a date that no later change can pass. So an `If-Modified-Since` in the future gets the file, with no `Last-Modified`. With one, wget would compare the two itself, and keep the old bytes.
- The catalog gives a time of publication that lies in its future as the next version's, or as now. It stores nothing, for the same reason.

**Wrong guesses.** The wait was first only for a version that was under 3 s old by its own record, which a catalog that is 30 s off makes false. And a burst of 130 publications pushed the set that was in use so far ahead that it passed for a fast clock's, so readers fell back to older dates. Capping it, and dropping near neighbours, still failed 164 of 6,000 drawn histories in a model.
A set now records how much of its ceiling was only counted, and is judged by the rest. None of the 6,000 fails.

**Cost.** A version's record has up to 300 bytes more. A mirror's request can wait for up to a second, until the clock has caught up with a burst. A path through a link still gets a new date with each version.
A version that an earlier release dated in the future has no other set, so its dates follow the gateway's clock.

**Other stored times.** Pins have none. Receipts and the keys of calls age by steady clocks, a change's basis by the larger of two ages, and a request for freeing by a difference without a sign.

**Tests.** `dates.rs` among the trees' tests, and `test_dates.py`.
