# A view outgrew its frame

**How it showed.** With 1,048,576 slots and two sites refilled, no new client or wiped peer ever got a view. So it would go after 18,000 removals of peers with 40 kinds of role.

**Cause.** A snapshot was sent as one frame, and links drop a frame of over 16 MiB. A removed peer kept its list of kinds in every later view.

**Fix.** A snapshot that fits no frame is fetched in parts of 2 MiB, each asked for in turn. The source keeps that snapshot while views go on, or a slow reader would never get its end.
Under rules 3 a removed peer keeps no kinds. Refusing large views was no option, since slots can't be changed and takedowns only grow.

On disk, a snapshot that was still being written counted towards the journal's backlog of 4 MiB. The next view then left a gap, which only another snapshot could close. It no longer counts.

**Tests.** `a_view_that_fits_no_frame_is_fetched_in_parts_while_views_go_on`, `a_removed_peer_keeps_no_list_of_kinds`,
`a_snapshot_that_is_larger_than_the_backlog_is_not_written_again_and_again`.

**Cost.** A round trip for each part. Smaller snapshots travel as before, so older builds get all that they could. On disk a snapshot is one record, which ends at 4 GiB, or over 100 million takedowns.
