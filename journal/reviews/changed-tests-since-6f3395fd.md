# Changed tests, checkers and promises since `6f3395fd`

A model that wrote none of the code read the changes to tests, checkers, scenarios and promises up to `a5ad8ade`, and asked whether each is at least as strict. It built nothing and ran no test of the project's, so that a test would fail without its mend is judged by reading. It ran one schedule of its own on live peers.

**No scenario's limit, seed or load was loosened, and no checker has a new excuse. One mend brought a new loss, which `86b33daf` has mended.**

## An order for one peer shut out the others

`bff64576` kept a folder out if *any* of its slots had a floor above its view. But `declare-lost` raises the floor of every slot that names its peer, and most peers share one with it. Its tests declared only the harmed peers themselves.

The schedule has no clones. The power fails. p0's disk is gone, and others start once on empty folders, as when volumes are mounted late. Only p0 is declared lost, and then the true folders return. The chunks were acknowledged just before the cut, by two holders, while the third was paused.

| Peers; late folders | Chunks | `6f3395fd` | `03bf3a46` |
|---|---|---|---|
| 5; one | 8 on p0 and the late one | It joins, and all are read | It is called a fork. All give 404 |
| 7; two | 8 on p0 and a late one | The same | The same |
| | 8 on both late ones, and never on p0 | All are read | 503, and 404 once those two are declared lost as well |

Each is one run. `86b33daf` asks for an order that named the folder's own peer, and its test has this schedule on three, five and seven peers. Live on that build, the late folders joined and all 24 chunks were read.
On it and on `6f3395fd` alike, 24 and 40 of 128 slots still could not serve 25 s later, and `status` asked for a holder or an order. No second order was tried.

## Promises

| Change | Verdict |
|---|---|
| P70 keeps out the original of any clone, not only of an undamaged one | Stronger for clones, and **weaker** for a true folder, which stays out after a power cut, an empty start and `declare-lost` for its own peer |
| The guarantees let the original of a blank clone join until an order names it | Stronger than before, when it always joined |
| P141 allows for the chunk of a failed write | Stronger. The old exception covered acknowledged writes too. What is left is a known issue |
| Moves get at least 0.4 MB a second, not 0.8, and a site's replacement takes up to three hours, not two | **Weaker,** to spare requests. Slots lack a copy for longer. The manual says so |
| After an outage of over 10 s, new requests go first on busy hosts | P41 holds. **More of the waiting ones fail:** 1,232 against 831 in one live pair. The manual says so |
| A mirror stays public when its last version is retired | **Weaker.** That used to close it. Now anybody's read reopens one that fetches on a miss, and `dataset set --private` is refused while there is no version. Give that first, or remove the mirror |
| Python waits up to 403 s for a gateway that answers `/healthz` | Shorter for one that hangs, and **longer** for one that hangs behind a balancer. Its README says so |

## Known issues that were removed or narrowed

| Issue | Verdict |
|---|---|
| A damaged clone lets its original in | Its expected failure passes, with the same body. **A part is left:** after an order for another peer, the original joins and gives way in roles that have gone on. The assumptions say so, and the known issues don't |
| Python gives up a file on a slow line | Mended. The test is milder, as below |
| Python waits for a hung gateway; gets a whole file for each range; a leftover passes for an edit; a mirror stops after a retirement, or at a folder that became a file | Each has a mend and a test. Beyond 200 leftovers the refusal remains, which only the journal says |
| A token passes its quota while a holder restarts | Two mends, three tests and 12 live runs. The rest is listed |
| Two causes that misled | Both are tested. The second only names both possibilities |
| A write had no answer after 14 s | A cause was found by reading, and is mended and tested. **Nothing shows that it was the live case's,** which was not run again |
| Requests fail for 10 s after a healed cut | It was narrowed to 4 s on the simulator's word. Rented machines of one core then showed 13 s, which the line now says |

## Tests and checkers that changed

| Change | Verdict |
|---|---|
| The slow line has 16 Mbit/s, a timeout of 2 s and 32 MiB, where it had 1 Mbit/s, 12 s and 50 MiB | **Milder:** 32 Mbit pass in a timeout, not 12. The bug began at 60, so it is still within it. The test now also reads the file back. With 20 MiB it had passed without the mend, which `e4abfe50` put right |
| A hung gateway is left within 20 s, not 8 | Looser in time, but it now covers the whole publication, at two sizes. The bug took 146 s |
| A cache that ignores ranges may send 1.1 times the file, not twice | Stricter |
| The leftover's test writes its old files itself | Stricter. It adds a folder, a file system with no attributes, and an edit that must be refused |
| The two tests of mirrors that fetch on a miss | Stricter. They keep their cases, and add access, crowds and the reverse change |
| `moves-under-load` expects `slowdown_percent = 200` | Stricter. It missed that on two live seeds of three, and no test runs it |
| The report has `slowdown_percent` and `three_holders_ms` | New, and each has a test |
| Sweeps draw `on_miss` from seed 1,000 on | It only adds a workload. None of the seeds 900,000 to 900,029 of `homes.rs` draws it, nor does the known issue's 9614467. So only `.ci/sweep` and one regression run it |
| The whole mirrors' workload was split up | The same draws and checks |
| The simulator's receivers sleep through `PILED_UP` | As large sockets do. Small ones, which wake, have only a unit test |
| The tests of calm homes and of stolen time failed, and the core was changed for each | Both tests are as they were. But **each pass may be its seed's luck,** as their journal entries say: the homes' seed 2 is still over the limit, and the other's cause was not traced |
| The fixtures have `loses`, `window`, `stalled_links` and more than five founders | Their defaults are the old behaviour |

## New tests

Each asserts what its mend changes, with these limits.

- `test_lftp_does_at_a_gateway_what_it_does_at_nginx` has no mend. It backs a sentence of the manual.
- The test of lent floors sets the shares itself. Nothing tests `shares_of_line`, which works them out.
- No test runs the seven new scenarios outside `regressions/`, and several miss their own `[expect]`. The known issues list those.
- The test of a site's brisk return would not notice haste after a crash, or when many return.

## The other mends

Reading found no loss or wrong answer in these.

| Mend | What was aimed at |
|---|---|
| Bills (`4d8c44ce`, `fdd721d0`) | A bill only spares a charge. An acknowledgement still waits for the disk, and a write that has waited for the directory meets its fence again. A client can say that all is paid, which is within the threefold that an altered one has |
| Shared questions (`88cd2c9a`, `20fcf28d`) | A round is taken under the lock before its question is sent, and the token is part of the key. So no reader gets an older answer, or another token's |
| A file's lists (`487a9bf4`) | The file is found under the token's rights and checked for takedowns. Only lists on the way down from its own are given, and never to a stranger. The redirect from `latest` drops `?bytes=`, which the manual offers only under a number |
| Mirrors (`edd16128`) | A publication or a new mirror under a retired name begins private. No release has mirrors, so no stored dataset lacks the new mark |
| Founding (`396e2a83`) | The order is still saved before anybody is told, and each peer still checks that the view names its disk |
| The meter of hot roles (`bc48f4c5`) | Only products that overflowed change |
| Stale decisions and first echoes (`fe8c69ff`, `a506adf7`) | Each only sends less, or later. Neither changes or adds a test |
| `b886b1fc`, `7ce45d70`, `1afe2b02`, `cdf3f06b`, and the mends of dials, windows and lag | They change when things are sent or given up, and no rule of quorums |

## Switches

The one new switch, the simulator's `on_miss`, says all that it should. Of the older ones that trade speed or safety:

- `peer --proxies`, `takedown --erase-parts`, `takedown --chunk` and the peer's tuning field `max_upload` have no such note.
- `--https-cert`, `--allow-plain-http` and `--public-reads` say that they have no journal entry.
- The profile `dist` gives no figure for its gain.
