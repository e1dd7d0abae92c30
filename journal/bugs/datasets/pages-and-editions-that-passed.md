# Pages, editions and copies that passed for the origin's

**Found by** independent tests of [a mirror's role](../../reviews/a-mirrors-role-and-its-fence.md) and of origins.

| How it showed | Cause | Fix |
|---|---|---|
| New reads got a file's old bytes until its download ended | A fetch was joined with no look at what is due | A read joins on the terms of a kept file. A look that disagrees eight times begins the fetch again, once |
| A published file was served for a failing origin | A path kept its origin when its file changed | A file that no record stands for is the origin's only if mirrors alone have made the versions since a whole run |
| A notice was kept for a file with no ending, and a stored template stopped a mirror | Only the name's ending decided | The page must have a validator, differ from what an absent name gets, and replace no other data |
| A second page under `?pg=2` was missed | Only `rel` and a list of words marked one | A link with a number, an arrow or a word such as "next" is tried, while pages bring new names |

A second fetch that is found outdated goes on, and new readers wait. Otherwise servers that disagree could keep a file from ever being whole.

**Not chosen.** Taking a page under any unknown ending. That has `0.0` and `.grib`, where a notice is far likelier. Following every query of a folder, which costs four more requests for each at Apache.

**Cost.** One `HEAD` for each such page. A page with no ending and no validator now stops a run until it is allowed, and gives 502 on a miss. After one commit by hand, an on-miss mirror gives 502 in an outage for a whole run's files that it has not checked since.

## What no mirror can tell

A notice that is a stored file, and comes for one new name alone, is byte for byte what an origin with that page as its file would send. One of the two must be judged wrongly. It is refused under names of data, and kept under those that pages often have.

**Tests.** The last four in `test_odd_origins.py`, and the last two in `test_mirror_roles.py`.
