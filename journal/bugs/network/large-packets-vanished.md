# A peer flapped where large packets vanish

**How it showed.** The path to one peer silently dropped packets over 1,400 bytes. The peer went down and up, and requests through other peers failed.

**Cause.** A large segment was never acknowledged, heartbeats queued behind it, and after 5 s the link broke. The next link had the same segment size. Linux probes for a smaller one only with a sysctl.

**Fix.** After a link ends with its segments unacknowledged, dials to that address set `TCP_MAXSEG` to 1,200, which binds both directions. An end that only receives sees resets, so two of those in a minute count too.
A failed dial shows that small packets are lost as well, and clears the finding.

**Test.** `a_link_whose_large_packets_vanish_comes_back_with_small_ones`, in `crates/links/tests/links/paths.rs`.

**Cost.** Each link on such a path stalls once, for 5 s. After a cut of 5 to 8 s, a link may have small segments without need.
