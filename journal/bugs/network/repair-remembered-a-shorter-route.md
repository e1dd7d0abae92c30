# Repair remembered a shorter route

**How it showed.** In an independent checker's live run, removing one of four peers over lossy distant links took 90 s, after a cut and two restarts. It mostly takes under 30. One of four repeats took 52 s, and that one had a trace of repair's windows.

**Cause.** A holder restarted during the cut. As the cut healed, its first probe of one site took 35 ms, and its first parts 59 ms. The direct way took 81 ms, so those must have gone by a detour, which in that network is shorter.
Repair remembers the shortest time of its parts for up to four minutes, and took the difference for a queue. Its window stayed at the floor, 8 KiB a round trip or 100 kB/s, until the move had ended. The probes had forgotten the shorter route after 14 s, but they could only lower the window.

**Fix.** If the quickest probe of each second stays within 0.5 ms for 8 s, that is the route's length, and shorter times are forgotten. A download's queue swells and drops, so it does not pass for one.

**Test.** `the_window_opens_again_on_a_route_that_has_become_longer` fetches 64 MiB on a route whose round trip doubles. That took 260 s, and must now take under 25.

**Cost.** A longer route still holds repair at its floor for about 9 s, and for minutes as before if even its quickest probes jitter. A queue that never varies passes for distance after 8 s, where it took minutes.

**Wrong guesses.**

- [The stricter allowance for jitter](repair-excused-its-own-queue.md). The probes in the trace had none to speak of.
- Judging parts by the probes' own baseline, whose memory is short. Beside a download, repair's median share rose from 0.13 to 0.23.
- A tolerance of 2 ms. A download that keeps a buffer full passed for distance now and then.

**Still open.** On live peers, a round trip that grew from 40 to 160 ms, with 2 or 5 ms of jitter, held a refill at 100 kB/s for three to four minutes. The test is `known_issue_the_window_opens_again_on_a_longer_route_whose_delay_wanders`.
