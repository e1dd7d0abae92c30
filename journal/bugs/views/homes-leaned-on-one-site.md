# Homes leaned on one site

**Found by** an independent test of load. When 54 homes lost the fabric's only large site, roles waited 17 to 21 s for owners. Figures here are from `homes-lose-their-hub.toml`, simulated.

| Cause | It cost | Rule now |
|---|---|---|
| That site had lent every group all three of its first delegates. All were late together, which passed for a slow network, so each was given seconds | 7 s without a proof of majority contact | A site lends a group one delegate, or two if all the group's own lines are thin. Silence at one other site is no slow network |
| After any late proof, the site's monitors waited a whole pause for links to open | 4.4 s | They wait as long as the cut can have lasted |
| Only the best peers passed on news of relays at once, and they were all dead. Homes went on sending to relays that the view had marked down | Up to 6 s after the view | Every open peer with an ample line passes it on, and a home tells its new relays itself. A frame whose relays are all down goes to any open peer, which delivers it or returns the newer listing |
| A home noticed a dead relay only at its next ping | Up to 5 s, beside the others | It also goes by the view |

**Wrong guess.** The first two rules brought the view from 12.4 s to 1.1 s, and the gap stayed at 17 to 22 s. The homes now had a majority but could not reach each other, so 21 running ones were marked down.

**Test.** `roles_have_owners_within_5_s_when_homes_lose_their_hub`, which now also allows no running peer to be marked down. Seeds 1 to 4 give 2.0 to 2.8 s.

**Cost.** Where there is only one large site, a home with an ample line makes its group's proofs.
