# A stray ended the sound peers

**Who found it.** An independent test of the operator's tools, on real processes.

**How it showed.** After two restores, four hosts of five went back to the first backup. At their next start each exited, and advised emptying its folder.

**Cause.** The stray's skip had landed higher, so its history passed for the later one, and one frame of it ended a process that was not admitted yet.

**Fix.** Only a peer with a majority tells another to exit.

**Not chosen.** Letting any majority end any other history, which would end this stray too. An old fabric that still runs would then end a restored one at its restart. So this stray stays, ignored, and both sides log that.

**Test.** `a_stray_whose_skip_went_further_ends_no_peer_of_a_later_restore`.

**Cost.** A restored peer answers a greeting with one more frame.
