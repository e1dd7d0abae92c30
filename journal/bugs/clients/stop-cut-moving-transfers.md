# SIGTERM cut off transfers that moved

**How it showed.** An independent tester on live peers saw uploads and downloads break 5 s after SIGTERM, though the manual says that a peer finishes its requests.

**Cause.** The wait for requests had a fixed limit, and files have no limit of size.

**Fix.** The wait has no limit. A connection is closed once it has waited 10 s for its client, and a wait for the fabric has the request's own limit. A second signal ends the wait, and the peer still hands its roles over.
Signals within a second count as one, since Ctrl-C reaches a peer both directly and through `host`. `up` (8 s) and the service unit (75 s) no longer kill a peer that is stopping.

**Tests.** In `stops`: `a_stop_waits_for_transfers_that_move_and_not_for_those_that_stall`, `a_second_signal_cuts_transfers_off_and_the_stop_is_still_orderly` and `up_waits_for_its_peers_transfers`. No test runs systemd.

**Cost.** A slow transfer holds a stop for as long as it moves, and a stalled one for up to 11 s in place of 5. A process that hangs whole needs a second Ctrl-C under `up`, and SIGKILL under systemd.

**Limits.** A transfer still fails if the peers that it needs stop too.

## Very slow transfers, and a head that trickles

**How it showed.** A second independent tester on live peers saw an upload of 1 kB/s and a download of 16 kB/s cut off. A client with no token held a stop for over 100 s, by sending a request's head a byte each second.

**Cause.** The stop used the clock by which connections give up their room. That counts an upload in steps of 16 KiB, a download in steps of 128 KiB, and any byte of a head.

**Fix.** The stop has a clock of its own. Any byte of a body counts, and so does any byte of a large reply that the client's kernel acknowledges. No byte of a head counts.

**Tests.** In `stalled`: `a_stop_waits_for_a_very_slow_upload`, `a_stop_waits_for_a_very_slow_download` and `a_head_that_trickles_in_does_not_hold_up_a_stop`. In the tester's live case, all ten steady transfers now finish.

**Cost.** A connection whose socket is full wakes once a second. Slower clients than before can hold a stop, with a token or with `--public-reads`, until a second signal.

**Limits.** A server sees a reader only when the reader's kernel opens its window, which it does in steps that grow with its buffer. A client that reads nothing for 10 s is still cut off. `curl --limit-rate` can be one, since it reads in bursts: two of seven were cut off in that case.
