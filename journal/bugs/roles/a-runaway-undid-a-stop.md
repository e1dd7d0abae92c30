# A method that ran away undid a stop

**Found by** an independent test of the operator's tools. A peer got SIGTERM while a method looped, started again in place, and stayed. `host` then never ended.

**Cause.** The restart replaced the process, and with it the note that the signal had come.

**Fix.** SIGTERM, SIGINT and SIGUSR2 each set a flag. A restart blocks all three, and raises those again whose flags are set, so the next process gets them once it listens. SIGUSR2's flag is cleared when the peer has heard it, since a leave that was refused must not be repeated days later.

**Not chosen.** Ending the process instead of restarting it would make the stop a crash.

**Test.** `a_restart_forgets_no_stop` in `tests/runaways.rs`, which failed without SIGTERM's flag.

**Cost.** Such a stop takes one more start. A leave is still forgotten if the restart falls between the peer's hearing it and its view.
