# Uneven sites filled early

**Found by** CI, when an unrelated change failed `uneven_sites_fill_to_80_percent_before_a_write_is_refused`. It ran one seed. Of 64 others, 12 failed, for two causes.

**Small sites kept too much.** A ration never took a peer below 1.1 times its share, though peers with sizes are otherwise held to 1.02. The small sites so filled when the fabric was at 80%, and chance decided the test.
That floor is now the cap that applies: 1.02 with sizes.

**A rationed peer was put out.** A peer says that it has room again only some 10 s after it has shed slots. Under steady writes it could fill again before that, and went out after 15 s, just before its ration's second cut. All its slots then went to the large site, which filled beside one empty disk.
If no peer without a ration could keep its copies as far apart, such a peer now has twice the time. An independent test saw the same on live peers of 64 MiB, in 4 runs of 7.

| Rule | Seeds of 64 that failed | Least stored | Median | Slots moved |
|---|---|---|---|---|
| Before | 12 | 75% | 81% | about 260 |
| The lower floor | 3 | 74% | 86% | 291 |
| Twice the time | 11 | 79% | 81% | 243 |
| Both, in 200 seeds | 0 | 81.5% | 86% | 281 |

The lower floor then failed 2 of the view model's 3,000 drawn fabrics, by an older fault. If the target's peer has no room, a slot whose copies share a site takes a spare, but only in place of a holder that the target does not keep.
That could be its only second host, so the slot stayed in one site. Any holder now makes way if that parts the copies (seeds 217 and 808 of `copies_come_to_rest…`).

**Wrong guesses.** The large site's peers held from 105 to 139 slots, but levelling them to 1.02 gained nothing. A new proposer cuts a full peer's ration once more, and preventing that gained only 1%. Neither was kept.

**Test.** The same test, on 20 seeds. Seeds 2, 14 and 19 failed before. `a_tiny_third_site…` had failed in the same CI run, before the last mends of rations. Its scenarios passed 160 seeds each after those, so it is as it was.

**Cost.** Small sites that are full give up 7% more of their copies to a large one. New chunks of such a peer's slots can have two copies for 15 s longer.
