# A newcomer followed the manual

Founding, backups, take-over and dated HTTP requests all changed after `954cd35a`, and each change rewrote its own page. So a model that had written none of the code typed the manual's commands in order, with a debug build of `9e969d87`. Each host had a network namespace.

## What was tried

| Page | Steps | Result |
|---|---|---|
| README | `up`, publish, fetch, `put`, `get`, `status` | As written |
| Datasets, HTTP | Every command, with curl, wget and aws. Also a dataset's first publication over HTTP, which takes revision 0 | As written |
| Deploying | `init`, three hosts of four peers, `found` twice, a fourth host. A fabric of one from a config file, grown to three. `vacate` and a move | As written |
| Backup | `backup` with `tar` and with `cp`, a restore at new addresses, one with a lost archive, and a move of all twelve peers with `take-over` | As written, and what was read back was right |
| Upgrading | Three peers of `954cd35a` with a dataset and a role, then the way back, then the old archives with `--for-take-over` | As written |

An old client at a new peer, and a new client at an old peer, are told at once which release is the later. The old program refuses an upgraded folder, and says why.

Not tried: `cargo install`, the README's own role, which is a doc test, the systemd unit itself, and DNS names.

## What the program said wrongly

None of these lost data.

- `status` said `healthy` while all peers were halted for a backup. A script that waits for that word would have gone on after a forgotten `--resume`. `ab9d8c16` mends it.
- After a take-over of all twelve peers, `status` named some of them as peers of the earlier history, though they had taken part. By the manual, an operator would empty their folders. It showed in three runs of three, and was gone 45 s after the order.
- A call during a backup's halt failed with "the peer is still catching up".
- While peers waited for a take-over, `status` quoted one peer's cause, and then said that this peer does not answer.
- An old client is told to stop all peers, though only it needs the upgrade.
- The first `status` that a reader of the README sees has "Unusable 40% of the space, by weight", since five peers don't divide among three sites.

## What the manual had wrong

The guess was that commands would be stale. None was. The faults were in the sentences around them, on pages that no change had owned:

- The page on upgrades sent readers to `selvedge backup` for the way back, which no earlier release has.
- The upgrade steps did not say how to use that copy. Their first `status` works only with the old program. They left out the credentials, and a new backup afterwards.
- The page on formats still gave rules 5.
- The page on performance said that its figures were of this release. They are from before the fourth.
- The datasets' curl lines used `$auth` and `$peer`, which only another page sets.
- `backup` and `take-over` were missing among the commands that need the admin token.

## Making it shorter

The manual had 27,800 words without the known issues, and now has about 25,800. Nearly all of the difference moved to READMEs beside the code: thresholds of overload, the network's keys in a scenario, the list of crates, and the tools for work on Selvedge itself.

The waits were 25 rows by what waits, four of them "The same". An operator comes with the output of `status` and needs an action, so there are now six rows, by action. The core's README already had most exact conditions, and gained the seven that it lacked.

The known issues were grouped by how bad they are, which put one cause under several headings. They are now grouped by cause, each with what to do.
