# SIGTERM cut off transfers that moved

**How it showed.** An independent tester on live peers saw uploads and downloads break 5 s after SIGTERM, though the manual says that a peer finishes its requests.

**Cause.** The wait for requests had a fixed limit, and files have no limit of size.

**Fix.** The wait has no limit. A connection is closed once it has waited 10 s for its client, and a wait for the fabric has the request's own limit. A second signal ends the wait, and the peer still hands its roles over.
Signals within a second count as one, since Ctrl-C reaches a peer both directly and through `host`. `up` (8 s) and the service unit (75 s) no longer kill a peer that is stopping.

**Tests.** In `stops`: `a_stop_waits_for_transfers_that_move_and_not_for_those_that_stall`, `a_second_signal_cuts_transfers_off_and_the_stop_is_still_orderly` and `up_waits_for_its_peers_transfers`. No test runs systemd.

**Cost.** A slow transfer holds a stop for as long as it moves, and a stalled one for up to 11 s in place of 5. A process that hangs whole needs a second Ctrl-C under `up`, and SIGKILL under systemd.

**Limits.** Progress shows in steps: 16 KiB of an upload, and 128 KiB or more of a download. A transfer slower than one step in 10 s counts as stalled. A second independent tester on live peers saw an upload of 1 kB/s and a download of 16 kB/s cut off, while 4 and 32 kB/s finished (`known_issue_a_stop_takes_a_very_slow_upload_for_stalled`). A transfer still fails if the peers that it needs stop too.

That tester also saw a client with no token hold a stop for over 100 s, by sending a request's head a byte each second. And in one run, `selvedge remove` cut moving transfers off at once. Neither has a test.
