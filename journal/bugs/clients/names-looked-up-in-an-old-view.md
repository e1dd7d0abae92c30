# Commands looked names up in an old view

**How it showed.** A pin was dropped and made again under its name. Through a seed that had missed both, `pin drop NAME` printed "dropped" and left the live pin. `put --pin` said that a live pin did not exist.

**Cause.** A command judged by the first view that any seed gave it.

**Fix.** `Client::current_view` has a majority confirm the view. Names of pins are looked up in that, and `--wait` begins from it. Orders are left to the peers to deny, which confirm their view first.

**Lost.** Sending the name with the order: a repeated request could then drop a later pin of that name.

**Test.** `a_name_is_not_looked_up_in_the_old_view_of_a_seed`.

**Cost.** A round of confirmation for each such command. Older peers drop the request, so it goes [only to newer ones](../deletion/old-peer-answered-for-a-pin.md), if any is up. Lists of pins [were confirmed later](../network/mesh-set-up-from-an-old-view.md).
