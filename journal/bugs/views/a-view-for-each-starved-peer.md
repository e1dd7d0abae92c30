# Each starved peer got a view of its own

**How it showed.** In `one-view-takes-over-30-s.toml`, 287 peers share cores by the dozen, and a handshake costs 10 to 20 ms. After losses of power they took 24 s on average to hold one view, and over 30 s in 2 of 36 seeds.

**Cause.** In seed 4, the slowest host owed about 15 s of handshakes and 8 s of adopting views, both at up to twice the usual price, and its peers were 28 s behind.
They fell silent one by one. A conviction never waited, so there was a view every second, which each of them had to adopt too. Each view also dealt out duties: a starved peer opened links to whole sites, as their monitor in views long past.
And up to 15 aggregators each opened a link to a suspect, for a second opinion that its other neighbours were about to give.

**Fix.** In a large fabric:

- While a peer is several views behind, convictions for silence share the view that comes 3 s after the last. Those with other evidence still make haste.
- Only the first three ranks check on a suspect at once. The others do when it has had a lone reporter for 2 s.

In any fabric, a peer that is starved or views behind puts off a new duty as a site's monitor, for up to 30 s.

**Test.** `hosts_that_are_starved_by_handshakes_come_to_one_view_with_time_to_spare`. Seeds 1 to 48 take 17 s on average, and the slowest 28.7 s, so a rare seed may still miss.

**Cost.** Beside a laggard, a silent peer's roles fail over up to 3 s later. A site whose new monitors are all starved is found dead by its peers' neighbours, in 5 s.

**Wrong guesses.** Each of these saved about a second or less over 8 or 12 seeds, and was dropped: fixed seats for site monitors, no shortcut to an unsettled peer, noticing laggards sooner, and fewer nudges, dial-backs and delegates.
A rest of 6 s, with all of those and in fabrics of over 32 peers, cut the views of [a saturated host](lateness-feeds-itself.md#what-is-left) by two thirds. Two seeds of four then came to one view in time, and one never got all its peers up.
