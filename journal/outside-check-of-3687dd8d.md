# The outside check of `3687dd8d`

This repeats [the check of `42cdcdf4`](outside-check-of-42cdcdf4.md) after named tokens, `revoke`, captures, the catalog's audit and datagrams within sites.
No run showed a loss or a wrong answer. The two reproductions that failed then pass now.

All used an optimised development build with couriers, side by side on 20 cores, for 16 minutes. The outside checks' disks were ext4 images in memory.
The cores averaged 74% busy, and were **over 85% for 55% of the time**, all of it in the first 11 minutes. Up to three of them ran simulations at the lowest priority.

| Run | Result |
|---|---|
| `everything`, seed 8201 | 21 of 21 held, in 340,000 requests |
| `aimed`, seed 8201: all but `full-outboxes`, with the upgrades from `ef8cb30d` and `19a02d8` | 85 of 85, in 443,000 requests |
| `large-turmoil`, `revoked-hosts` and `revoked-keeper`, seeds 8202 and 8203 | 6 of 6 |
| The second checker, seed 8201, with its upgrade | 30 of 32, in 817,000 operations |
| The 17 reproductions of the bugs of `ef8cb30d` | 17 of 17 |
| The 90 of earlier bugs | 84 pass as written. 5 fail as written, and pass [as ported](outside-check-of-c39260df.md) to today's wire and options. `mixed_builds_never_healthy.py` was not run, as [its case can't occur](ending-mixed-operation.md) |

## Each failure

| Where | What | Cause |
|---|---|---|
| `refilled-long-ago` | After one blackout of four, the fabric was not `healthy` within the scene's 20 s. No role waited | Third copies were late while the cores were over 90% busy, and a peer logged that it was overloaded. Health went from 9 slots short to 3, and first said `healthy` after about 20 s, before any order. That is within P39's 60 s, and past P101's 10 s, which needs repair to keep up. On cores 70% busy, 14 blackouts took 4.2 to 7.8 s, and 11 of `ef8cb30d` beside them 3.3 to 18.2 s. So it is no regression, but that does not undo the failure |
| `full-fabric` | 72 and 33 of 160 lists refused appends (P57) | The known issue of the reserve |

## The new episodes

[The list](../checks/promises.md) gained P119 to P129. P32 and P47 lost the exit for bad shelves, and P96, P110 and P112 got stronger. P18 and P19 got weaker by design, since an admin can cancel. P107 is still as weak as it became last time.

| Episode | Promises |
|---|---|
| `revoked-hosts`, `revoked-keeper`, `invitations` | P123 to P125 |
| `large-turmoil` | P128 |
| `callers`, `cancelled-calls`, `captures` | P122, P126, P127 |
| `bad-shelves`, and a hand-made commit in `lost-base` | P112, P110 |
| `idle-role`, `thin-line`, `flood` | P115, P117, P118 |

`bad-shelves` and `lost-base` both fail on `fdccb5da`, which has their bugs. The others were not tried against a build with a bug.

Two first drafts failed by their own errors. `flood` told its clients apart by `User-Agent`, which counts only from a private address, and the checker's are not private. So the two were one client, and the modest one was refused 33 times of 36. They now have two addresses.
`invitations` expected `revoke` to fail for an unknown host. The manual lets it bar a host that has not joined, so it exits with 0 and says to check the name. A script can't tell a typo by the exit code.

## Changed tests, read a second time

| Change | Verdict |
|---|---|
| `mirrors` (`1793098b`) | As strict. The spells that are owed are the same, and only a step that began in one is kept from the restarting peers |
| No link-local addresses (`5c587b5d`); the pause in `lost-base` | As strict. Only the set-up changed |
| `peers_whose_index_fills…` | As strict again. It fills twice, since a restart packs the index, but bounds the room that this makes |
| `every_described_read…` | Covers more paths. Slightly looser for the old ones, since every request now asks for JSON |
| Lanternway's live test | As strict. The count of pins follows the design, and the limit on bytes is the same |
| The shelves' test, `reads_go_before_a_refill`, `costs.rs`, `eight_peers_behind_one_line…`, the malformed page, and four known issues that became ordinary tests | Stricter |
| `a_few_bytes_inserted…` | Stricter for the publisher. **Looser for the fabric:** under three requests a chunk, where it had one |
| `Forbidden(_)`; the checkers' handling of `revoke`; `unknown_kinds.rs` | As strict |
| `peers_that_are_about_to_settle…` | As strict. Its disks fail instead of filling, and the next test keeps the full ones |
| The model's admission of peers (`935d9f4f`) | As strict, with one more assertion |
| `pieces_get_small…` (`e71aa26b`) | Exact for a **weaker rule:** a path that drops large packets now costs two retries, not one |
| The simulator's card backlog and TCP allowance | Changes of the model that loosen no assertion |
| The simulator's `[network]` loss | **Milder.** It no longer hits datagrams within a site, heartbeats included, just as requests began to use those. A host's `loss` fault still does, and `large-turmoil` loses 3% of them. A write there now counts as one packet, so those counts can't be compared with earlier ones |

## Not checked

- P114's bytes can't be seen from outside. P129 needs over 128 peers, and the checker runs at most 64.
- No episode has a token that expires, a dataset's quota under a token, a cancelled outside effect, or a whole peer's recording.
- `idle-role` waits 330 s, and does not see that the role was unloaded.
- Rules for over 128 members, `full-outboxes`, an upgrade from `020da4d` under load, and fresh simulated seeds.
