# Reports that left out a wait, a disk or a site

An independent tester found these on live peers. None lost anything.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With three of seven peers stopped, `remove --wait` of a fourth never ended, and `status` gave no reason | The removal rightly waits until those that stay up are a majority. Health listed only drains with slots left | It lists a leaving peer that holds nothing, with the view's own reason for not removing it | `a_removal_that_would_leave_no_majority_says_so` |
| `/readyz` stayed 200 on a frozen file system, while health said `disk_stalled` | Readiness did not look at the stall | It does | `a_peer_whose_disk_has_stalled_is_not_ready` |
| `peers --site S0` listed nobody at site `s0`, and exited with 0 | The name was checked as a site's, and then compared as text | Both sides are looked up as sites | `status_and_the_metrics_name_a_peer_that_is_down_and_peers_lists_builds_and_disks` |

**Cost.** A load balancer drops a peer whose journal has not synced for 3 s, until it has.

**Still open.** An idle peer whose disk dies stays ready until the scrubber next reads it, within a minute. Any load finds it within seconds.
The checks that run every few seconds are answered from the kernel's memory. A synced write in their place would cost a shared disk a flush for each peer, and an uncached read of one fixed block would let one bad sector evict a sound disk.
The test is `known_issue_an_idle_peer_finds_within_seconds_that_its_disk_is_dead`.
