# A full fabric with many takedowns stopped deciding

**How it showed.** Peers of 12 MiB took 45,000 takedowns and were then filled. Some hundreds of views later no drop was decided, so nothing could be freed.

**Cause.** The journal of views grows to twice a view, and is then written again beside itself. The reserve counted only a view's slots, and views had since come to list every takedown.

**Fix.** The reserve counts takedowns and pins too.

**Test.** `a_full_fabric_whose_views_list_many_takedowns_goes_on_deciding`.

**Cost.** Each peer keeps 72 bytes free for each takedown, and 200 for each pin.
