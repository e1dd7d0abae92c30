# A reader of an on-miss mirror took any delay for an outage

**Found by** independent tests of datasets, and a checker of recorded histories.

**How it showed.** A sound origin's changed file was served with its old bytes, also after `mirror sync`: beside many downloads, and after one failed check however long ago. So was another origin's file, and one that had outgrown `--max-size`.
At a silent origin cold reads waited up to 90 s, while Python gave up on a sound fetch after 48 s.

**Cause.** `Reader::open` gave the kept copy in five places, and had no deadline. Checks queued behind downloads. `add` ended the fetches under way as if they had found no change.

**Fix.**

- One exit gives a copy that is due: a check that was ordered after the read began has failed, the origin has asked for a pause, or it has owed an answer for 2 s. The copy must be from the present origin. A fetch that the fabric or the mirror's size refuses is no failure of the origin's.
- Silence is measured where requests are sent, so a wait for a turn behind answered requests is none. An unanswered check is repeated each second, since only its connection may hang.
- Checks have their own queue, and need no draft. One that finds a change becomes a fetch. Letting it go on as a download was rejected: it would pass the limit on those, and break the order in which drafts are released.
- A kept file's next edition of up to 256 KiB takes the connection that is kept for looks, so an index stays readable beside downloads. Without that it got 503 for as long as they lasted. 64 fetches run at once, not 16, so that it reaches its host.
- A word counts from the order of its check, and not from its end, so none from before a `sync` passes for one after it.
- A read whose fetch has read nothing for 9 s gets 503. `?parts` answers after 4 s with `Selvedge-Fetched` while the mirror's fetches move, and Python then asks again without spending patience.

**Cost.** There are more 503s under load, and kept files get 503 while the mirror's role is away. A changed file takes one more `HEAD`. While an origin fails, a due file is checked for each read, shared among those that come together, and at a silent one each such read takes 2 s.

**Tests.** `test_mirror_roles.py`. The sweep of misses no longer lets a first read after `sync` be old.
