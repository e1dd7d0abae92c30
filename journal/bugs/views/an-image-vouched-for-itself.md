# The peers of one host's image vouched for each other's names

**Found by** an independent test of the rule on names, on real processes. Three hosts ran nine peers each. An image of one started beside another behind a cut, and resolved its own name to itself. Both sides acknowledged 60 chunks, and after the cut the fabric gave 404 for all 60 of one side.

**Cause.** `Presence::unconfirmed_name` took any eight members' word. A host's peers share its resolver, so an image of a host with nine brought its own eight.

**The fix.** The eight must be of other hosts. The host's own peers still count towards a majority of the roster, since a fabric may have few others. Each round asks 16 members of other hosts besides the next 16.

**Cost.** A host that has most of a large roster, beside fewer than eight other peers, needs a round of a second for each 16 of a majority.

**Test.** `nor_has_an_image_of_a_large_host_whose_peers_share_its_resolver`.
