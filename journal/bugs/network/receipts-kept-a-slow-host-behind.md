# Questions for receipts kept a slow host behind

**Found by** [an outside check](../../reviews/outside-check-of-42cdcdf4.md). In `site-restart-feeds-itself.toml` a host was still seconds behind 70 s after the load, and three running peers were marked down.

**Cause.** The preload left that host's five peers owing receipts to most of the fabric. Each creditor asked again every second, which made 230 of the 700 frames a second that the host got.
The host's full queue lost packets. That made its paths seem lossy, so datagrams to it were sent twice. Its kernel left the processes so little that one turn took 4 s.

**Fix.** A peer asks a late fellow once in 0.1 s for each member of the roster, up to 20 s. So all together ask it about ten times a second. Questions to a fellow that does not answer back off to the same spacing.
A late asker still asks again only at every eighth look, which spares a thin line in a fabric of any size. And no datagram is sent twice if either end is half a second late.

**Test.** `a_slow_host_catches_up_after_a_sites_restart`, which now also allows no running peer to be marked down. Seeds 1 to 4 pass, with gaps of about 2 s. Seed 2 still has 80 requests refused. The two rules were not tried apart.

**Cost.** Health can name a late or silent peer for up to 20 s after it has caught up. On a lossy path to a very late peer, a lost datagram costs a retry.

**Wrong guess.** At first copies stopped at 50 ms. On lines that really lose packets, the retries then went by trunks, and took hosts from 77% busy to 88%. Seeds 2 to 4 were run with that limit.
