# A gateway charged a request once, at its start

**Found by** independent tests of access, of limits and of outside programs.

| How it showed | Cause | Fix |
|---|---|---|
| A list of 20,000 links into a long chain held a thread for over a minute, and on one core the peer | Following links never waited while their pages were at hand, and dead ends counted for nothing | Each name costs a step. It yields every 256, and a page has 500,000. That replaces S3's own limit on linked names |
| 2,000 watches took a peer of 256 MiB to 1.8 GB, by one larger answer or by large arguments | A watch paid for its first answer only | It pays for its argument, and for each answer before it keeps it. Watches get three quarters of the connections |
| An archive of 10 KB kept a core busy, past its token's revocation | Holes were hashed without limit, and equal chunks cause no request | An upload checks its token every 2 s. An archive may have 4 TiB of holes: 16 GiB was tried first, but refuses real disk images, and a sender can repeat any size |
| Made-up tokens from one address had half of the real ones refused | One limit on unknown tokens served everybody | Half of it is kept for addresses that show under five a second, over HTTP or natively |
| An `EventSource` ended for good after an outage | Its new request got 503 | With no token, a dataset's watch gets such an error as the event `end`, with `retry`. Doing so for all watches kept Python's from ever reporting an outage |
| An archive got 201, with other times than tar gives | Global pax headers were skipped | One that sets a path, a time or a size is refused |

**Cost.** Equal watches share an answer's bytes, but each pays for all of them and for its own event. So a peer of 256 MiB serves about 17 watches of a 900 KB answer, as it did if they began after that. A hundred addresses together can still use up the questions about unknown tokens.
A request's work is bounded, but goes on for up to 30 s after its client has closed its side, since that can't be told from a client that waits.

**Tests.** `a_list_gives_up_on_links_that_take_countless_steps`, `a_watch_pays_for_its_argument_and_for_each_answer`, `watches_leave_connections_to_others_and_an_event_source_is_told_to_come_back`, `holes_are_limited`, `an_upload_of_holes_ends_with_its_token`, `one_address_that_makes_tokens_up_keeps_out_no_others`, `a_global_header_may_say_nothing_that_would_be_lost`.
