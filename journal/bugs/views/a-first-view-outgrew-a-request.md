# A first view outgrew a request

**How it showed.** 4,000 peers on 500 machines could not be founded with `f9a35029`. `selvedge found` met them all, recorded its order, and after two minutes told the operator to start 4,000 peers that were running.

**The cause.** The order carries the first view in the head of a request, and a peer refuses any head over 1 MiB and 4 KiB. That view took 0.9 MB a few commits earlier, and 1.18 MB once each member's entry had grown by 60 bytes. `found` takes any failure for silence, so the refusal was never shown.
No test founded anything near that size: `up`, `run` and the simulator write the first view into the disks themselves. Three peers with 180,000 slots show it in seconds.

**The mend.** The view is counted apart from the rest of its request, and may take 4 MiB, which a client's link carries. `found` checks that before it records an order, and names the limit.

**Later.** A plan with more than about 690,000 slots passed `init`. That now makes the same check, with the longest address and name that each founder could bring. And `found` ends at once with the cause if a peer refuses it.

**What is left.** The mend has founded three peers, and not yet 4,000.
