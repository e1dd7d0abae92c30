# A holder that can write nothing hands nothing over

**How it showed.** On seven live peers, one disk was filled by another program and its peer restarted, while two others were away past the grace time. With all seven back and six of them roomy, 19 of 128 slots stayed incomplete and their roles waited, until that disk was freed. Nothing was lost. Shorter live runs hit it on neither this build nor `020da4d`.

**Cause.** A full holder hands its data over only while its reserve lasts. After that it reports a stalled disk, the view counts it as out of reach, and the planner begins no move for it.

**Not fixed.** Such a peer can't record a seal, and it has not been shown that it may hand roles over without one. `known_issue_a_missing_holder_that_can_write_nothing_hands_nothing_over` shows a neighbouring case, in which the full peer is not even admitted. `020da4d` waits as long there.
