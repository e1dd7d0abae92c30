# Fetching on a miss

**The problem.** A [mirror](mirrors.md) copies its whole origin. An archive of petabytes, of which readers want a few files, needs a cache: one fetch for a crowd at all sites, bytes as they come,
and files that outlive the origin's outage. The options that lost were reasoned about, and not built.

## Who fetches

| Option | Verdict |
|---|---|
| The gateway that misses, under a lease from the role | The keys of a private bucket would reach every gateway, and a reader that leaves would take the fetch along |
| One effect for each file | A role's effects on one resource run in order, so one large file holds up all others |
| A role for each path, or shards | Strangers choose the paths. Sixteen shards still put a small file behind a large one |
| **The role polls its owner's resource** | Fetches run in the background, 16 at once. Each poll names all that should run, and brings back their new pieces. So it is idempotent, and a new owner needs nothing else |

A poll waits 50 ms for news, and is a turn of the role. So a mirror writes about 20 small records a second while it fetches, and none otherwise.
Finished files join the dataset in batches, by the role's own commit, and only that says that a file is there. The role's map has when each was checked, which is also the order in which they make room.
A file that the map lacks is adopted at its next read. Open drafts keep the chunks of a long fetch from being freed.

## No read mixes two versions

`latest` redirects, because `curl -C -` and `wget -c` resume with no `If-Range`. For other datasets it leads to a number, but here each miss makes a version and retires the last.
So it leads to `?latest=EDITION`, a hash of the origin's validator that is known before the file is whole. A resumed read of an edition that has gone gets 410.

An origin may overwrite a file in place while it sends it, and then one answer has two versions. So the fetch asks for the head again, after 0.25 s, 0.75 s and so on, and at the end.
A reader gets its *last* byte only once such a look has come after that byte was read. At the end of a file it also waits for the commit, so whoever has had a whole file knows that the fabric keeps it.
The price is a few `HEAD`s for one `GET`. The first one also finds a file that was changed within the last second, whose validator can't be trusted yet. The fetch then waits 2 s, where reading twice would have cost the origin two fetches.

Cuts depend only on the bytes. So a new owner's fetch of the same edition gives the same pieces, and readers just go on. It does begin at the file's start.

## Takedowns

A takedown bans a file by the hash of all its bytes, which is known only at the end. Streaming would give away all but one byte of it, by another path or after it had made room.
Remembering such paths would still leak once for each. So a fabric that has had any takedown does not stream, and its readers wait until the file is whole. That keeps the promise, and costs such fabrics the first bytes' speed.

## What other datasets pay

A gateway asks the role only for a path under `latest/` that the dataset lacks, or if a mirror made the version. Equal questions at one gateway share a read. If the role can't be asked, a file that is there is served, and one that is not gets 503.

## What the first test of a full mirror found

With room for three files and fifty readers, one got 500: it had resolved `latest`, and a walk then freed that version's page. A walk waits a second after the *first* retirement that it serves, and not after the last.
A reader of any dataset's `latest` that misses a chunk now goes on in the newer version, if there is one.

## In the simulator

With `on_miss`, three sites read through the real reader while the origin changes, fails and is overwritten in mid-file, files make room, and the only version is retired. One user runs the real fetches, since a simulated resource can't wait.
Each whole read must give what the origin once had at that path, and after the faults and a `sync` what it has. An absence is checked closely only for paths that the origin has always had, and at the end.
About one seed in 18 draws it, from seed 1,000 on, so that the planted bugs keep their schedules. With an origin whose tags never change, 2 seeds of 24 fail, since sizes give most changes away.

Seed 2436 found a reader that waited for ever. Its fetch waited for a catalog whose slot had lost its quorum, while the mirror's role still answered. A time limit would cut off large files from slow origins.
So a reader that has waited for 2 s now also asks the catalog at each look, and fails when that does.
