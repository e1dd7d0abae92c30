# Datasets are trees of chunks, under a catalog's pin

## The problem

The fabric stored single files by hash. It had no paths, listings or "latest", and 18 bytes added to a dataset stored 135 MiB more.

## The design

Files are cut by content with FastCDC, into pieces of about 128 KiB. A file of up to 4 KiB lies in its folder's page. Folders are sorted pages of about 32 KiB, cut by a hash of the name,
and each folder has pages of its own, so a rename rewrites only its parent's. These sizes were first choices, and were [measured later](datasets-measured.md). Readers take any sizes.

A pin takes a view, so 16 catalog roles share the datasets, each with one current pin. To free space a catalog makes a new pin, carries its kept versions to it without moving bodies, and drops the old one.
The walk's stack is in the role's state, so it goes on after a failover.

The first draft lost data. A publisher skips the chunks that version 1 has, version 1 is retired, the walk leaves them out, the old pin is dropped, and version 2 commits with holes.
One cure has the role check the whole tree at each commit, whose requests would follow the dataset and not the change. Here a version records the oldest pin that it needs, which is its base's.
A commit is refused once that pin is dropped, and no pin is dropped while a version records it. Each half has a planted bug. A publisher's lease only spares it a refusal.

So a commit takes the publisher's word that it stored what its base lacks. A writer that lies can publish a version with holes, whose reads fail.
The base's word is wrong after a loss beyond the assumptions. `--repair` asks the holders about every chunk, and is off because its requests follow the dataset.

A fetch removes a file only if another kept version has the same bytes at that path. An exact mirror needs `--delete`, since a slip in the folder's name would destroy files that nothing else has.

## Over HTTP

Published pages share a port with the operator's page, so every answer under `/d/` has the policy `sandbox`. `latest` is served in place, since `wget -np` would not crawl beneath a redirect to a number.
A date is no safe validator there, as a newer version may have an older file. `--public` is off so that nothing is shown by a slip, and a stranger gets 401 both for a private dataset and for none.

## Figures

One run of a development build, with four peers on loopback: 2,001 files of 28.6 MiB took 0.2 s to publish, and as long to fetch. Five bytes put before the large file, with a folder of 2,000 files renamed, added 159 KiB.

One run each of a development build, with three peers and the client on four busy cores:

| Case | Result |
|---|---|
| 100,000 files of 100 B to 9 kB, 318 MB | Published in 5.7 s, and fetched in 6.5 s with every byte compared. The client took 154 MB at most |
| Their folder renamed | 81 bytes added |
| 19 bytes put before a file of 200 MiB | 144 kB added |
| A million names in one folder, hard links to 20 files of 200 B | Published in 11 s with 96 MB, and not fetched. A page of 1,000 names took 5 to 10 ms over HTTP |
| One file more there | 60 kB added, but in 16.5 s with 117 MB, since a changed folder's small files are read twice |

## Left open

S3 and Python. A takedown bans a name derived from the file's hash and erases nothing, since a small file shares its page with others. Not tried: a file of 20 GB, thousands of datasets, many readers at one site, and any comparison with other stores.
