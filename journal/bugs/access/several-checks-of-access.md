# Access to a dataset was judged by several weaker copies of one check

**Found by** independent tests of access, and a recorded history.

| After `--private` | Cause |
|---|---|
| A named token with no right to the dataset read its download to the end | The repeated check passed anyone with a token |
| So did a stranger, at a gateway with a round trip of 1.1 s | The check took a late answer, or an error, for a yes |
| A gateway that was cut off 6.5 s later served the dataset throughout the cut | It asked for its majority only when a question had failed, 10 s on |
| nginx before S3 served strangers while a holder of keys read too | `Vary` was set by the other server only, since S3 once served nothing private |

**Fix.** `permit::open` is the gateway's only way to a dataset, and both servers' replies leave through `release`. For a streamed body a task repeats the opening question each second, at moments that all readers share. A no ends the body, and no frame leaves once the last yes was asked for 20 s ago. A late answer counts, from when it was sent. `caching::settle` sees every reply.

Serving through a cut is now `--serve-through-cuts`. A version then stands only if it was confirmed within 4 s of the first look that found no majority. A peer believes in its majority for up to 2.8 s after a cut, so the catalogs are asked every 0.2 s in place of 4.

**A choice.** Repeating the very same question would end a download when its version is retired. Beside `--keep 1` and frequent commits, no long download would then finish, even of a file that never changes. So it goes on while its reader may read the dataset's latest version, and ends with the last.

**Cost.** A gateway that is cut off gives 503 again, and a catalog's outage of over 20 s cuts downloads. A cache before S3 keeps a copy for each signature.

A hot read over `/d/` costs the same within the noise. These are the peer's processor microseconds for each read, in three alternating runs of `ab -k -c 16` against one peer, with a development build at level 1 on four cores of a busy machine:

| File | Before | After |
|---|---|---|
| 4 KiB, sent whole | 102, 96, 101 | 105, 101, 96 |
| 1 MiB, streamed under a permit | 600, 738, 645 | 635, 753, 618 |

**Tests.** `a_named_tokens_download_ends_once_it_may_not_read_the_dataset`, `a_gateway_that_is_cut_off_serves_nothing_and_ends_its_downloads`, `a_version_stands_only_if_it_was_confirmed_within_four_seconds_of_the_cut`, `both_servers_keep_a_strangers_copy_apart`.
