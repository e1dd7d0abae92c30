# The journal

Each file tells of one decision, measurement or bug, as things stood when it was written. [The manual](../README.md#manual) has the present, and [the known issues](../README.md#known-issues) have the bugs that are still open.

[Design decisions](#design-decisions) · [Measurements](#measurements) · [Checks and reviews](#checks-and-reviews) · [Bugs](#bugs)

## Design decisions

### Views and failure detection

- [Agreeing on views with every peer as a voter](view-agreement.md)
- [Failure detection: a site in 0.3 s, a pause never](failure-detection.md)
- [Telling a dead machine from a pause](dead-or-paused.md)
- [Majority contact: relays, not gossip](majority-contact.md)
- [Confirming absence](confirming-absence.md)
- [Telling a crash from a rollback](crash-or-rollback.md)
- [What an operator's orders give up](declaring-losses.md)
- [Releases no longer work together](ending-mixed-operation.md)
- [Small frames go direct, as authenticated datagrams](direct-datagrams.md)
- [Native clients send datagrams, with passes](passes.md)
- [Rotating credentials](rotating-credentials.md)
- [Fabrics on machines that are far too slow](slow-fabrics.md)

### Placement and repair

- [Placement: capped rendezvous hashing without scoring every pair](placement.md)
- [Sites and hosts come before shares](sites-before-shares.md)
- [A size for each peer](capacity.md)
- [What a restarted holder must do before it is believed](slot-protocol.md)
- [Replacing holders that can't write, and taking back those that return](replacing-holders.md)
- [Handing over before deleting](handing-over-before-deleting.md)
- [How holders level their chunks](levelling-chunks.md)
- [Health that counts durable copies](health.md)
- [A chunk with no good copy was forgotten](lost-chunks.md)
- [Vanished segments read as absent](segments-have-markers.md)
- [Five rules in place of the special cases](five-rules.md)

### Chunks and disks

- [How a peer stores chunks](chunk-store.md)
- [Writing a chunk: three copies from the writer, or one holder forwarding](chunk-writes.md)
- [One copy or three](one-copy-or-three.md)
- [How data ends](deletion.md)
- [A file's takedown destroyed other files](takedown-spares-shared-parts.md)
- [A site fetches a chunk once](site-cache.md)
- [Cold reads and syncs](disk-scheduling.md)
- [Unreadable files, deleted files and the reserve](bad-disks.md)
- [Three wrong assumptions about real disks](real-disks.md)
- [Telling an unmounted volume from a wiped disk](unmounted-volume.md)
- [Large stores](large-stores.md)
- [The index goes on the disk, in sorted runs](index-on-disk.md)
- [Checking the stored index, the disk's queue and removal](checking-the-stored-index.md)
- [Background work gets a disk's spare time](disk-queue.md)
- [Refills, upkeep and rebuilds on a real disk](a-real-disk.md)
- [Datasets are trees of chunks, under a catalog's pin](datasets.md)
- [A check of datasets](datasets-checked.md)
- [A publisher asks the holders about every chunk](datasets-ask-the-holders.md)
- [Python publishes a tar archive, and the gateway cuts it](datasets-from-python.md)
- [Datasets, measured](datasets-measured.md)
- [Datasets over S3](datasets-over-s3.md)
- [A check of datasets' new doors, and of refills](datasets-doors-checked.md)

### Roles

- [The role API and its turn engine](role-api.md)
- [How a role's state is replicated](role-log.md)
- [Reading a role: witnesses, confirmation or a lease](role-reads.md)
- [Reads without an owner](reads-without-an-owner.md)
- [A replica hands over the reply](reply-handover.md)
- [Stored types carry other builds' fields themselves](stored-types.md)
- [Values that read back as they were stored](stored-values.md)
- [Effects are named by origin](effects-are-named-by-origin.md)
- [Owners run the version that two holders run](owners-run-the-version-of-two-holders.md)
- [Copying a large, busy role over a thin line](copying-roles.md)
- [Compacting a role in parts](compacting-in-parts.md)
- [The outbox's work](outbox-work.md)
- [Roles that flood each other](cycles-of-full-roles.md)
- [Idle and deleted roles](idle-and-deleted-roles.md)
- [A memory budget](memory-budget.md)
- [Methods that run away](runaway-methods.md)

### The network and overload

- [Links and the event loop](links.md)
- [Routing: ranking, hedging and learning of views](routing.md)
- [Reaching a peer: a link of its own, or a door into its site](reaching-peers.md)
- [Going through other peers](forwarding.md)
- [Direct links or trunks](crossing-between-sites.md)
- [Holes in the network: go round them](detours.md)
- [Addresses that change](changing-addresses.md)
- [Congestion control between sites](congestion-control.md)
- [The first large chunk on a link](first-window.md)
- [Flow control for chunks](flow-control.md)
- [Overload: who refuses, and when](overload.md)
- [One HTTP client's flood](one-clients-flood.md)
- [A role hotter than its holders' machines](hot-roles.md)
- [Gathering a hot role's callers](gathering-callers.md)
- [Hosts that are short of CPU](starved-hosts.md)
- [The gateway on thin lines, behind proxies and in small containers](gateway-on-real-lines.md)
- [Four ways in which real hosts differed from the tests'](hosts-as-they-are.md)
- [Bodies go direct while their trunk allows it](direct-bodies.md)
- [Homes on thin uplinks](homes.md)
- [One delay, and a window at the caller](one-delay-and-a-callers-window.md)
- [Shortages that pass](shortages-that-pass.md)
- [Control first, and background work last](control-first.md)

### Testing and tools

- [Work that was set aside](work-that-was-set-aside.md)
- [The simulator](simulator.md)
- [Making the simulator as slow as real machines](host-model.md)
- [Modelling the internet](modelling-the-internet.md)
- [A cheaper relay, but not a kinder one](a-cheaper-relay.md)
- [Checking histories](checking-histories.md)
- [Checking from outside](checking-from-outside.md)
- [The sweep never drew what loses data](harsh-seeds.md)
- [The live page and the timeline](operators-pages.md)
- [Quick builds](quick-builds.md)
- [Names](names.md)
- [Limits that stay](limits-that-stay.md)

## Measurements

- [What the fixes up to `a75f23b4` cost](cost-of-the-fixes-to-a75f23b4.md)
- [The baseline](baseline.md)
- [Figures of the first three releases](figures-of-the-first-three-releases.md)
- [Earlier figures from one machine](earlier-figures.md)
- [Earlier runs on many machines](earlier-cluster-runs.md)
- [Earlier simulated figures](earlier-simulations.md)
- [4,000 processes on one machine](one-machine.md)
- [Going from one machine to 1,000](many-machines.md)
- [Full size on an ordinary internet](full-size-on-an-ordinary-internet.md)
- [Fitting Lanternway to 1,000 machines](fitting-1000-machines.md)
- [Headroom: 10,000 peers and a million roles](headroom.md)
- [Requests per core](requests-per-core.md)
- [What trunks and the cache cost in CPU](cost-of-forwarding.md)
- [What a request costs a lightly loaded peer](cost-of-waking.md)
- [Why the tail rose in the storm](storm-tail.md)
- [Why proofs lapsed on 1,000 machines](lapsed-proofs.md)
- [What the fixes since `020da4d` cost the main job](what-the-fixes-cost.md)
- [What a wake-up costs, once frames go direct](cheaper-rounds.md)
- [Upkeep that wakes nobody](quiet-datagrams.md)
- [A round waits for memory](cold-rounds.md)
- [The main job on `5edfcb11`, against the last release](figures-of-5edfcb11.md)
- [The main job on `42cdcdf4`, against the last release](figures-of-42cdcdf4.md)

## Checks and reviews

- [The scenarios of strain on fresh seeds](strain-on-fresh-seeds.md)
- [The tests that changed up to `753044bd`](tests-that-changed-up-to-753044bd.md)
- [The promises, checked on `1bcf6e86`](promises-checked-on-1bcf6e86.md)
- [The promises, checked on `d23e178c`](promises-checked-on-d23e178c.md)
- [What the fixes up to `936fb5a9` cost](cost-of-the-fixes-to-936fb5a9.md)
- [The tests that changed from `f2522a34` to `8b840311`](tests-that-changed-up-to-8b840311.md)
- [Tests that changed, up to ca0804b5](tests-that-changed-up-to-ca0804b5.md)
- [Unnamed losses refused every publication](unnamed-losses-refused-publications.md)
- [The main job on `f2522a34`](ordinary-internet-on-f2522a34.md)
- [What the fixes up to `aed7510a` cost](cost-of-the-fixes-to-aed7510a.md)
- [The promises, checked on `3f238be4`](promises-of-3f238be4.md)
- [Bugs that the simulator found](simulator-bugs.md)
- [Each promise, checked from outside](promises-checked-from-outside.md)
- [The outside check of `c39260df`](outside-check-of-c39260df.md)
- [The outside check of `e96d2df3`](outside-check-of-e96d2df3.md)
- [The outside check of `a63ae0bb`](outside-check-of-a63ae0bb.md)
- [The outside check of `42cdcdf4`](outside-check-of-42cdcdf4.md)
- [A review of the checkers and fault tests since 020da4d](review-of-the-checkers.md)
- [Mutating the rules of views](mutating-the-rules-of-views.md)
- [Rules that no test guarded](rules-that-no-test-guarded.md)
- [The sweeps of `cf93f655`](sweeps-of-cf93f655.md)
- [16,000 fresh seeds on `fdccb5da`](sweep-of-fdccb5da.md)
- [The sweeps of `3d6cbb52`](sweeps-of-3d6cbb52.md)
- [The sweeps of `1bcf6e86`](sweeps-of-1bcf6e86.md)
- [A late report undid a newer one](a-late-report-undid-a-newer-one.md)
- [Two excuses in the checks of chunks](two-excuses-in-the-checks-of-chunks.md)
- [A drain passed over a peer that was down](a-drain-passed-over-a-peer-that-was-down.md)
- [What was late in the check of cefdae6a](late-in-the-check-of-cefdae6a.md)
- [Stored types, origins, reads and versions were checked](stored-types-and-reads-were-checked.md)
- [Breaking the handover and the list of lost chunks](breaking-handovers-and-losses.md)
- [Trying to break "sites before shares"](checking-sites-and-hosts.md)
- [The upgrade, growth, takedowns and clients were checked](upgrades-and-edges-were-checked.md)
- [Two stalls, and the tests that changed since ef8cb30d](two-stalls-and-changed-tests.md)
- [Checking dozes and rebuffs](checking-dozes-and-rebuffs.md)
- [Checking uplinks, quiet proofs and stand-ins](checking-uplinks-and-quiet-proofs.md)
- [Weakened tests, put back](weakened-tests-put-back.md)
- [Changed tests were reviewed](review-of-changed-tests.md)

## Bugs

### Views and membership

- [Starved observers never counted a whole silence](starved-observers-never-counted-silence.md)
- [Homes leaned on one site](homes-leaned-on-one-site.md)
- [A copy from a fabric of one forked the views](copy-from-a-fabric-of-one.md)
- [A folder that was left behind kept its boot record](folder-left-behind-kept-its-boot-record.md)
- [A full fabric with many takedowns stopped deciding](full-fabric-had-no-room-for-its-view.md)
- [A joiner lost its only open peer](joiner-lost-its-only-open-peer.md)
- [A leaver left before its view was stored](a-leaver-left-before-its-view-was-stored.md)
- [A minority went on acting](a-minority-went-on-acting.md)
- [A peer answered for the member whose address it had taken](answers-from-a-peer-at-anothers-address.md)
- [A peer woke and took a sound peer down](convictions-that-waited-in-a-paused-peer.md)
- [A saturated host was given work that could wait](work-that-could-wait.md)
- [A view outgrew its frame](view-outgrew-a-frame.md)
- [A voter was taken for its predecessor](voter-was-taken-for-its-predecessor.md)
- [A wrong address locked a paused peer out](wrong-address-locked-a-paused-peer-out.md)
- [Absent peers kept their addresses, and the fabric had no majority](absent-peers-kept-their-addresses.md)
- [An orderly stop was worse than a crash](orderly-stop-erased-the-boot-record.md)
- [Each starved peer got a view of its own](a-view-for-each-starved-peer.md)
- [Helpers outbid each other faster than disks could vote](helpers-outran-slow-disks.md)
- [Helpers outbid each other faster than one slow disk could vote](one-slow-voter-and-fast-helpers.md)
- [One view number was decided twice](one-view-number-decided-twice.md)
- [Probes of late peers kept them late](lateness-feeds-itself.md)
- [Requests went round between two peers, and nobody proposed](requests-went-round-a-taken-address.md)
- [Slow views kept restarted peers out](slow-views-reset-duplicate-checks.md)
- [Starts forgot their votes together](starts-forgot-their-votes-together.md)
- [The download of a large view waited for a dead source](large-view-waited-for-a-dead-source.md)
- [Two joiners were an empty quorum](joiners-are-an-empty-quorum.md)
- [Two leaders outbid each other faster than a slow disk could vote](two-leaders-outran-a-slow-disk.md)
- [Proposers across a cut link outbid each other beside a slow disk](slow-voters-say-so.md)
- [A dead proposer plans nothing](a-dead-proposer-plans-nothing.md)

### Operators' orders

- [A named peer acknowledged a write in its old epoch](named-peer-answers-in-its-old-epoch.md)
- [A named peer and one later loss gave 404](named-peer-and-a-later-loss.md)
- [A quorum that was lowered for a lost peer missed that peer's vote](lowered-quorum-met-a-returned-peer.md)
- [A stalled link made a `declare-lost` seem newer than it was](stalled-order-was-dated-late.md)
- [An effect was applied twice after two holders were declared lost](effect-applied-twice-after-orders.md)
- [An old `declare-lost` gave up what the peer stored later](old-order-covers-later-chunks.md)
- [An order came back after its reversal](order-came-back-after-its-reversal.md)
- [An order looked like a refill](an-order-looked-like-a-refill.md)
- [An order that waited covered a later restart with a boot record](order-covered-a-trusted-restart.md)
- [An order that waited gave up what was lost meanwhile](waiting-order-covered-a-later-loss.md)
- [An order's view left out a voter that it had counted](orders-view-left-a-voter-out.md)
- [Any view passed for a repeated `declare-lost`](any-view-passed-for-a-loss.md)
- [Naming two dead holders gave up the survivor too](order-gives-up-the-survivor.md)
- [One `declare-lost` did not end the wait](one-order-did-not-end-the-wait.md)
- [One `declare-lost` was carried out twice, or not at all](order-was-carried-out-twice.md)
- [Orders outlived their callers](orders-outlived-their-callers.md)
- [Removal shut out an only copy](removal-shut-out-an-only-copy.md)
- [An accepted loss came back](an-accepted-loss-came-back.md)
- [An acceptance covered new copies](an-acceptance-covered-new-copies.md)
- [An order was met by a past view](an-order-met-by-a-past-view.md)
- [Orders that outlived their callers](orders-that-outlived-their-callers.md)
- [Frozen peers carried out orders that had been given up](frozen-peers-carried-old-orders.md)
- [A sleep ended a declared loss](a-sleep-ended-a-declared-loss.md)
- [Requests that their senders gave up](requests-that-their-senders-gave-up.md)
- [Changes that were given up became young again](given-up-changes-were-made-young.md)
- [A late body made a change young](a-late-body-made-a-change-young.md)
- [A sender's last word can always be late](a-senders-last-word.md)
- [A publication's key gave wrong answers](publication-keys-gave-wrong-answers.md)
- [A wall clock aged publications' keys](a-wall-clock-aged-publications-keys.md)
- [A restore used a dataset's revisions again](restore-reused-revisions.md)

### Slots, disks and repair

- [A crash made a holder unsure of what it never had](crash-makes-a-holder-unsure.md)
- [A disk that was refilled long ago became blank again](refilled-disk-is-blank-again.md)
- [A failing disk was passed over, and dropped the only copy](failing-disk-passed-over.md)
- [A holder that was taken back stayed blank](returned-holder-stays-blank.md)
- [A move voided a trusted holder's word](a-move-voided-a-holders-word.md)
- [A process that ended while it loaded its disk left a false boot record](record-of-an-unread-journal.md)
- [A record of catching up outlived its segments](record-outlives-its-segments.md)
- [A record waited for bodies](a-record-waited-for-bodies.md)
- [A refill kept to one source after the other had been silent](repair-forgot-a-silent-source.md)
- [A reused segment number stalled a slot](segment-numbers-used-again.md)
- [A rollback just as another holder skipped a file](rollback-as-a-file-is-skipped.md)
- [A shift after an order left a chunk on one disk](shift-dropped-a-second-copy.md)
- [A skipped journal file that came back hid later records](skipped-file-hides-later-records.md)
- [A start gave up its role journal for a copy that was only in memory](spared-on-a-copy-in-memory.md)
- [A start that skipped an unreadable file denied its chunks](unreadable-file-denied.md)
- [A third copy waited for a joiner that had died](third-copy-waited-for-a-dead-joiner.md)
- [A third copy waited for a peer without memory](a-third-copy-waited-for-memory.md)
- [An orderly stop vouched for a segment that had since been cut short](a-stop-vouched-for-a-shorter-segment.md)
- [Listing the trusted slots took much of a core in a mass move](a-lookup-for-each-trusted-slot.md)
- [One holder acknowledged writes alone](one-holder-acknowledges-alone.md)
- [Repair never started during restarts or a stream of orders](repair-never-started.md)
- [Rot in an unfinished write held a move for hours](rotten-orphan-holds-its-move.md)
- [The page cache vouched for a bad sector](page-cache-vouched-for-a-bad-sector.md)
- [The stored grace clocks ran early](stored-clocks-ran-early.md)
- [Four ways past the wait for a joiner](four-ways-past-the-wait-for-a-joiner.md)
- [A copy that took a running peer's path got no writes](swapped-folder-got-no-writes.md)
- [A disk that came back as a new mount stayed unreadable](remounted-disk-stayed-unreadable.md)
- [A leaver skipped the only copy](a-leaver-skipped-the-only-copy.md)
- [A remade index left nobody sure](a-remade-index-left-nobody-sure.md)
- [A removed peer had the only copy](a-removed-peer-had-the-only-copy.md)
- [A storm of index reads](a-storm-of-index-reads.md)
- [Audits brought given-up names back](audits-brought-given-up-names-back.md)
- [Compaction never began, or never ended](dead-space-was-misjudged.md)
- [Dead disks can't list their names](dead-disks-cannot-list-names.md)
- [Mended damage counted at the next start](mended-damage-counted-at-the-next-start.md)
- [One failed sync of a marker was retried in vain](failed-sync-of-a-marker-was-retried-in-vain.md)
- [One read on a stalled pool stopped the event loop](stalled-pool-stopped-the-event-loop.md)
- [Two lost disks gave 404](two-lost-disks-gave-404.md)
- [Two unseen rollbacks](two-unseen-rollbacks.md)
- [Roles waited for bodies](roles-waited-for-bodies.md)
- [An order came before the detector](an-order-came-before-the-detector.md)
- [An unreadable index counted as a loss](an-unreadable-index-counted-as-a-loss.md)
- [A peer never settled](a-peer-never-settled.md)

### Full disks

- [A full disk never recovered from read errors](full-disk-never-recovers-from-read-errors.md)
- [A full peer that was killed in a checkpoint could never make another](checkpoints-cut-short-on-a-full-disk.md)
- [A holder that could write nothing handed nothing over](full-holder-hands-nothing-over.md)
- [A move onto two full holders ignored new peers](move-to-two-full-holders-ignored-new-peers.md)
- [A replaced disk in a full fabric never got its last chunks](repair-stopped-before-writes-did.md)
- [A replacement filled the new peer past its share](newcomer-filled-past-its-share.md)
- [A slot was moved for ever onto a peer that it did not fit](slot-moved-for-ever-onto-a-small-peer.md)
- [A stand-in that is too small was filled and emptied again and again](small-stand-in-filled-again-and-again.md)
- [`host` could not start on a full disk](host-could-not-start-on-a-full-disk.md)
- [Missing holders that returned full were never taken back](full-holders-never-taken-back.md)
- [Peers that started on a full disk served nothing](start-on-a-full-disk.md)
- [Pins and roles used up the reserve](writers-eat-the-reserve.md)
- [Roles refused calls in a full fabric](roles-refused-in-a-full-fabric.md)
- [Two full holders kept a slot incomplete](two-full-holders-kept-a-slot-incomplete.md)
- [A full role cost its holders their slots](a-full-role-cost-its-holders-their-slots.md)
- [Slots go round a fabric that roles have filled](slots-went-round-a-fabric-full-of-roles.md)
- [Names left more room than role records](names-left-more-room-than-role-records.md)
- [A fabric that filled on mergerfs did not return from a restart](volumes-that-make-no-files.md)
- [A volume that stayed full ran out of spare files](spare-files-ran-out.md)
- [A full fabric freed no retired version](freeing-needed-what-it-frees.md)
- [A peer with a lowered size kept its deleted roles](no-room-to-shrink-roles.md)
- [Copies of roles filled a disk for good](copies-filled-the-role-journal.md)
- [Role journals that could not shrink](role-journals-that-could-not-shrink.md)
- [A checkpoint filled one disk of a pool](checkpoint-filled-one-disk-of-a-pool.md)
- [A refused copy kept a small holder from hearing of a deletion](refused-copy-hid-a-deletion.md)
- [A checkpoint that was all but written began again](checkpoint-began-again-at-its-end.md)
- [A recovery filled the fabric with dropped data](recovery-filled-the-fabric.md)
- [A recovery stopped at a pin that it had freed](recovery-stopped-at-a-dropped-pin.md)
- [`status` hid that writes were refused](status-hid-refused-writes.md)
- [Uneven sites filled early](uneven-sites-filled-early.md)
- [A peer over its size reported free space](peer-over-its-size-reported-free-space.md)
- [One role took the room that all had to grow](one-role-took-the-room-of-all.md)
- [Without a size, a full peer's copy of a large role waited](large-copy-waited-without-a-size.md)
- [A folder just under its size passed it, or never shrank](folders-just-under-their-size.md)

### Pins and takedowns

- [A call that had changed pins said that it was undone](failed-call-had-changed-pins.md)
- [A chunk was acknowledged after its takedown](acknowledged-after-its-takedown.md)
- [A drop evicted every full peer](drop-evicted-full-peers.md)
- [Copies were moved together for no cause](copies-were-moved-together.md)
- [One host had the only copies of new chunks](one-host-had-the-only-copies.md)
- [A slot's quorum waited for a laggard](return-waited-for-a-laggard.md)
- [A peer whose address changed was marked down](moved-peer-was-marked-down.md)
- [A flood cost the other programs at its address](programs-at-one-address.md)
- [A dead peer's removal waited for the grace time](removal-waited-for-a-dead-peer.md)
- [A dead proposer's removal waited for the grace time](a-dead-proposers-removal-waited.md)
- [A drain went round a disk that was full for a moment](drain-went-round-a-brief-full-disk.md)
- [Third copies went round for ever](third-copies-went-round.md)
- [Small peers made a roomy fabric full](sizes-beside-peers-without.md)
- [A file's takedown missed parts, or never ended](takedown-of-a-file-missed-parts.md)
- [A pin came to rest on an index alone](pin-rested-on-an-index.md)
- [A refused drop struck the next pin](refused-drop-struck-the-next-pin.md)
- [A role's pin fence ended with its last pin](pin-fence-ended-with-the-last-pin.md)
- [A takedown left bytes on disk](takedown-left-bytes.md)
- [A takedown took two deadlines](takedown-took-two-deadlines.md)
- [A write was acknowledged under a dropped pin](write-acknowledged-after-a-drop.md)
- [An idle journal kept files with bytes that were taken down](idle-journal-keeps-old-files.md)
- [An older peer answered for a pin from its own view](old-peer-answered-for-a-pin.md)
- [Chunks were withheld after 1,024 takedowns](chunks-withheld-after-takedowns.md)
- [Many takedowns stalled a start with a full cache](takedowns-stalled-a-start-with-a-cache.md)
- [Taken-down bytes stayed in a journal that a start had skipped](taken-down-bytes-in-a-skipped-file.md)
- [A lost chunk that was stored again could be freed under a live pin](mended-chunk-lost-its-pins.md)
- [Caches and long downloads served what was withdrawn](caches-served-what-was-withdrawn.md)
- [Native clients missed takedowns](clients-missed-takedowns.md)

### Roles

- [A call's stamp could disable a role](stamps-that-disabled-a-role.md)
- [A dead disk kept its roles in a full fabric](dead-disk-owns-roles-in-a-full-fabric.md)
- [A declared role stayed deleted after it was resumed](resumed-role-stayed-deleted.md)
- [A deposed owner denied a deletion or a method](calls-denied-by-a-deposed-owner.md)
- [A gatherer gave a request an answer that was older than it](gatherer-shared-an-older-call.md)
- [A kind of role was denied from an old view](kind-denied-from-an-old-view.md)
- [A list of stored roles took two time limits](list-of-roles-took-two-time-limits.md)
- [A message for a method that was set aside could not be discarded](set-aside-message-could-not-be-discarded.md)
- [A peer copied a slot's roles whatever its memory](moved-roles-outgrew-the-memory.md)
- [A repeated deletion was denied once the role was declared](repeated-deletion-was-denied.md)
- [A request got 503 after it had done something](refused-after-it-ran.md)
- [A resource's answer passed for its failure](null-answer-passed-for-a-failure.md)
- [A result under another name committed its error](result-under-another-name.md)
- [A role at the memory budget could not get out](memory-that-was-never-freed.md)
- [A role outgrew its replicas' disks](roles-outgrew-their-replicas.md)
- [A role that a macro wrote computed wrongly](macro-written-role-lost-precedence.md)
- [A sleep lasted as much longer as its clock had been ahead](sleep-on-a-clock-that-was-ahead.md)
- [A step that only looked counted as a write, and its timer was dropped](a-step-that-looked-counted-as-written.md)
- [A step's result read back as another value](steps-results-read-back-as-others.md)
- [A stuck chunk operation held up a role's others](stuck-chunk-operation-held-up-others.md)
- [A timer outlived its own cancellation](a-timer-outlived-its-own-cancellation.md)
- [A timer that an old build had cancelled was tried again](a-cancelled-timer-was-tried-again.md)
- [A timer's async method failed, and was never tried again](timers-async-method-was-dropped.md)
- [An argument that panicked ended two peers](panicking-argument-ended-peers.md)
- [An async call waited for ever for a lost reply](waiting-for-a-lost-reply.md)
- [An async method could say that it had not run](method-said-that-it-had-not-run.md)
- [An endless read ran for ever on both replicas](endless-reads-on-replicas.md)
- [Audits read through the cache](roles-read-through-the-cache.md)
- [Chunks that an async method read passed the memory budget](chunks-past-the-memory-budget.md)
- [Idle roles kept their replies to clients](idle-roles-kept-clients-replies.md)
- [Many roles that read at once passed a replica's budget](many-readers-passed-a-replicas-budget.md)
- [One role that did not fit a peer's memory stopped all repairs to that peer](one-role-stopped-all-repairs-to-a-peer.md)
- [One wrong clock reading expired idempotency keys](keys-that-expired-with-a-clock.md)
- [Replies to roles stayed for good](replies-to-roles-stayed-for-good.md)
- [Roles could not be listed while any peer was down](no-list-of-roles-while-a-peer-was-down.md)
- [Roles were listed by an old view, or from an old disk](roles-listed-by-an-old-view.md)
- [Small roles could not read chunks in the last eighth of a replica's budget](small-roles-could-not-read-in-the-last-eighth.md)
- [`Some` of a raw `null` was read as `None`](raw-null-read-as-none.md)
- ["Suspended" came from a turn that never committed](suspended-before-a-commit.md)
- [The engine's refusals were taken for a method's failure](refusals-taken-for-failures.md)
- [Deleted roles go on shelves](deleted-roles-on-shelves.md)
- [An unloaded role keeps its generation](unloaded-roles-keep-their-generation.md)
- [Checking shelves, batches, reloads and floors](checking-shelves-and-batches.md)
- [A role's messages go in batches](messages-go-in-batches.md)
- [Copying many small roles](copying-many-small-roles.md)
- [The fences of roles' chunks were never freed](fences-are-never-freed.md)
- [The watchdog blamed sound methods, and could hang](watchdog-blames-sound-methods.md)
- [Two runaway reports of one role chased each other](runaway-reports-chase.md)
- [Values that were read back as another variant](values-that-became-other-variants.md)
- ["Not done" was said of what stood](not-done-was-said-of-what-stood.md)
- [A foreign argument restarted a peer](a-foreign-argument-restarted-a-peer.md)
- [A full role stopped hearing a sender that had moved](full-role-stopped-hearing.md)
- [New fields and rollbacks](new-fields-and-rollbacks.md)
- [One upgraded peer stopped a role that was deleted after a rollback](one-upgraded-peer-stopped-a-reset-role.md)
- [A `Value` rounded wide integers](a-value-rounded-wide-integers.md)
- [JSON that a role had accepted failed any migration](accepted-json-failed-migrations.md)
- [`sim` passed a run whose messages all panicked](sim-passed-panicking-messages.md)
- [Declared roles beyond the memory were skipped in silence](declared-roles-beyond-the-memory.md)
- [Turns were counted, and not timed](turns-were-counted-not-timed.md)
- [Popping a map was quadratic](popping-a-map-was-quadratic.md)
- [A read of over 40 ms waited for a failover](slow-reads-waited-for-a-failover.md)
- [Some waiting messages were hidden, and could not be discarded](waiting-messages-were-hidden.md)
- [A failed migration was not listed](failed-migrations-were-not-listed.md)
- [A keyed `$discard` ran twice](keyed-discard-ran-twice.md)
- [Wrong clocks filled the memory and failed calls](wrong-clocks-and-remembered-calls.md)
- [Roles that only waited saturated a peer](waiting-callers-saturated-a-peer.md)
- [An async call waited for the memory that its replies held](a-call-waited-for-its-own-replies.md)
- [Replay got a sound method set aside](replay-got-a-method-set-aside.md)
- [A limit on addresses aborted peers](address-limit-aborted-peers.md)
- [One bad shelf ended a peer](a-bad-shelf-ended-the-peer.md)
- [A hash table doubled and skipped an async method's steps](hash-tables-in-async-methods.md)
- [Five old notes on roles were checked](old-notes-on-roles-were-checked.md)
- [Slow reads of many roles hold a quick write](slow-reads-held-quick-writes.md)
- [Writes that were begun together filled the memory](writes-begun-together-filled-the-memory.md)
- [A slow read copies its role on the replicas](a-slow-read-copies-its-role.md)
- [A client's raw JSON set a later build's fields](raw-json-set-later-fields.md)
- [A nested hash table doubled and skipped steps](hash-tables-doubled-steps.md)
- [Timeouts deadlocked a cycle of roles](timeouts-passed-for-sleeps.md)
- [A method that ran away undid a stop](a-runaway-undid-a-stop.md)

### Backups and restores

- [A lift passed a rightful fence](a-lift-passed-a-rightful-fence.md)
- [A resource remembered more than its role](a-resource-remembered-more-than-its-role.md)
- [A restore still lost effects, stalled, or vouched for too much](second-restore-reuses-numbers.md)
- [A restore waited for a peer that was up](late-host-without-an-archive.md)
- [A restored fabric used its numbers again](restore-reuses-numbers.md)
- [A role's first effect passed for a forgotten one](first-effect-passed-for-a-forgotten-one.md)
- [Pins got forgotten ids after an unmarked restore](pin-ids-after-an-unmarked-restore.md)
- [The manual's backup was empty for a host named `cache-eu`](backup-left-out-hosts-named-cache.md)
- [The manual's backups of linked data folders were empty](backups-of-linked-folders-were-empty.md)
- [The service user could not read the mark of a restore](restore-mark-was-unreadable.md)
- [A folder of an abandoned history undid or wedged a restore](old-folder-undid-a-restore.md)
- [A restore took folders of two moments](folders-of-two-moments.md)
- [A stray ended the sound peers](a-stray-ended-the-sound-peers.md)
- [The marks of a restore and a move did not hold across releases](marks-across-releases.md)
- [A stray that had lost its views undid a restore](a-stray-without-views-undid-a-restore.md)
- [An empty folder followed a stray](an-empty-folder-followed-a-stray.md)
- [A move left its source able to run](a-move-left-its-source-runnable.md)
- [Folders that were left without `vacate` forked the fabric](unvacated-folders-forked-the-fabric.md)
- [The copy holds back, and not the original](copies-hold-back.md)
- [Images forked the fabric within reach](images-met-no-knock.md)
- [A start that was never admitted spent the boot record](an-unadmitted-start-spent-the-boot-record.md)
- [A restart overtook the order that waited for it](a-restart-overtook-the-order.md)
- [Old folders evicted running peers when a cut healed](old-folders-evicted-running-peers.md)
- [Restores by earlier releases had no name](earlier-restores-had-no-name.md)
- [A rehearsed restore voided the real peers' boot records](rehearsal-voided-boot-records.md)
- [After a restore, a version's number named other bytes](restore-reused-a-datasets-numbers.md)

### Earlier releases and mixed builds

- [A call of an unknown kind timed out on a fabric of the last release](unknown-kind-on-an-old-fabric.md)
- [An edited record passed for another of its list](an-edit-passed-for-another-element.md)
- [An old build erased newer views](an-old-build-erased-newer-views.md)
- [An old build guessed which record was which](an-old-build-guessed-which-record-was-which.md)
- [An old build lost a newer field, or gave it to another record](newer-fields-lost-or-inherited.md)
- [An old client was not told why it got no view](old-clients-were-not-told.md)
- [An older holder took a warning for a report](warning-read-as-a-report.md)
- [An older proposer kept restarts out](older-proposer-kept-restarts-out.md)
- [An older release's stop vouched for chunks that it had not measured](an-older-stop-vouches-for-roles-alone.md)
- [During an upgrade, a role outgrew two full holders and could not be deleted](role-outgrew-its-holders-in-an-upgrade.md)
- [Mixed builds never gave a name up](mixed-builds-never-give-a-name-up.md)
- [Records that look alike kept their newer fields in the old order](lookalikes-kept-their-order.md)
- [Roles of the second release did not compile](released-roles-did-not-compile.md)
- [The rules rose as the last old peer stopped](rules-rose-as-the-last-old-peer-stopped.md)
- [The trials that spare elements used up the others](sparing-trials-used-up-the-others.md)
- [Three rules for new builds were untrue](untrue-rules-for-new-builds.md)
- [Trials took a copy of one record for an edit of another](trials-took-copies-for-edits.md)

### Links and transfers

- [Where slow chunks waited](where-slow-chunks-waited.md)
- [Thin lines passed for busy hosts](thin-lines-passed-for-busy-hosts.md)
- [Small writes clogged a new client's line](small-writes-clogged-a-new-clients-line.md)
- [A slow card seemed to hold megabytes](a-slow-card-seemed-to-hold-megabytes.md)
- [A client gave up while its first view arrived](first-view-on-a-slow-line.md)
- [A confirmation of the view never gained priority](a-confirmation-never-gained-priority.md)
- [A read of very late holders never gained priority](a-read-never-gained-priority.md)
- [Two clients shared a UDP port](two-clients-shared-a-port.md)
- [Peers stayed out because nobody dialled them](peers-that-nobody-dialled.md)
- [Handshakes silenced a returning site](handshakes-silenced-a-returning-site.md)
- [Questions for receipts kept a slow host behind](receipts-kept-a-slow-host-behind.md)
- [A home's late start renewed a read's 10 s](a-homes-late-start-renewed-a-read.md)
- [A link stayed on throttled UDP](link-stayed-on-throttled-udp.md)
- [A mesh was set up again from an old view](mesh-set-up-from-an-old-view.md)
- [A peer flapped where large packets vanish](large-packets-vanished.md)
- [A peer panicked at its first link on all but the newest kernels](older-kernels-panicked-a-peer.md)
- [A read that had lost its source ran out of time in a moving queue](a-read-that-lost-its-source-ran-out-of-time.md)
- [A stray datagram panicked a dev build](stray-datagram-panics-a-dev-build.md)
- [Cuts were taken for throttled UDP, and a refill crawled](cuts-taken-for-throttled-udp.md)
- [Delay that wanders throttles a link](wandering-delay-throttles-a-link.md)
- [No detour led to a voter that was down](no-detour-to-a-voter-that-is-down.md)
- [One lost keepalive broke a link](lost-keepalive-broke-a-link.md)
- [Reads gave up in a queue that moved](reads-gave-up-in-a-moving-queue.md)
- [Reads gave up while their chunks waited on a shared trunk](reads-gave-up-behind-a-shared-trunk.md)
- [Relays knew only listed addresses](relays-knew-only-listed-addresses.md)
- [Repair remembered a shorter route](repair-remembered-a-shorter-route.md)
- [Repair took a standing queue for the distance](repair-took-a-standing-queue-for-distance.md)
- [Repair's own bursts excused the queue that it met](repair-excused-its-own-queue.md)
- [Two moments in a queue renewed a read's 10 s](two-moments-in-a-queue-renewed-a-read.md)
- [Writes waited for a holder on a thin line](writes-waited-for-a-thin-holder.md)

### Datasets

- [A fetch changed what it had not judged](fetch-changed-what-it-had-not-judged.md)
- [A fetch took one page for the whole folder](fetch-took-a-page-for-its-folder.md)
- [A mapped file was published torn](mapped-file-was-published-torn.md)
- [Python fell silent while it read a file again](a-second-reading-was-silent.md)
- [A path's date did not rise with its bytes](dates-did-not-rise.md)
- [A retired version listed as empty](retired-version-listed-as-empty.md)
- [A role could not publish once its catalog's pin was dropped](role-kept-a-dropped-pin.md)
- [Fetches synced nothing](fetches-synced-nothing.md)
- [One answer rested on two reads of the catalog](one-answer-from-two-reads.md)
- [Python's ranges of datasets were unchecked](python-ranges-were-unchecked.md)
- [Quotas were wrong in both directions](quotas-were-guessed.md)
- [The catalog believed any commit](commit-was-believed.md)
- [A commit acted long after its publisher had gone](commit-outlasted-its-publisher.md)
- [An upload that a proxy had held was published](held-upload-was-published.md)
- [The manual's `aws s3 sync` left a mixed copy](manuals-sync-left-a-mixed-copy.md)
- [A hangup left a draft, and a refusal named the wrong cause](hangup-left-a-draft.md)
- [A suspended fetch failed](a-suspended-fetch-failed.md)
- [A fetch followed the link that the one before it had made](a-fetch-followed-its-own-link.md)
- [A fetched name changed its kind](a-fetched-name-changed-its-kind.md)
- [wget copied nothing from a link to a folder](wget-copied-nothing-from-a-link.md)
- [A file that was being saved was left out](a-saved-file-was-left-out.md)
- [A swapped folder was published empty](a-swapped-folder-was-published-empty.md)
- [All text was called UTF-8](all-text-was-called-utf-8.md)
- [Commands denied changes that they had made](commands-denied-their-changes.md)
- [A fetch's unfinished files filled the disk](unfinished-files-filled-the-disk.md)
- [Mirrors took a page for a whole folder](mirrors-took-a-page-for-a-folder.md)
- [A setting ignored its key](a-setting-ignored-its-key.md)
- [A fast clock kept a dataset's change young](a-fast-clock-kept-a-change-young.md)
- [Five slips of datasets and clients](five-slips-of-datasets-and-clients.md)
- [Python's `publish` never ended](python-published-for-ever.md)
- [Four faults of `dataset fetch` and `ls`](four-faults-of-fetch-and-ls.md)
- [A takedown's record led to the file's parts](takedowns-record-led-to-the-parts.md)
- [Three small mismatches of S3 and Python](three-small-mismatches.md)
- [One catalog hid all datasets](one-catalog-hid-all-datasets.md)
- [Caches kept taken-down chunks for a year](caches-kept-chunks-for-a-year.md)
- [`wget -N` missed that `latest` had gone back](latest-went-back-unseen.md)
- [S3's `latest/` was wrong behind nginx](s3-latest-behind-nginx.md)
- [S3's `latest/` mixed versions, and lagged](s3-latest-mixed-versions.md)
- [s3fs walked an empty `latest/`](s3fs-walked-an-empty-latest.md)
- [A resumed download of `latest` joined two versions](a-resumed-latest-was-spliced.md)
- [A token holder renewed the strangers' copy in a cache](a-token-holder-renewed-a-strangers-copy.md)
- [The fetch of one file did not resume](one-file-did-not-resume.md)
- [A fetch missed the takedown of a file that it was done with](fetch-missed-a-late-takedown.md)
- [wget copied part of a version, and links gave other files](wget-copied-part-of-a-version.md)

### Clients, commands and the gateway

- [A transfer was refused for the line that it filled itself](transfers-refused-themselves.md)
- [A stop counted idle time against a new request](a-stop-counted-idle-time.md)
- [A stop cut slow publications](a-stop-cut-slow-publications.md)
- [An early hangup ended a host's peers](an-early-hangup-ended-a-hosts-peers.md)
- [The hold on a caller's chunks renewed itself](a-hold-renewed-itself.md)
- [A refusal outlasted its flood](a-refusal-outlasted-its-flood.md)
- [`status` missed peers that had the old tokens](status-missed-old-tokens.md)
- [One client took all of a gateway's connections or memory](one-client-took-a-gateway.md)
- [A stop cut clients that moved, and waited for one that had left](a-stop-misjudged-its-clients.md)
- [A publication held the stop of a whole fabric](a-publication-held-a-stop.md)
- [Clients took all of a peer's links, or its visits](clients-took-links-and-visits.md)
- [A client sent its token to a removed peer](token-sent-to-a-removed-peer.md)
- [A file's transfer was silent for 32 s](file-silent-for-30-s.md)
- [A read-only method heeded its key](read-heeded-its-key.md)
- [A removal cut off transfers that moved](removal-cut-moving-transfers.md)
- [A resumed download never got its bytes or the cause](download-never-told-the-cause.md)
- [Clients' links held memory without bound](clients-links-held-unbounded-memory.md)
- [Commands looked names up in an old view](names-looked-up-in-an-old-view.md)
- [`get -o /dev/stdout >> log` replaced the log](get-replaced-a-redirected-file.md)
- [Lanternway's relay completed a transfer that was not on disk](relay-completed-before-syncing.md)
- [SIGTERM cut off transfers that moved](stop-cut-moving-transfers.md)
- [Small requests with large answers took memory without bound](small-requests-took-unbounded-memory.md)
- [Stalled uploads kept other clients out](stalled-uploads-kept-others-out.md)
- [The peers of `up` and `host` each took the whole machine's memory](peers-share-no-memory.md)
- [The Python client gave a final error for a call that then ran](final-error-for-a-call-that-ran.md)
- [The Python client returned a proxy's page as a file](python-checks-every-byte.md)
- [The Python client took a proxy's answer for final](proxy-answer-taken-for-final.md)
- [The stock `selvedge call` sent a read of a user's role as a write](stock-call-sent-a-read-as-a-write.md)
- [A dated copy of credentials started a peer's twin](copied-credentials-started-a-twin.md)
- [A flag lost to the environment](a-flag-lost-to-the-environment.md)
- [A rotation that replaced nothing, and secrets in logs](rotations-and-secrets.md)
- [Clients share a cap](clients-share-a-cap.md)
- [Python's errors misled](python-errors-misled.md)
- [The first peer of a single host had no seed](first-peer-had-no-seed.md)
- [`host` gave all its peers one port for S3](host-gave-all-peers-one-port-for-s3.md)
- [A fabric that had shrunk to one peer could not be upgraded](shrunk-fabrics-could-not-be-upgraded.md)
- [Single files were stored and fetched wrong](single-files-were-stored-wrong.md)

### Checkers, reports and health

- [A test lent its clock to every thread](a-test-lent-its-clock-to-all-threads.md)
- [Tests that leaned on time](tests-that-leaned-on-time.md)
- [Tests that failed beside each other](tests-beside-each-other.md)
- [A frozen watcher's report was fresh, and its receipts were not](frozen-watcher-reports-young-receipts.md)
- [A peer that had slept gave its old verdict](woken-peer-gave-its-old-verdict.md)
- [A peer was called drained while it had the only copy](drained-with-the-only-copy.md)
- [A repeated write awaited no receipt from a holder that had returned](a-repeated-write-awaited-no-receipt.md)
- [A slight fault excused everything](slight-faults-excused-everything.md)
- [A workload's check was skipped in silence](skipped-workload-checks.md)
- [Crashes, stuck calls and dead faults passed](runs-that-passed-wrongly.md)
- [Excuses that were wider than their reasons](excuses-wider-than-their-reasons.md)
- [False alarms of the checkers](false-alarms.md)
- [Health said `degraded` while every role waited for an operator](degraded-while-roles-wait.md)
- [Health said `healthy` while a holder lacked chunks](healthy-too-soon.md)
- [`status` said `healthy` beside a peer that had started empty](healthy-beside-an-empty-peer.md)
- [Reports passed what they had not checked](excuses-as-narrow-as-their-reasons.md)
- [Reports that left out a wait, a disk or a site](reports-that-left-out-a-wait-or-a-disk.md)
- [Runs passed with nothing measured](passed-with-nothing-measured.md)
- [The page and the timeline said things that were not so](page-and-timeline-misled.md)
- [Three failures named the wrong remedy](failures-that-named-the-wrong-remedy.md)
- [Two gaps in replay](gaps-in-replay.md)
- [Two verdicts were too quick, and `run` had none for leavers](verdicts-that-were-too-quick.md)
- [Untrue exit codes and counts](untrue-exit-codes-and-counts.md)
- [Writes on a full line](writes-on-a-full-line.md)
- [A probation outlasted the simulator's audit](a-probation-outlasted-the-audit.md)
- [One loss counted twice](one-loss-counted-twice.md)
- [The page showed an old list of datasets](page-showed-an-old-list-of-datasets.md)
- [Three things that health missed](health-missed-three-things.md)
