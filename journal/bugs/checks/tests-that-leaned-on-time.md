# Tests that leaned on time

[A review](../../reviews/tests-that-changed-up-to-753044bd.md) named tests that could fail now and then, or whose symptom was loose.

| Test | Trouble | Now |
|---|---|---|
| `a_fetch_hears_of_the_takedown_of_a_file_that_it_is_done_with` | A fetch waits only 2 s for a view, so the test had come to try five times | One try. The fetch has a runtime of its own, whose timers stand until the client has the view |
| `known_issue_one_of_a_thousand_overloaded_peers_can_stay_behind_after_its_sites_return` | It tried 20 seeds in turn, and took 19 minutes | The same seeds, ten side by side. Five of the 20 showed it. The batches are fixed, so that timing does not choose which seeds are judged |
| `known_issue_a_young_upload_is_published_though_its_sender_has_left` | The catalog's first start counted against the upload's 10 s | Another publication comes first. The 10 s themselves are the issue |
| `a_sender_is_not_known_to_wait_while_its_goodbye_may_be_far_behind` | Two writes, and a reset | Unchanged. It has one write, on the gateway's own thread, and Linux keeps an answer that came before a reset |
| `known_issue_python_gives_up_a_file_that_its_gateway_still_passes_on` | Its relay passed nothing | A real gateway, capped at 1 Mbit/s. Another part must reach the holders after the client has given up. Received bytes were no proof: idle peers got 1.6 MB in 12 s |
| `known_issue_a_pool_that_hides_its_disks_promises_more_than_a_checkpoint_can_use` | Any error counted | Only a full disk does |

## Random loss passed for a cut

Run over and over, `a_link_whose_udp_keeps_losing_much_goes_back_to_tcp_and_stays_there` failed in 3 of 2,800 runs. Each time, its random 30% had taken every probe or its answer for 5 s, before the loss had been steady. The link rightly broke as for a cut, and came back on QUIC, since the test then ends the loss. Its proxy now loses the same 30% evenly, each way, and 1,276 runs passed. In those three runs a frame also passed others as its link changed to QUIC, which the port allows.

## Repair mended what a test had spoilt

`no_cache_with_a_token_reads_past_what_other_readers_share` once got its file where it wanted 503. It spoilt each copy as soon as that was there. If one holder had missed the write, its repair found the first copy rotten, and that was fetched again from the third. With a holder paused during the publication, the same steps gave a good copy once in four runs, and with the last holder paused, its copy never came. The test now waits for all three, and so does `a_chunk_with_no_good_copy_gets_503_until_its_loss_is_accepted`. Those steps gave 503 in 37 runs of 37.

## The tunnel with a large buffer

A link breaks once the other end's window has been shut for 5 s. But nothing is unacknowledged then, so the next sweep takes the link for idle, and gives it 125 s until it is next written to. That race is why the command fails only sometimes: behind a relay that takes 64 KiB at once, four runs failed after 35 to 95 s of a view of 90 s. `known_issue_a_clients_link_breaks_behind_a_slow_tunnel_with_a_large_buffer` keeps writing, and so shows the break each time, within 8 s.

Not tried: giving clients' links the longer limit throughout. A client learns from the peer's resets that its path drops large packets.

## The Python tests, run side by side

Eight copies of `checks/users` and three outside checks shared five cores. The first row failed there. The others were found by reading, and by their times.

| Test | Trouble | Now |
|---|---|---|
| Every test behind nginx | The fixture held a port on 127.0.0.1, and nginx also listened on that port of 127.0.0.2, from which the gateway's tests dial. One start failed | Both addresses are held |
| `test_known_issue_python_gives_up_a_file_that_its_gateway_still_passes_on` | It restarted a holder of 39,000 slots at 1 Mbit/s, which then used its line to catch up. It was ready after 8 to 43 s, and the next part took up to 51 s, each of 60 s | The gateway is capped from its first start, in a fabric of 64 slots. The part came within 6 s in 20 runs of 20 |
| `test_it_shows_latency_and_then_the_handoffs_from_a_dead_peer`, `test_it_tells_the_truth_about_a_full_disk_and_a_cut` | A request before the page's first look at the metrics is never shown. With that look held for 3 s, the first test failed | They wait for the table |
| `test_a_refresh_takes_neither_the_focus_nor_a_click` | It waited for one view's number, which the page skips if another follows. With one more view, it failed | It waits for that view or a later one |
| `test_it_shows_failed_downloads_suspended_roles_and_what_it_has_missed` | It took up to 47 s, and sent 24 MiB through Playwright, which allows a request 30 s | The Python client stores the file |
| `test_put_names_no_file_that_is_saved_meanwhile` | It followed each link in `/proc/PID/fd`, which raises if that one is closed meanwhile: in 77 of 11,258 looks at short commands | A closed one is passed over |
| The proxies that lose or hold a change | `urllib3.request` gives up after 3 s unless told otherwise, and does not send a change again | They wait as long as other steps |

That was the only failure in 3,938 runs of 172 tests, each run at least eight times. The outside check passed 89 runs of 89.

**Wrong guess.** A peer might answer just after `SIGSTOP` was sent to it. It did not, in 100 tries.
