# `host` could not start on a full disk

**How it showed.** An independent tester on live peers filled a host's disk and restarted `selvedge host` as an unprivileged user. It exited with 2, and stopped the peers that it had started. `selvedge peer` served from the same disk.

**Cause.** A failed write of `host.json` was fatal. A reading found a second case: `host` would panic on a line that its log had no room for, which also stops every peer.

**Fix.** Neither write can end it. If `host.json` can't be written, it warns and removes the file, since scripts signal the processes that it lists.

**Test.** `a_host_runs_its_peers_though_its_listing_and_its_log_have_no_room` in `stops`.

**Cost.** Such a host has no `host.json` until its next start, so a backup by snapshot must find its peers another way.
