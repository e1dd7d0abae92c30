# An orderly stop was worse than a crash

**How it showed.** With one of three peers dead, SIGTERM and a restart of another stopped all views. SIGKILL did not.

**Cause.** The live driver erased the boot record at an orderly stop, on the idea that the stop token replaces it. A token vouches for slots and never for a vote,
since it is copied with the folder. The simulator kept the record, so no sweep could see this.

**Fix.** Drivers write what the core gives them, and lose the record only with the power.

**Test.** `an_orderly_restart_beside_a_dead_peer_stops_nothing`, on live peers.

**Cost.** A small file for each data folder stays in `/dev/shm` until the next boot, as it always did after a crash.
