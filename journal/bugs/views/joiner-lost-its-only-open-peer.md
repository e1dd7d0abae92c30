# A joiner lost its only open peer

**How it showed.** A joiner fetched a view from the last peer that was open to dials, which then lost its power. The joiner could dial nobody else, and stayed out. A review of failing seeds from sweeps found it, and a simulated test that tries each moment for that loss shows it.

**Cause.** The members behind NAT could have dialled the joiner, but they heard of it only through its request to be admitted, a round trip after the view.

**Fix.** At the first frame from a peer that no view lists, an open member tells three members behind NAT of its address. They dial it every 2 s, until a view lists it or for a minute. The address rides in the body of a digest of listings, which older builds ignore.

**Test.** `a_joiner_that_has_a_view_is_not_stranded_when_the_last_open_peer_goes`.

**Cost.** Three small frames for each joiner, in a fabric that has peers behind NAT. A joiner that is itself behind NAT, or whose first frame reached nobody, still waits for an open member.
