# The journal

Each file tells of one decision, measurement or bug, as things stood when it was written. [The manual](../README.md#manual) has the present, and [the known issues](../docs/known-issues.md) have the bugs that are still open. `python3 journal/index.py` writes this page.

## Design decisions

### Access

- [Named tokens, quotas and the caller](decisions/access/named-tokens.md)
- [Limiting and revoking a host](decisions/access/revoking-a-host.md)

### Disks

- [A site that is cut off serves by name](decisions/disks/a-cut-off-site-serves-by-name.md)
- [Refills, upkeep and rebuilds on a real disk](decisions/disks/a-real-disk.md)
- [A version is checked where it differs](decisions/disks/a-version-is-checked-where-it-differs.md)
- [Unreadable files, deleted files and the reserve](decisions/disks/bad-disks.md)
- [Changing some files of a dataset, and tags](decisions/disks/changing-some-files.md)
- [Checking the stored index, the disk's queue and removal](decisions/disks/checking-the-stored-index.md)
- [How a peer stores chunks](decisions/disks/chunk-store.md)
- [Writing a chunk: three copies from the writer, or one holder forwarding](decisions/disks/chunk-writes.md)
- [A publisher asks the holders about every chunk](decisions/disks/datasets-ask-the-holders.md)
- [A check of datasets](decisions/disks/datasets-checked.md)
- [A check of datasets' new doors, and of refills](decisions/disks/datasets-doors-checked.md)
- [Python publishes a tar archive, and the gateway cuts it](decisions/disks/datasets-from-python.md)
- [Datasets, measured](decisions/disks/datasets-measured.md)
- [Datasets over S3](decisions/disks/datasets-over-s3.md)
- [Datasets are trees of chunks, under a catalog's pin](decisions/disks/datasets.md)
- [How data ends](decisions/disks/deletion.md)
- [Background work gets a disk's spare time](decisions/disks/disk-queue.md)
- [Cold reads and syncs](decisions/disks/disk-scheduling.md)
- [Faster refills](decisions/disks/faster-refills.md)
- [Fetching many files](decisions/disks/fetching-many-files.md)
- [Fetching on a miss](decisions/disks/fetching-on-a-miss.md)
- [Hot reads of datasets](decisions/disks/hot-reads-of-datasets.md)
- [The index goes on the disk, in sorted runs](decisions/disks/index-on-disk.md)
- [Large stores](decisions/disks/large-stores.md)
- [Mirrors](decisions/disks/mirrors.md)
- [One copy or three](decisions/disks/one-copy-or-three.md)
- [Three wrong assumptions about real disks](decisions/disks/real-disks.md)
- [Keys for S3](decisions/disks/s3-keys.md)
- [A site fetches a chunk once](decisions/disks/site-cache.md)
- [A file's takedown destroyed other files](decisions/disks/takedown-spares-shared-parts.md)
- [The index in spare memory](decisions/disks/the-index-in-spare-memory.md)
- [Telling an unmounted volume from a wiped disk](decisions/disks/unmounted-volume.md)
- [Watches](decisions/disks/watches.md)

### Network

- [A link's first packets](decisions/network/a-links-first-packets.md)
- [A returned gateway's first requests](decisions/network/a-returned-gateways-first-requests.md)
- [Addresses that change](decisions/network/changing-addresses.md)
- [Hot chunks stay in the caller's memory](decisions/network/chunks-in-the-caller.md)
- [Congestion control between sites](decisions/network/congestion-control.md)
- [Control first, and background work last](decisions/network/control-first.md)
- [Direct links or trunks](decisions/network/crossing-between-sites.md)
- [Holes in the network: go round them](decisions/network/detours.md)
- [Bodies go direct while their trunk allows it](decisions/network/direct-bodies.md)
- [The first large chunk on a link](decisions/network/first-window.md)
- [Flow control for chunks](decisions/network/flow-control.md)
- [Going through other peers](decisions/network/forwarding.md)
- [The gateway on thin lines, behind proxies and in small containers](decisions/network/gateway-on-real-lines.md)
- [Gatherers stand near their callers](decisions/network/gatherers-near-their-callers.md)
- [Gathering a hot role's callers](decisions/network/gathering-callers.md)
- [Homes on thin uplinks](decisions/network/homes.md)
- [Four ways in which real hosts differed from the tests'](decisions/network/hosts-as-they-are.md)
- [A role is hot by its rate, and everybody is told](decisions/network/hot-roles-by-rate.md)
- [A role hotter than its holders' machines](decisions/network/hot-roles.md)
- [Large chunks are held too](decisions/network/large-chunks-are-held-too.md)
- [Links and the event loop](decisions/network/links.md)
- [Datagrams within a site and a region](decisions/network/near-datagrams.md)
- [One HTTP client's flood](decisions/network/one-clients-flood.md)
- [One delay, and a window at the caller](decisions/network/one-delay-and-a-callers-window.md)
- [One verdict on a late host](decisions/network/one-verdict.md)
- [Overload: who refuses, and when](decisions/network/overload.md)
- [Reaching a peer: a link of its own, or a door into its site](decisions/network/reaching-peers.md)
- [A site's return, and hosts that are short of CPU](decisions/network/returns-and-slow-hosts.md)
- [Routing: ranking, hedging and learning of views](decisions/network/routing.md)
- [Rules that earned nothing](decisions/network/rules-that-earned-nothing.md)
- [A slow host sheds sooner, and more](decisions/network/shedding-sooner.md)
- [Shortages that pass](decisions/network/shortages-that-pass.md)
- [Silent sites](decisions/network/silent-sites.md)
- [Starting again after a silence](decisions/network/starting-again.md)
- [Hosts that are short of CPU](decisions/network/starved-hosts.md)
- [What a returning site waits for](decisions/network/what-a-return-waits-for.md)

### Placement

- [A size for each peer](decisions/placement/capacity.md)
- [Five rules in place of the special cases](decisions/placement/five-rules.md)
- [Handing over before deleting](decisions/placement/handing-over-before-deleting.md)
- [Health that counts durable copies](decisions/placement/health.md)
- [How holders level their chunks](decisions/placement/levelling-chunks.md)
- [Long outages](decisions/placement/long-outages.md)
- [A chunk with no good copy was forgotten](decisions/placement/lost-chunks.md)
- [Moves take what is spare](decisions/placement/moves-take-what-is-spare.md)
- [Placement: capped rendezvous hashing without scoring every pair](decisions/placement/placement.md)
- [Regions](decisions/placement/regions.md)
- [Replacing holders that can't write, and taking back those that return](decisions/placement/replacing-holders.md)
- [Vanished segments read as absent](decisions/placement/segments-have-markers.md)
- [Sites and hosts come before shares](decisions/placement/sites-before-shares.md)
- [What a restarted holder must do before it is believed](decisions/placement/slot-protocol.md)
- [What readiness waits for](decisions/placement/what-readiness-waits-for.md)

### Roles

- [A lost site's roles wait 0.8 s, not 0.9](decisions/roles/a-shorter-failover.md)
- [A turn writes only the record that it has seen](decisions/roles/a-turn-writes-only-the-record-that-it-has-seen.md)
- [Compacting a role in parts](decisions/roles/compacting-in-parts.md)
- [Copying a large, busy role over a thin line](decisions/roles/copying-roles.md)
- [Roles that flood each other](decisions/roles/cycles-of-full-roles.md)
- [Effects are named by origin](decisions/roles/effects-are-named-by-origin.md)
- [Idle and deleted roles](decisions/roles/idle-and-deleted-roles.md)
- [Keeping failed turns](decisions/roles/keeping-failed-turns.md)
- [Looking inside live roles](decisions/roles/looking-inside-live-roles.md)
- [A memory budget](decisions/roles/memory-budget.md)
- [The outbox's work](decisions/roles/outbox-work.md)
- [Owners run the version that two holders run](decisions/roles/owners-run-the-version-of-two-holders.md)
- [Reads without an owner](decisions/roles/reads-without-an-owner.md)
- [A replica hands over the reply](decisions/roles/reply-handover.md)
- [The role API and its turn engine](decisions/roles/role-api.md)
- [How a role's state is replicated](decisions/roles/role-log.md)
- [Reading a role: witnesses, confirmation or a lease](decisions/roles/role-reads.md)
- [Rollouts](decisions/roles/rollouts.md)
- [Methods that run away](decisions/roles/runaway-methods.md)
- [A step takes its input, and a replay that differs parks](decisions/roles/steps-take-their-input.md)
- [Stored types carry other builds' fields themselves](decisions/roles/stored-types.md)
- [Values that read back as they were stored](decisions/roles/stored-values.md)
- [Switching to a new release](decisions/roles/switching-releases.md)
- [A turn that would lose a newer build's field waits](decisions/roles/turns-that-would-lose-fields-wait.md)

### Tools

- [A cheaper relay, but not a kinder one](decisions/tools/a-cheaper-relay.md)
- [Checking from outside](decisions/tools/checking-from-outside.md)
- [Checking histories](decisions/tools/checking-histories.md)
- [A guided build, and huge pages while a peer is busy](decisions/tools/guided-build.md)
- [The sweep never drew what loses data](decisions/tools/harsh-seeds.md)
- [Making the simulator as slow as real machines](decisions/tools/host-model.md)
- [`host` restarts its peers](decisions/tools/host-restarts-its-peers.md)
- [Limits that stay](decisions/tools/limits-that-stay.md)
- [Modelling the internet](decisions/tools/modelling-the-internet.md)
- [Names](decisions/tools/names.md)
- [A model of one-core hosts that fails as they did](decisions/tools/one-core-hosts.md)
- [The live page and the timeline](decisions/tools/operators-pages.md)
- [Quick builds](decisions/tools/quick-builds.md)
- [The simulator](decisions/tools/simulator.md)
- [Saying where a request waited](decisions/tools/slow-requests.md)
- [Steady CI](decisions/tools/steady-ci.md)
- [Terabytes without their bytes](decisions/tools/terabytes-without-their-bytes.md)
- [Tests that judge the system, not the seed](decisions/tools/tests-that-judge-the-system.md)
- [Work that was set aside](decisions/tools/work-that-was-set-aside.md)

### Views

- [A backup has an id](decisions/views/a-backup-has-an-id.md)
- [A start votes only at the address that its view lists](decisions/views/a-start-votes-at-its-listed-address.md)
- [Confirming absence](decisions/views/confirming-absence.md)
- [Telling a crash from a rollback](decisions/views/crash-or-rollback.md)
- [Telling a dead machine from a pause](decisions/views/dead-or-paused.md)
- [What an operator's orders give up](decisions/views/declaring-losses.md)
- [Small frames go direct, as authenticated datagrams](decisions/views/direct-datagrams.md)
- [Releases no longer work together](decisions/views/ending-mixed-operation.md)
- [Failure detection: a site in 0.3 s, a pause never](decisions/views/failure-detection.md)
- [Founding is one order, bound to the disks that it met](decisions/views/founding-is-an-order.md)
- [Frozen machines, and returns, in a very large fabric](decisions/views/frozen-machines-in-a-large-fabric.md)
- [Majority contact: relays, not gossip](decisions/views/majority-contact.md)
- [Naming cold starts](decisions/views/naming-cold-starts.md)
- [Native clients send datagrams, with passes](decisions/views/passes.md)
- [Rotating credentials](decisions/views/rotating-credentials.md)
- [Fabrics on machines that are far too slow](decisions/views/slow-fabrics.md)
- [Taking a fabric over](decisions/views/taking-over.md)
- [Agreeing on views with every peer as a voter](decisions/views/view-agreement.md)
- [Views after a blackout and a heal](decisions/views/views-after-a-blackout.md)

## Measurements

- [The baseline](measurements/baseline.md)
- [What a wake-up costs, once frames go direct](measurements/cheaper-rounds.md)
- [A round waits for memory](measurements/cold-rounds.md)
- [What trunks and the cache cost in CPU](measurements/cost-of-forwarding.md)
- [What the fixes up to `a75f23b4` cost](measurements/cost-of-the-fixes-to-a75f23b4.md)
- [What a request costs a lightly loaded peer](measurements/cost-of-waking.md)
- [Earlier runs on many machines](measurements/earlier-cluster-runs.md)
- [Earlier figures from one machine](measurements/earlier-figures.md)
- [Earlier simulated figures](measurements/earlier-simulations.md)
- [The twentieth on `0a195637`, beside `954cd35a`](measurements/figures-of-0a195637.md)
- [The main job on `42cdcdf4`, against `ef8cb30d`](measurements/figures-of-42cdcdf4.md)
- [The main job on `5edfcb11`, against the last release](measurements/figures-of-5edfcb11.md)
- [The twentieth on `b948a8a9`, beside `954cd35a`](measurements/figures-of-b948a8a9.md)
- [The twentieth on `fa8828e9`, beside `954cd35a`](measurements/figures-of-fa8828e9.md)
- [Figures of the first three releases](measurements/figures-of-the-first-three-releases.md)
- [Fitting Lanternway to 1,000 machines](measurements/fitting-1000-machines.md)
- [The five goals for datasets](measurements/five-goals-for-datasets.md)
- [Full size on an ordinary internet](measurements/full-size-on-an-ordinary-internet.md)
- [Headroom: 10,000 peers and a million roles](measurements/headroom.md)
- [Why proofs lapsed on 1,000 machines](measurements/lapsed-proofs.md)
- [Going from one machine to 1,000](measurements/many-machines.md)
- [What one command costs](measurements/one-command.md)
- [4,000 processes on one machine](measurements/one-machine.md)
- [Pauses and a cut, on a model of one-core hosts](measurements/pauses-and-cuts-on-one-core-hosts.md)
- [Upkeep that wakes nobody](measurements/quiet-datagrams.md)
- [Recovery on 280 machines of one core](measurements/recovery-on-280-machines.md)
- [Requests per core](measurements/requests-per-core.md)
- [Spinning disks under the main job](measurements/spinning-disks-under-the-main-job.md)
- [Why the tail rose in the storm](measurements/storm-tail.md)
- [The goals for moving data](measurements/the-goals-for-moving-data.md)
- [The live blackout](measurements/the-live-blackout.md)
- [The twentieth, by cause](measurements/the-twentieth-by-cause.md)
- [Wake-ups, packets and memory, counted](measurements/wake-ups-packets-and-memory.md)
- [What is left of a request](measurements/what-is-left-of-a-request.md)
- [What stands in the way in calm](measurements/what-stands-in-the-way-in-calm.md)
- [What the fixes since `020da4d` cost the main job](measurements/what-the-fixes-cost.md)
- [Where the time goes at full size](measurements/where-the-time-goes.md)
- [Years of churn, with the real planner](measurements/years-of-churn.md)

## Checks and reviews

- [A drain passed over a peer that was down](reviews/a-drain-passed-over-a-peer-that-was-down.md)
- [A late report undid a newer one](reviews/a-late-report-undid-a-newer-one.md)
- [A mirror's role and its fence (53891a1f, a1326dfc to c2d966df)](reviews/a-mirrors-role-and-its-fence.md)
- [A newcomer followed the manual](reviews/a-newcomer-followed-the-manual.md)
- [The changes of access and of the clients were tried](reviews/access-and-clients-were-tried.md)
- [Breaking the handover and the list of lost chunks](reviews/breaking-handovers-and-losses.md)
- [The tests that changed from `954cd35a` to `472cc44b`](reviews/changed-tests-of-472cc44b.md)
- [Changed tests, checkers and promises since `6f3395fd`](reviews/changed-tests-since-6f3395fd.md)
- [Changed tests, checkers and promises since `8bcc9870`](reviews/changed-tests-since-8bcc9870.md)
- [Changed tests, checkers and promises since `8eb16274`](reviews/changed-tests-since-8eb16274.md)
- [Checking dozes and rebuffs](reviews/checking-dozes-and-rebuffs.md)
- [Trying to break "sites before shares"](reviews/checking-sites-and-hosts.md)
- [Checking uplinks, quiet proofs and stand-ins](reviews/checking-uplinks-and-quiet-proofs.md)
- [Claimed addresses, names and take-overs were tried on real processes](reviews/claims-names-and-take-overs-were-tried.md)
- [What the fixes up to `936fb5a9` cost](reviews/cost-of-the-fixes-to-936fb5a9.md)
- [What the fixes up to `aed7510a` cost](reviews/cost-of-the-fixes-to-aed7510a.md)
- [Fetch and publish were tried](reviews/fetch-and-publish-were-tried.md)
- [Folders and orders were tried](reviews/folders-and-orders-were-tried.md)
- [The changes to the gateway and the catalog were tried](reviews/gateway-changes-were-tried.md)
- [What was late in the check of cefdae6a](reviews/late-in-the-check-of-cefdae6a.md)
- [Returning volumes and remembered take-overs (2179e8f0, 03b6047c)](reviews/late-volumes-and-take-overs-were-tried.md)
- [Mutating the rules of views](reviews/mutating-the-rules-of-views.md)
- [Odd origins were tried](reviews/odd-origins-were-tried.md)
- [The main job on `f2522a34`](reviews/ordinary-internet-on-f2522a34.md)
- [The outside check of `42cdcdf4`](reviews/outside-check-of-42cdcdf4.md)
- [The outside check of `a63ae0bb`](reviews/outside-check-of-a63ae0bb.md)
- [The outside check of `c39260df`](reviews/outside-check-of-c39260df.md)
- [The outside check of `e96d2df3`](reviews/outside-check-of-e96d2df3.md)
- [The promises, checked again on `c54aca23`](reviews/promises-checked-again-on-c54aca23.md)
- [Each promise, checked from outside](reviews/promises-checked-from-outside.md)
- [The promises, checked on `1bcf6e86`](reviews/promises-checked-on-1bcf6e86.md)
- [The promises, checked on `3b65d80d`](reviews/promises-checked-on-3b65d80d.md)
- [The promises, checked on `967bb1cf` and `6bb6d23d`](reviews/promises-checked-on-6bb6d23d.md)
- [The promises, checked on `7a1ddcdb`](reviews/promises-checked-on-7a1ddcdb.md)
- [The promises, checked on `1161d4ce` and `86b33daf`](reviews/promises-checked-on-86b33daf.md)
- [The promises, checked on `9e969d87`](reviews/promises-checked-on-9e969d87.md)
- [The promises, checked on `d23e178c`](reviews/promises-checked-on-d23e178c.md)
- [The promises, checked on `f97a3c99` and `f9a35029`](reviews/promises-checked-on-f9a35029.md)
- [The promises, checked on `3f238be4`](reviews/promises-of-3f238be4.md)
- [The reproductions, on `fdd721d0`](reviews/reproductions-on-fdd721d0.md)
- [Changed tests were reviewed](reviews/review-of-changed-tests.md)
- [A review of the checkers and fault tests since 020da4d](reviews/review-of-the-checkers.md)
- [The changes to roles were tried by someone who wrote none of them](reviews/role-changes-were-tried.md)
- [Roles, tried with two builds](reviews/roles-tried-with-two-builds.md)
- [Rollouts and rotations were tried](reviews/rollouts-and-rotations-were-tried.md)
- [Rules that no test guarded](reviews/rules-that-no-test-guarded.md)
- [Bugs that the simulator found](reviews/simulator-bugs.md)
- [Fixes of stamps, mirrors, tokens and roles were tried](reviews/stamps-mirrors-and-tokens-were-tried.md)
- [Stored types, origins, reads and versions were checked](reviews/stored-types-and-reads-were-checked.md)
- [The scenarios of strain on fresh seeds](reviews/strain-on-fresh-seeds.md)
- [16,000 fresh seeds on `fdccb5da`](reviews/sweep-of-fdccb5da.md)
- [The sweeps of `1bcf6e86`](reviews/sweeps-of-1bcf6e86.md)
- [The sweeps of `3d6cbb52`](reviews/sweeps-of-3d6cbb52.md)
- [The sweeps of `cf93f655`](reviews/sweeps-of-cf93f655.md)
- [The tests over several seeds, and three other changed tests](reviews/tests-over-several-seeds.md)
- [The tests that changed from `3d6cbb52` to `753044bd`](reviews/tests-that-changed-up-to-753044bd.md)
- [The tests that changed from `f2522a34` to `8b840311`](reviews/tests-that-changed-up-to-8b840311.md)
- [The tests that changed from `ec891fac` to `ca0804b5`](reviews/tests-that-changed-up-to-ca0804b5.md)
- [The catalog's guards were tried](reviews/the-catalogs-guards-were-tried.md)
- [Three failures of fresh seeds were traced](reviews/three-fresh-seeds-were-traced.md)
- [Two excuses in the checks of chunks](reviews/two-excuses-in-the-checks-of-chunks.md)
- [Two stalls, and the tests that changed since ef8cb30d](reviews/two-stalls-and-changed-tests.md)
- [Unnamed losses refused every publication](reviews/unnamed-losses-refused-publications.md)
- [The upgrade, growth, takedowns and clients were checked](reviews/upgrades-and-edges-were-checked.md)
- [Weakened tests, put back](reviews/weakened-tests-put-back.md)

## Bugs

### Access

- [A restore reopened what had been closed](bugs/access/a-restore-reopened-datasets.md)
- [A stranger's stamp asked a catalog's owner](bugs/access/a-strangers-stamp-asked-an-owner.md)
- [A token's file kept the old key](bugs/access/a-tokens-file-kept-the-old-key.md)
- [An idle mirror stayed public, and archives took credentials](bugs/access/an-idle-mirror-stayed-public.md)
- [Dead credentials opened other doors, and failed ones closed public data](bugs/access/dead-credentials-opened-doors.md)
- [Dot segments led past a proxy's rule](bugs/access/dots-passed-a-proxys-rule.md)
- [Leads about access, and what became of each](bugs/access/leads-about-access.md)
- [One address panicked a connection, and leaked its place](bugs/access/one-address-panicked-a-connection.md)
- [A gateway charged a request once, at its start](bugs/access/requests-were-charged-once.md)
- [Access to a dataset was judged by several weaker copies of one check](bugs/access/several-checks-of-access.md)

### Backups

- [A history was guessed from a view's number](bugs/backups/a-history-was-guessed-from-a-number.md)
- [A start that was killed at the wrong moment spent the boot record](bugs/backups/a-killed-start-spent-the-boot-record.md)
- [A lift passed a rightful fence](bugs/backups/a-lift-passed-a-rightful-fence.md)
- [A move left its source able to run](bugs/backups/a-move-left-its-source-runnable.md)
- [A resource remembered more than its role](bugs/backups/a-resource-remembered-more-than-its-role.md)
- [A restart overtook the order that waited for it](bugs/backups/a-restart-overtook-the-order.md)
- [A stray ended the sound peers](bugs/backups/a-stray-ended-the-sound-peers.md)
- [A stray that had lost its views undid a restore](bugs/backups/a-stray-without-views-undid-a-restore.md)
- [An empty folder followed a stray](bugs/backups/an-empty-folder-followed-a-stray.md)
- [A start that was never admitted spent the boot record](bugs/backups/an-unadmitted-start-spent-the-boot-record.md)
- [The manual's backup was empty for a host named `cache-eu`](bugs/backups/backup-left-out-hosts-named-cache.md)
- [The manual's backups of linked data folders were empty](bugs/backups/backups-of-linked-folders-were-empty.md)
- [The copy holds back, and not the original](bugs/backups/copies-hold-back.md)
- [Restores by earlier releases had no name](bugs/backups/earlier-restores-had-no-name.md)
- [A role's first effect passed for a forgotten one](bugs/backups/first-effect-passed-for-a-forgotten-one.md)
- [A restore took folders of two moments](bugs/backups/folders-of-two-moments.md)
- [Images forked the fabric within reach](bugs/backups/images-met-no-knock.md)
- [A restore waited for a peer that was up](bugs/backups/late-host-without-an-archive.md)
- [The marks of a restore and a move did not hold across releases](bugs/backups/marks-across-releases.md)
- [A folder of an abandoned history undid or wedged a restore](bugs/backups/old-folder-undid-a-restore.md)
- [Old folders evicted running peers when a cut healed](bugs/backups/old-folders-evicted-running-peers.md)
- [Pins got forgotten ids after an unmarked restore](bugs/backups/pin-ids-after-an-unmarked-restore.md)
- [A rehearsed restore voided the real peers' boot records](bugs/backups/rehearsal-voided-boot-records.md)
- [The service user could not read the mark of a restore](bugs/backups/restore-mark-was-unreadable.md)
- [After a restore, a version's number named other bytes](bugs/backups/restore-reused-a-datasets-numbers.md)
- [A restored fabric used its numbers again](bugs/backups/restore-reuses-numbers.md)
- [A restore still lost effects, stalled, or vouched for too much](bugs/backups/second-restore-reuses-numbers.md)
- [Folders that were left without `vacate` forked the fabric](bugs/backups/unvacated-folders-forked-the-fabric.md)

### Checks

- [A test killed a founder before its admission](bugs/checks/a-founder-was-killed-before-its-admission.md)
- [A holder that missed a chunk cost a quota nothing](bugs/checks/a-missed-share-of-a-quota.md)
- [A probation outlasted the simulator's audit](bugs/checks/a-probation-outlasted-the-audit.md)
- [A repeat paid nothing of a quota](bugs/checks/a-repeat-paid-nothing.md)
- [A repeated write awaited no receipt from a holder that had returned](bugs/checks/a-repeated-write-awaited-no-receipt.md)
- [A test lent its clock to every thread](bugs/checks/a-test-lent-its-clock-to-all-threads.md)
- [A witness's answer was judged as it left](bugs/checks/a-witness-was-judged-as-it-left.md)
- [Health said `degraded` while every role waited for an operator](bugs/checks/degraded-while-roles-wait.md)
- [A peer was called drained while it had the only copy](bugs/checks/drained-with-the-only-copy.md)
- [Eight draws of a saturated machine](bugs/checks/eight-draws-of-a-saturated-machine.md)
- [Reports passed what they had not checked](bugs/checks/excuses-as-narrow-as-their-reasons.md)
- [Two excuses were wider than their reasons](bugs/checks/excuses-wider-than-their-reasons.md)
- [Three failures named the wrong remedy](bugs/checks/failures-that-named-the-wrong-remedy.md)
- [False alarms of the checkers](bugs/checks/false-alarms.md)
- [A frozen watcher's report was fresh, and its receipts were not](bugs/checks/frozen-watcher-reports-young-receipts.md)
- [Two gaps in replay](bugs/checks/gaps-in-replay.md)
- [Three things that health missed](bugs/checks/health-missed-three-things.md)
- [`status` said `healthy` beside a peer that had started empty](bugs/checks/healthy-beside-an-empty-peer.md)
- [`healthy`, though all roles refused their calls](bugs/checks/healthy-beside-blocked-roles.md)
- [Health said `healthy` while a holder lacked chunks](bugs/checks/healthy-too-soon.md)
- [Repair "stalled" while bodies came twelve times as fast as they had to](bugs/checks/late-copies-overtook-repair.md)
- [A test judged one draw of a lossy line](bugs/checks/one-draw-of-a-lossy-line.md)
- [One loss counted twice](bugs/checks/one-loss-counted-twice.md)
- [The page and the timeline said things that were not so](bugs/checks/page-and-timeline-misled.md)
- [The page showed an old list of datasets](bugs/checks/page-showed-an-old-list-of-datasets.md)
- [Runs passed with nothing measured](bugs/checks/passed-with-nothing-measured.md)
- [Reports that left out a wait, a disk or a site](bugs/checks/reports-that-left-out-a-wait-or-a-disk.md)
- [Crashes, stuck calls and dead faults passed](bugs/checks/runs-that-passed-wrongly.md)
- [A workload's check was skipped in silence](bugs/checks/skipped-workload-checks.md)
- [A slight fault excused everything](bugs/checks/slight-faults-excused-everything.md)
- [Tests that failed beside each other](bugs/checks/tests-beside-each-other.md)
- [Tests that leaned on time](bugs/checks/tests-that-leaned-on-time.md)
- [Untrue exit codes and counts](bugs/checks/untrue-exit-codes-and-counts.md)
- [Two verdicts were too quick, and `run` had none for leavers](bugs/checks/verdicts-that-were-too-quick.md)
- [A peer that had slept gave its old verdict](bugs/checks/woken-peer-gave-its-old-verdict.md)
- [Writes on a full line](bugs/checks/writes-on-a-full-line.md)

### Clients

- [A client kept to a starved gateway](bugs/clients/a-client-kept-to-a-starved-gateway.md)
- [`--dir` lost to the environment, and a drop hit another fabric](bugs/clients/a-flag-lost-to-the-environment.md)
- [The hold on a caller's chunks renewed itself](bugs/clients/a-hold-renewed-itself.md)
- [A fetch's note went with its file, and five more faults of clients](bugs/clients/a-note-went-with-its-file.md)
- [A publication held the stop of a whole fabric](bugs/clients/a-publication-held-a-stop.md)
- [A refusal outlasted its flood](bugs/clients/a-refusal-outlasted-its-flood.md)
- [A stop counted idle time against a new request](bugs/clients/a-stop-counted-idle-time.md)
- [A stop cut slow publications](bugs/clients/a-stop-cut-slow-publications.md)
- [A stop cut clients that moved, and waited for one that had left](bugs/clients/a-stop-misjudged-its-clients.md)
- [An early hangup ended a host's peers](bugs/clients/an-early-hangup-ended-a-hosts-peers.md)
- [Clients' links held memory without bound](bugs/clients/clients-links-held-unbounded-memory.md)
- [One client starved a capped peer's replication](bugs/clients/clients-share-a-cap.md)
- [Clients took all of a peer's links, or its visits](bugs/clients/clients-took-links-and-visits.md)
- [A dated copy of credentials started a peer's twin](bugs/clients/copied-credentials-started-a-twin.md)
- [A resumed download never got its bytes or the cause](bugs/clients/download-never-told-the-cause.md)
- [A file's transfer was silent for 32 s](bugs/clients/file-silent-for-30-s.md)
- [The Python client gave a final error for a call that then ran](bugs/clients/final-error-for-a-call-that-ran.md)
- [The first peer of a single host had no seed](bugs/clients/first-peer-had-no-seed.md)
- [fsspec read two versions, and other readers got answers of our own](bugs/clients/fsspec-read-two-versions.md)
- [`get -o /dev/stdout >> log` replaced the log](bugs/clients/get-replaced-a-redirected-file.md)
- [`host` gave all its peers one port for S3](bugs/clients/host-gave-all-peers-one-port-for-s3.md)
- [Commands looked names up in an old view](bugs/clients/names-looked-up-in-an-old-view.md)
- [One client took all of a gateway's connections or memory](bugs/clients/one-client-took-a-gateway.md)
- [The peers of `up` and `host` each took the whole machine's memory](bugs/clients/peers-share-no-memory.md)
- [The Python client took a proxy's answer for final](bugs/clients/proxy-answer-taken-for-final.md)
- [The Python client returned a proxy's page as a file](bugs/clients/python-checks-every-byte.md)
- [Python's errors misled](bugs/clients/python-errors-misled.md)
- [A read-only method heeded its key](bugs/clients/read-heeded-its-key.md)
- [Lanternway's relay completed a transfer that was not on disk](bugs/clients/relay-completed-before-syncing.md)
- [A removal cut off transfers that moved](bugs/clients/removal-cut-moving-transfers.md)
- [A rotation that replaced nothing, and secrets in logs](bugs/clients/rotations-and-secrets.md)
- [A fabric that had shrunk to one peer could not be upgraded](bugs/clients/shrunk-fabrics-could-not-be-upgraded.md)
- [Single files were stored and fetched wrong](bugs/clients/single-files-were-stored-wrong.md)
- [Small requests with large answers took memory without bound](bugs/clients/small-requests-took-unbounded-memory.md)
- [Stalled uploads kept other clients out](bugs/clients/stalled-uploads-kept-others-out.md)
- [`status` missed peers that had the old tokens](bugs/clients/status-missed-old-tokens.md)
- [The stock `selvedge call` sent a read of a user's role as a write](bugs/clients/stock-call-sent-a-read-as-a-write.md)
- [SIGTERM cut off transfers that moved](bugs/clients/stop-cut-moving-transfers.md)
- [A client sent its token to a removed peer](bugs/clients/token-sent-to-a-removed-peer.md)
- [A transfer was refused for the line that it filled itself](bugs/clients/transfers-refused-themselves.md)

### Datasets

- [A cache sent a whole file for each range](bugs/datasets/a-cache-sent-all-for-each-range.md)
- [A commit was told an outcome that it did not have](bugs/datasets/a-commit-had-two-outcomes.md)
- [A fast clock kept a dataset's change young](bugs/datasets/a-fast-clock-kept-a-change-young.md)
- [A fetch followed the link that the one before it had made](bugs/datasets/a-fetch-followed-its-own-link.md)
- [A fetched name changed its kind](bugs/datasets/a-fetched-name-changed-its-kind.md)
- [A late untag undid a later tag](bugs/datasets/a-late-untag-undid-a-later-tag.md)
- [A leftover passed for an edit](bugs/datasets/a-leftover-passed-for-an-edit.md)
- [A mirror that fetches on a miss got stuck](bugs/datasets/a-mirror-that-fetches-on-a-miss-got-stuck.md)
- [A mirror's orders waited for its next commit](bugs/datasets/a-mirrors-orders-waited-for-a-commit.md)
- [A mirror's run had no end, and forgot what it had learnt](bugs/datasets/a-mirrors-run-had-no-end.md)
- [A miss was taken for an absence](bugs/datasets/a-miss-taken-for-an-absence.md)
- [Python could not read large files with a named token](bugs/datasets/a-named-token-got-no-lists.md)
- [A notice passed for a listing, and odd files for notices](bugs/datasets/a-notice-passed-for-a-listing.md)
- [A pin had no payer, or the wrong one](bugs/datasets/a-pin-had-no-payer.md)
- [A reader of an on-miss mirror took any delay for an outage](bugs/datasets/a-reader-took-any-delay-for-an-outage.md)
- [A resumed download of `latest` joined two versions](bugs/datasets/a-resumed-latest-was-spliced.md)
- [A retired version read as zeros](bugs/datasets/a-retired-version-read-as-zeros.md)
- [A file that was being saved was left out](bugs/datasets/a-saved-file-was-left-out.md)
- [Python fell silent while it read a file again](bugs/datasets/a-second-reading-was-silent.md)
- [A setting ignored its key](bugs/datasets/a-setting-ignored-its-key.md)
- [A number that a restore had skipped could be retired](bugs/datasets/a-skipped-number-was-retired.md)
- [A suspended fetch failed](bugs/datasets/a-suspended-fetch-failed.md)
- [A swapped folder was published empty](bugs/datasets/a-swapped-folder-was-published-empty.md)
- [A tag passed for a number, and `latest` led to a retired version](bugs/datasets/a-tag-passed-for-a-number.md)
- [A token holder renewed the strangers' copy in a cache](bugs/datasets/a-token-holder-renewed-a-strangers-copy.md)
- [A version was no tree that had existed](bugs/datasets/a-version-was-no-tree-that-existed.md)
- [A watch hid its gaps](bugs/datasets/a-watch-hid-its-gaps.md)
- [A guess was shown as a version's added bytes](bugs/datasets/added-bytes-were-a-guess.md)
- [A full fabric's advice destroyed datasets](bugs/datasets/advice-destroyed-datasets.md)
- [All text was called UTF-8](bugs/datasets/all-text-was-called-utf-8.md)
- [An empty or unchanged tree retired a dataset's history](bugs/datasets/an-empty-tree-retired-everything.md)
- [Work at an origin had no owner and no budget](bugs/datasets/an-origin-had-no-budget.md)
- [Caches kept taken-down chunks for a year](bugs/datasets/caches-kept-chunks-for-a-year.md)
- [Clients that work against nginx or Amazon failed here](bugs/datasets/clients-of-nginx-and-amazon.md)
- [Commands denied changes that they had made](bugs/datasets/commands-denied-their-changes.md)
- [A commit acted long after its publisher had gone](bugs/datasets/commit-outlasted-its-publisher.md)
- [The catalog believed any commit](bugs/datasets/commit-was-believed.md)
- [Commits stopped at size, and at a hole](bugs/datasets/commits-stopped-at-size.md)
- [Commits waited for confirmations of the view](bugs/datasets/commits-waited-for-confirmations.md)
- [Crawlers under other names, and behind caches](bugs/datasets/crawlers-under-other-names.md)
- [A path's date did not rise with its bytes](bugs/datasets/dates-did-not-rise.md)
- [A fast clock left a dataset's dates in the future](bugs/datasets/dates-stayed-in-the-future.md)
- [A fetch changed what it had not judged](bugs/datasets/fetch-changed-what-it-had-not-judged.md)
- [A fetch destroyed edits](bugs/datasets/fetch-destroyed-edits.md)
- [A fetch missed the takedown of a file that it was done with](bugs/datasets/fetch-missed-a-late-takedown.md)
- [A fetch took one page for the whole folder](bugs/datasets/fetch-took-a-page-for-its-folder.md)
- [Fetches synced nothing](bugs/datasets/fetches-synced-nothing.md)
- [Five slips of datasets and clients](bugs/datasets/five-slips-of-datasets-and-clients.md)
- [Four faults of `dataset fetch` and `ls`](bugs/datasets/four-faults-of-fetch-and-ls.md)
- [A hangup left a draft, and a refusal named the wrong cause](bugs/datasets/hangup-left-a-draft.md)
- [An upload that a proxy had held was published](bugs/datasets/held-upload-was-published.md)
- [`keep` retired the good version for a stray file, or for an older tree](bugs/datasets/keep-retired-for-an-unsound-successor.md)
- [`latest` only redirects](bugs/datasets/latest-only-redirects.md)
- [`wget -N` missed that `latest` had gone back](bugs/datasets/latest-went-back-unseen.md)
- [Leave to shrink outlived its order](bugs/datasets/leave-to-shrink-outlived-its-order.md)
- [Lists did not follow links](bugs/datasets/lists-did-not-follow-links.md)
- [The manual's `aws s3 sync` left a mixed copy](bugs/datasets/manuals-sync-left-a-mixed-copy.md)
- [A mapped file was published torn](bugs/datasets/mapped-file-was-published-torn.md)
- [Mirrors took a page for a whole folder](bugs/datasets/mirrors-took-a-page-for-a-folder.md)
- [One answer rested on two reads of the catalog](bugs/datasets/one-answer-from-two-reads.md)
- [One answer of an origin passed for proof](bugs/datasets/one-answer-of-an-origin-passed-for-proof.md)
- [One catalog hid all datasets](bugs/datasets/one-catalog-hid-all-datasets.md)
- [The fetch of one file did not resume](bugs/datasets/one-file-did-not-resume.md)
- [Pages, editions and copies that passed for the origin's](bugs/datasets/pages-and-editions-that-passed.md)
- [pip took a page for a whole folder](bugs/datasets/pip-took-a-page-for-a-folder.md)
- [Python could not tell a slow gateway from a hung one](bugs/datasets/python-could-not-tell-slow-from-hung.md)
- [Python's `publish` never ended](bugs/datasets/python-published-for-ever.md)
- [Python's ranges of datasets were unchecked](bugs/datasets/python-ranges-were-unchecked.md)
- [Python took names for text](bugs/datasets/python-took-names-for-text.md)
- [Quotas were wrong in both directions](bugs/datasets/quotas-were-guessed.md)
- [rclone emptied a mirror when a fault came amid its crawl](bugs/datasets/rclone-emptied-a-mirror-amid-a-crawl.md)
- [Reading threads kept their heaps](bugs/datasets/reading-threads-kept-their-heaps.md)
- [A retired version listed as empty](bugs/datasets/retired-version-listed-as-empty.md)
- [A role could not publish once its catalog's pin was dropped](bugs/datasets/role-kept-a-dropped-pin.md)
- [S3's `latest/` was wrong behind nginx](bugs/datasets/s3-latest-behind-nginx.md)
- [S3's `latest/` mixed versions, and lagged](bugs/datasets/s3-latest-mixed-versions.md)
- [s3fs walked an empty `latest/`](bugs/datasets/s3fs-walked-an-empty-latest.md)
- [Sound archives were refused](bugs/datasets/sound-archives-were-refused.md)
- [A takedown's record led to the file's parts](bugs/datasets/takedowns-record-led-to-the-parts.md)
- [Three gaps in the guards of a publication](bugs/datasets/three-gaps-in-the-guards-of-a-publication.md)
- [Three small mismatches of S3 and Python](bugs/datasets/three-small-mismatches.md)
- [A fetch's unfinished files filled the disk](bugs/datasets/unfinished-files-filled-the-disk.md)
- [A dataset's used bytes were too low after a race](bugs/datasets/used-bytes-were-too-low.md)
- [wget copied nothing from a link to a folder](bugs/datasets/wget-copied-nothing-from-a-link.md)
- [wget copied part of a version, and links gave other files](bugs/datasets/wget-copied-part-of-a-version.md)
- [Wrong guesses of further pages](bugs/datasets/wrong-guesses-of-further-pages.md)

### Deletion

- [A dead proposer's removal waited for the grace time](bugs/deletion/a-dead-proposers-removal-waited.md)
- [A chunk was acknowledged after its takedown](bugs/deletion/acknowledged-after-its-takedown.md)
- [Caches and long downloads served what was withdrawn](bugs/deletion/caches-served-what-was-withdrawn.md)
- [Chunks were withheld after 1,024 takedowns](bugs/deletion/chunks-withheld-after-takedowns.md)
- [Native clients missed takedowns](bugs/deletion/clients-missed-takedowns.md)
- [Copies were moved together for no cause](bugs/deletion/copies-were-moved-together.md)
- [A drain went round a disk that was full for a moment](bugs/deletion/drain-went-round-a-brief-full-disk.md)
- [A drop evicted every full peer](bugs/deletion/drop-evicted-full-peers.md)
- [A call that had changed pins said that it was undone](bugs/deletion/failed-call-had-changed-pins.md)
- [An idle journal kept files with bytes that were taken down](bugs/deletion/idle-journal-keeps-old-files.md)
- [A lost chunk that was stored again could be freed under a live pin](bugs/deletion/mended-chunk-lost-its-pins.md)
- [A peer whose address changed was marked down](bugs/deletion/moved-peer-was-marked-down.md)
- [An older peer answered for a pin from its own view](bugs/deletion/old-peer-answered-for-a-pin.md)
- [One host had the only copies of new chunks](bugs/deletion/one-host-had-the-only-copies.md)
- [A role's pin fence ended with its last pin](bugs/deletion/pin-fence-ended-with-the-last-pin.md)
- [A pin came to rest on an index alone](bugs/deletion/pin-rested-on-an-index.md)
- [A flood cost the other programs at its address](bugs/deletion/programs-at-one-address.md)
- [A refused drop struck the next pin](bugs/deletion/refused-drop-struck-the-next-pin.md)
- [A dead peer's removal waited for the grace time](bugs/deletion/removal-waited-for-a-dead-peer.md)
- [A slot's quorum waited for a laggard](bugs/deletion/return-waited-for-a-laggard.md)
- [Small peers made a roomy fabric full](bugs/deletion/sizes-beside-peers-without.md)
- [A takedown left bytes on disk](bugs/deletion/takedown-left-bytes.md)
- [A file's takedown missed parts, or never ended](bugs/deletion/takedown-of-a-file-missed-parts.md)
- [A takedown took two deadlines](bugs/deletion/takedown-took-two-deadlines.md)
- [Many takedowns stalled a start with a full cache](bugs/deletion/takedowns-stalled-a-start-with-a-cache.md)
- [Taken-down bytes stayed in a journal that a start had skipped](bugs/deletion/taken-down-bytes-in-a-skipped-file.md)
- [Third copies went round for ever](bugs/deletion/third-copies-went-round.md)
- [A write was acknowledged under a dropped pin](bugs/deletion/write-acknowledged-after-a-drop.md)

### Full disks

- [A checker forgot the room for new pins](bugs/full-disks/a-checker-forgot-the-room-for-new-pins.md)
- [A full role cost its holders their slots](bugs/full-disks/a-full-role-cost-its-holders-their-slots.md)
- [A checkpoint that was all but written began again, past the peer's size](bugs/full-disks/checkpoint-began-again-at-its-end.md)
- [A checkpoint filled one disk of a pool](bugs/full-disks/checkpoint-filled-one-disk-of-a-pool.md)
- [A full peer that was killed in a checkpoint could never make another](bugs/full-disks/checkpoints-cut-short-on-a-full-disk.md)
- [Copies of roles filled a disk for good](bugs/full-disks/copies-filled-the-role-journal.md)
- [A folder just under its size passed it, or never shrank](bugs/full-disks/folders-just-under-their-size.md)
- [A full fabric freed no retired version](bugs/full-disks/freeing-needed-what-it-frees.md)
- [A full disk never recovered from read errors](bugs/full-disks/full-disk-never-recovers-from-read-errors.md)
- [A holder that could write nothing handed nothing over](bugs/full-disks/full-holder-hands-nothing-over.md)
- [Missing holders that returned full were never taken back](bugs/full-disks/full-holders-never-taken-back.md)
- [`host` could not start on a full disk](bugs/full-disks/host-could-not-start-on-a-full-disk.md)
- [Without a size, a full peer's copy of a large role waited](bugs/full-disks/large-copy-waited-without-a-size.md)
- [A move onto two full holders ignored new peers](bugs/full-disks/move-to-two-full-holders-ignored-new-peers.md)
- [Names left more room than role records](bugs/full-disks/names-left-more-room-than-role-records.md)
- [A replacement filled the new peer past its share](bugs/full-disks/newcomer-filled-past-its-share.md)
- [A peer with a lowered size kept its deleted roles](bugs/full-disks/no-room-to-shrink-roles.md)
- [One role took the room that all had to grow](bugs/full-disks/one-role-took-the-room-of-all.md)
- [A peer over its size reported free space](bugs/full-disks/peer-over-its-size-reported-free-space.md)
- [A recovery filled the fabric with dropped data](bugs/full-disks/recovery-filled-the-fabric.md)
- [A recovery stopped at a pin that it had freed](bugs/full-disks/recovery-stopped-at-a-dropped-pin.md)
- [A refused copy kept a small holder from hearing of a deletion](bugs/full-disks/refused-copy-hid-a-deletion.md)
- [A replaced disk in a full fabric never got its last chunks](bugs/full-disks/repair-stopped-before-writes-did.md)
- [Role journals that could not shrink](bugs/full-disks/role-journals-that-could-not-shrink.md)
- [Roles refused calls in a full fabric](bugs/full-disks/roles-refused-in-a-full-fabric.md)
- [A slot was moved for ever onto a peer that it did not fit](bugs/full-disks/slot-moved-for-ever-onto-a-small-peer.md)
- [Slots go round a fabric that roles have filled](bugs/full-disks/slots-went-round-a-fabric-full-of-roles.md)
- [A stand-in that is too small was filled and emptied again and again](bugs/full-disks/small-stand-in-filled-again-and-again.md)
- [A volume that stayed full ran out of spare files](bugs/full-disks/spare-files-ran-out.md)
- [Peers that started on a full disk served nothing](bugs/full-disks/start-on-a-full-disk.md)
- [`status` hid that writes were refused](bugs/full-disks/status-hid-refused-writes.md)
- [Two full holders kept a slot incomplete](bugs/full-disks/two-full-holders-kept-a-slot-incomplete.md)
- [Uneven sites filled early](bugs/full-disks/uneven-sites-filled-early.md)
- [A fabric that filled on mergerfs did not return from a restart](bugs/full-disks/volumes-that-make-no-files.md)
- [Pins and roles used up the reserve](bugs/full-disks/writers-eat-the-reserve.md)

### Network

- [A busy peer's lag never wore off](bugs/network/a-busy-peers-lag-never-wore-off.md)
- [A confirmation of the view never gained priority](bugs/network/a-confirmation-never-gained-priority.md)
- [A healed cut kept small packets](bugs/network/a-healed-cut-kept-small-packets.md)
- [A healed cut swamped its hosts](bugs/network/a-healed-cut-swamped-its-hosts.md)
- [A home's late start renewed a read's 10 s](bugs/network/a-homes-late-start-renewed-a-read.md)
- [A pause passed for a shortage](bugs/network/a-pause-passed-for-a-shortage.md)
- [A read of very late holders never gained priority](bugs/network/a-read-never-gained-priority.md)
- [A read that had lost its source ran out of time in a moving queue](bugs/network/a-read-that-lost-its-source-ran-out-of-time.md)
- [A read waited for a hedge that was over](bugs/network/a-read-waited-for-a-hedge-that-was-over.md)
- [A recovery queued a flood](bugs/network/a-recovery-queued-a-flood.md)
- [A returned site got small packets](bugs/network/a-returned-site-got-small-packets.md)
- [A robbed host refused its own requests](bugs/network/a-robbed-host-refused-its-own-requests.md)
- [A slow card seemed to hold megabytes](bugs/network/a-slow-card-seemed-to-hold-megabytes.md)
- [Cuts were taken for throttled UDP, and a refill crawled](bugs/network/cuts-taken-for-throttled-udp.md)
- [Under an emulator, nothing said what was missing](bugs/network/emulators-lack-socket-options.md)
- [A client gave up while its first view arrived](bugs/network/first-view-on-a-slow-line.md)
- [Handshakes silenced a returning site](bugs/network/handshakes-silenced-a-returning-site.md)
- [Homes passed on stale decisions](bugs/network/homes-passed-on-stale-decisions.md)
- [Hopeless calls took every retry](bugs/network/hopeless-calls-took-every-retry.md)
- [Idle peers of a full machine seemed prompt](bugs/network/idle-peers-of-a-full-machine-seemed-prompt.md)
- [A peer flapped where large packets vanish](bugs/network/large-packets-vanished.md)
- [A link stayed on throttled UDP](bugs/network/link-stayed-on-throttled-udp.md)
- [One lost keepalive broke a link](bugs/network/lost-keepalive-broke-a-link.md)
- [A mesh was set up again from an old view](bugs/network/mesh-set-up-from-an-old-view.md)
- [No detour led to a voter that was down](bugs/network/no-detour-to-a-voter-that-is-down.md)
- [A peer panicked at its first link on all but the newest kernels](bugs/network/older-kernels-panicked-a-peer.md)
- [Peers stayed out because nobody dialled them](bugs/network/peers-that-nobody-dialled.md)
- [Reads gave up while their chunks waited on a shared trunk](bugs/network/reads-gave-up-behind-a-shared-trunk.md)
- [Reads gave up in a queue that moved](bugs/network/reads-gave-up-in-a-moving-queue.md)
- [Questions for receipts kept a slow host behind](bugs/network/receipts-kept-a-slow-host-behind.md)
- [Relays knew only listed addresses](bugs/network/relays-knew-only-listed-addresses.md)
- [Repair's own bursts excused the queue that it met](bugs/network/repair-excused-its-own-queue.md)
- [Repair remembered a shorter route](bugs/network/repair-remembered-a-shorter-route.md)
- [Repair took a standing queue for the distance](bugs/network/repair-took-a-standing-queue-for-distance.md)
- [Silence passed for a full line](bugs/network/silence-passed-for-a-full-line.md)
- [Small writes clogged a new client's line](bugs/network/small-writes-clogged-a-new-clients-line.md)
- [A stray datagram panicked a dev build](bugs/network/stray-datagram-panics-a-dev-build.md)
- [Thin lines passed for busy hosts](bugs/network/thin-lines-passed-for-busy-hosts.md)
- [Two causes that misled](bugs/network/two-causes-that-misled.md)
- [Two clients shared a UDP port](bugs/network/two-clients-shared-a-port.md)
- [Two moments in a queue renewed a read's 10 s](bugs/network/two-moments-in-a-queue-renewed-a-read.md)
- [Votes strained their proposer](bugs/network/votes-strained-their-proposer.md)
- [Delay that wanders throttles a link](bugs/network/wandering-delay-throttles-a-link.md)
- [Where slow chunks waited](bugs/network/where-slow-chunks-waited.md)
- [Writes failed on a line that still delivered](bugs/network/writes-failed-on-a-line-that-delivered.md)
- [Writes waited for a holder on a thin line](bugs/network/writes-waited-for-a-thin-holder.md)

### Operators

- [Hosts could not always reach the finished release](bugs/operators/hosts-missed-the-finished-release.md)
- [Rollouts decided by silence, and by old flags](bugs/operators/rollouts-decided-by-silence.md)
- [Steps that can't be undone were taken on trust](bugs/operators/steps-taken-on-trust.md)
- [Tools showed zeros and green where they knew nothing](bugs/operators/zeros-for-the-unknown.md)

### Orders

- [A frozen pair acted late](bugs/orders/a-frozen-pair-acted-late.md)
- [What a late volume had vanished under `healthy`](bugs/orders/a-given-up-volume-came-back.md)
- [A late body made a change young](bugs/orders/a-late-body-made-a-change-young.md)
- [A sender's last word can always be late](bugs/orders/a-senders-last-word.md)
- [A sleep ended a declared loss](bugs/orders/a-sleep-ended-a-declared-loss.md)
- [A wall clock aged publications' keys](bugs/orders/a-wall-clock-aged-publications-keys.md)
- [A gateway that woke acted late](bugs/orders/a-woken-gateway-acted-late.md)
- [An acceptance covered new copies](bugs/orders/an-acceptance-covered-new-copies.md)
- [An accepted loss came back](bugs/orders/an-accepted-loss-came-back.md)
- [An order gave up late volumes](bugs/orders/an-order-gave-up-late-volumes.md)
- [An order looked like a refill](bugs/orders/an-order-looked-like-a-refill.md)
- [An order was met by a past view](bugs/orders/an-order-met-by-a-past-view.md)
- [Any view passed for a repeated `declare-lost`](bugs/orders/any-view-passed-for-a-loss.md)
- [An effect was applied twice after two holders were declared lost](bugs/orders/effect-applied-twice-after-orders.md)
- [Frozen peers carried out orders that had been given up](bugs/orders/frozen-peers-carried-old-orders.md)
- [Changes that were given up became young again](bugs/orders/given-up-changes-were-made-young.md)
- [A quorum that was lowered for a lost peer missed that peer's vote](bugs/orders/lowered-quorum-met-a-returned-peer.md)
- [A named peer and one later loss gave 404](bugs/orders/named-peer-and-a-later-loss.md)
- [A named peer acknowledged a write in its old epoch](bugs/orders/named-peer-answers-in-its-old-epoch.md)
- [An old `declare-lost` gave up what the peer stored later](bugs/orders/old-order-covers-later-chunks.md)
- [One `declare-lost` did not end the wait](bugs/orders/one-order-did-not-end-the-wait.md)
- [An order came back after its reversal](bugs/orders/order-came-back-after-its-reversal.md)
- [An order that waited covered a later restart with a boot record](bugs/orders/order-covered-a-trusted-restart.md)
- [Naming two dead holders gave up the survivor too](bugs/orders/order-gives-up-the-survivor.md)
- [One `declare-lost` was carried out twice, or not at all](bugs/orders/order-was-carried-out-twice.md)
- [Orders outlived their callers](bugs/orders/orders-outlived-their-callers.md)
- [Orders that outlived their callers](bugs/orders/orders-that-outlived-their-callers.md)
- [An order's view left out a voter that it had counted](bugs/orders/orders-view-left-a-voter-out.md)
- [A publication's key gave wrong answers](bugs/orders/publication-keys-gave-wrong-answers.md)
- [Removal shut out an only copy](bugs/orders/removal-shut-out-an-only-copy.md)
- [Requests that their senders gave up](bugs/orders/requests-that-their-senders-gave-up.md)
- [A restore used a dataset's revisions again](bugs/orders/restore-reused-revisions.md)
- [A stalled link made a `declare-lost` seem newer than it was](bugs/orders/stalled-order-was-dated-late.md)
- [Undated changes acted late, and orders ignored their keys](bugs/orders/undated-changes-acted-late.md)
- [An order that waited gave up what was lost meanwhile](bugs/orders/waiting-order-covered-a-later-loss.md)

### Repair

- [A leaver skipped the only copy](bugs/repair/a-leaver-skipped-the-only-copy.md)
- [Listing the trusted slots took much of a core in a mass move](bugs/repair/a-lookup-for-each-trusted-slot.md)
- [A move voided a trusted holder's word](bugs/repair/a-move-voided-a-holders-word.md)
- [A peer never settled](bugs/repair/a-peer-never-settled.md)
- [A record waited for bodies](bugs/repair/a-record-waited-for-bodies.md)
- [A recount left a list of cells that were gone](bugs/repair/a-recount-left-a-list-of-cells-that-were-gone.md)
- [A refill crawled beside a busy processor](bugs/repair/a-refill-crawled-beside-a-busy-processor.md)
- [A remade index left nobody sure](bugs/repair/a-remade-index-left-nobody-sure.md)
- [A removed peer had the only copy](bugs/repair/a-removed-peer-had-the-only-copy.md)
- [A returning peer deleted its data, and fetched it again](bugs/repair/a-returning-peer-deleted-its-data.md)
- [An orderly stop vouched for a segment that had since been cut short](bugs/repair/a-stop-vouched-for-a-shorter-segment.md)
- [A storm of index reads](bugs/repair/a-storm-of-index-reads.md)
- [A third copy waited for a peer without memory](bugs/repair/a-third-copy-waited-for-memory.md)
- [An order came before the detector](bugs/repair/an-order-came-before-the-detector.md)
- [An unreadable index counted as a loss](bugs/repair/an-unreadable-index-counted-as-a-loss.md)
- [Audits brought given-up names back](bugs/repair/audits-brought-given-up-names-back.md)
- [A crash made a holder unsure of what it never had](bugs/repair/crash-makes-a-holder-unsure.md)
- [Dead disks can't list their names](bugs/repair/dead-disks-cannot-list-names.md)
- [Compaction never began, or never ended](bugs/repair/dead-space-was-misjudged.md)
- [One failed sync of a marker was retried in vain](bugs/repair/failed-sync-of-a-marker-was-retried-in-vain.md)
- [A failing disk was passed over, and dropped the only copy](bugs/repair/failing-disk-passed-over.md)
- [Four ways past the wait for a joiner](bugs/repair/four-ways-past-the-wait-for-a-joiner.md)
- [On two hosts, one disk with hung syncs failed every chunk write](bugs/repair/hung-chunk-syncs-went-unseen.md)
- [Mended damage counted at the next start](bugs/repair/mended-damage-counted-at-the-next-start.md)
- [One holder acknowledged writes alone](bugs/repair/one-holder-acknowledges-alone.md)
- [The page cache vouched for a bad sector](bugs/repair/page-cache-vouched-for-a-bad-sector.md)
- [A process that ended while it loaded its disk left a false boot record](bugs/repair/record-of-an-unread-journal.md)
- [A record of catching up outlived its segments](bugs/repair/record-outlives-its-segments.md)
- [A disk that was refilled long ago became blank again](bugs/repair/refilled-disk-is-blank-again.md)
- [A disk that came back as a new mount stayed unreadable](bugs/repair/remounted-disk-stayed-unreadable.md)
- [A refill kept to one source after the other had been silent](bugs/repair/repair-forgot-a-silent-source.md)
- [Repair never started during restarts or a stream of orders](bugs/repair/repair-never-started.md)
- [A holder that was taken back stayed blank](bugs/repair/returned-holder-stays-blank.md)
- [Roles waited for bodies](bugs/repair/roles-waited-for-bodies.md)
- [A rollback just as another holder skipped a file](bugs/repair/rollback-as-a-file-is-skipped.md)
- [Rot in an unfinished write held a move for hours](bugs/repair/rotten-orphan-holds-its-move.md)
- [A reused segment number stalled a slot](bugs/repair/segment-numbers-used-again.md)
- [A shift after an order left a chunk on one disk](bugs/repair/shift-dropped-a-second-copy.md)
- [A skipped journal file that came back hid later records](bugs/repair/skipped-file-hides-later-records.md)
- [A start gave up its role journal for a copy that was only in memory](bugs/repair/spared-on-a-copy-in-memory.md)
- [One read on a stalled pool stopped the event loop](bugs/repair/stalled-pool-stopped-the-event-loop.md)
- [The stored grace clocks ran early](bugs/repair/stored-clocks-ran-early.md)
- [A copy that took a running peer's path got no writes](bugs/repair/swapped-folder-got-no-writes.md)
- [A third copy waited for a joiner that had died](bugs/repair/third-copy-waited-for-a-dead-joiner.md)
- [Two lost disks gave 404](bugs/repair/two-lost-disks-gave-404.md)
- [Two unseen rollbacks](bugs/repair/two-unseen-rollbacks.md)
- [A start that skipped an unreadable file denied its chunks](bugs/repair/unreadable-file-denied.md)

### Roles

- [One bad shelf ended a peer](bugs/roles/a-bad-shelf-ended-the-peer.md)
- [An async call waited for the memory that its replies held](bugs/roles/a-call-waited-for-its-own-replies.md)
- [A timer that an old build had cancelled was tried again](bugs/roles/a-cancelled-timer-was-tried-again.md)
- [One read with a foreign argument restarted a peer](bugs/roles/a-foreign-argument-restarted-a-peer.md)
- [A method that ran away undid a stop](bugs/roles/a-runaway-undid-a-stop.md)
- [A slow read copies its role on the replicas](bugs/roles/a-slow-read-copies-its-role.md)
- [A stamped read did not wait for an async call](bugs/roles/a-stamped-read-missed-async-calls.md)
- [A step that only looked counted as a write, and its timer was dropped](bugs/roles/a-step-that-looked-counted-as-written.md)
- [A timer outlived its own cancellation](bugs/roles/a-timer-outlived-its-own-cancellation.md)
- [A `Value` rounded wide integers](bugs/roles/a-value-rounded-wide-integers.md)
- [JSON that a role had accepted failed any migration](bugs/roles/accepted-json-failed-migrations.md)
- [A limit on addresses aborted peers](bugs/roles/address-limit-aborted-peers.md)
- [An old build rewrote what it could not understand](bugs/roles/an-old-build-rewrote-foreign-values.md)
- [Calls at one instant overflowed a rate](bugs/roles/calls-at-one-instant-overflowed-a-rate.md)
- [A deposed owner denied a deletion or a method](bugs/roles/calls-denied-by-a-deposed-owner.md)
- [Calls overtook an `on_start` that had to wait](bugs/roles/calls-overtook-a-refused-on-start.md)
- [Async calls waited for the room that they held](bugs/roles/calls-waited-for-room-that-they-held.md)
- [Checking shelves, batches, reloads and floors](bugs/roles/checking-shelves-and-batches.md)
- [Chunks that an async method read passed the memory budget](bugs/roles/chunks-past-the-memory-budget.md)
- [Copying many small roles](bugs/roles/copying-many-small-roles.md)
- [Dated calls acted after their stamp's end](bugs/roles/dated-calls-acted-late.md)
- [A dead disk kept its roles in a full fabric](bugs/roles/dead-disk-owns-roles-in-a-full-fabric.md)
- [Declared roles beyond the memory were skipped in silence](bugs/roles/declared-roles-beyond-the-memory.md)
- [Deleted roles go on shelves](bugs/roles/deleted-roles-on-shelves.md)
- [A timeout whose work had ended kept its timer](bugs/roles/ended-timeouts-kept-their-timers.md)
- [An endless read ran for ever on both replicas](bugs/roles/endless-reads-on-replicas.md)
- [A failed migration was not listed](bugs/roles/failed-migrations-were-not-listed.md)
- [The fences of roles' chunks were never freed](bugs/roles/fences-are-never-freed.md)
- [A full role stopped hearing a sender that had moved](bugs/roles/full-role-stopped-hearing.md)
- [A gatherer gave a request an answer that was older than it](bugs/roles/gatherer-shared-an-older-call.md)
- [A nested hash table doubled and skipped steps](bugs/roles/hash-tables-doubled-steps.md)
- [A hash table doubled and skipped an async method's steps](bugs/roles/hash-tables-in-async-methods.md)
- [Idle roles kept their replies to clients](bugs/roles/idle-roles-kept-clients-replies.md)
- [A keyed `$discard` ran twice](bugs/roles/keyed-discard-ran-twice.md)
- [One wrong clock reading expired idempotency keys](bugs/roles/keys-that-expired-with-a-clock.md)
- [A kind of role was denied from an old view](bugs/roles/kind-denied-from-an-old-view.md)
- [A list of stored roles took two time limits](bugs/roles/list-of-roles-took-two-time-limits.md)
- [A long text counted in full for each role that it was sent to](bugs/roles/long-texts-counted-in-full.md)
- [A role that a macro wrote computed wrongly](bugs/roles/macro-written-role-lost-precedence.md)
- [Many roles that read at once passed a replica's budget](bugs/roles/many-readers-passed-a-replicas-budget.md)
- [A role at the memory budget could not get out](bugs/roles/memory-that-was-never-freed.md)
- [A role's messages go in batches](bugs/roles/messages-go-in-batches.md)
- [An async method could say that it had not run](bugs/roles/method-said-that-it-had-not-run.md)
- [A peer copied a slot's roles whatever its memory](bugs/roles/moved-roles-outgrew-the-memory.md)
- [An upgrade stored wrong values, and a rollback migrated more roles](bugs/roles/new-fields-and-rollbacks.md)
- [Roles could not be listed while any peer was down](bugs/roles/no-list-of-roles-while-a-peer-was-down.md)
- ["Not done" was said of calls that had left something](bugs/roles/not-done-was-said-of-what-stood.md)
- [A resource's answer passed for its failure](bugs/roles/null-answer-passed-for-a-failure.md)
- [Five old notes on roles were checked](bugs/roles/old-notes-on-roles-were-checked.md)
- [One role that did not fit a peer's memory stopped all repairs to that peer](bugs/roles/one-role-stopped-all-repairs-to-a-peer.md)
- [One upgraded peer stopped a role that was deleted after a rollback](bugs/roles/one-upgraded-peer-stopped-a-reset-role.md)
- [Order in foreign values counted where it should not, and not where it should](bugs/roles/order-in-foreign-values.md)
- [An argument that panicked ended two peers](bugs/roles/panicking-argument-ended-peers.md)
- [Popping a map was quadratic](bugs/roles/popping-a-map-was-quadratic.md)
- [A client's raw JSON set a later build's fields](bugs/roles/raw-json-set-later-fields.md)
- [`Some` of a raw `null` was read as `None`](bugs/roles/raw-null-read-as-none.md)
- [The engine's refusals were taken for a method's failure](bugs/roles/refusals-taken-for-failures.md)
- [A request got 503 after it had done something](bugs/roles/refused-after-it-ran.md)
- [A repeated deletion was denied once the role was declared](bugs/roles/repeated-deletion-was-denied.md)
- [Replay got a sound method set aside](bugs/roles/replay-got-a-method-set-aside.md)
- [The engine measured the wrong things](bugs/roles/replays-measured-the-wrong-bytes.md)
- [Replies to roles stayed for good](bugs/roles/replies-to-roles-stayed-for-good.md)
- [A result under another name committed its error](bugs/roles/result-under-another-name.md)
- [A declared role stayed deleted after it was resumed](bugs/roles/resumed-role-stayed-deleted.md)
- [Roles were listed by an old view, or from an old disk](bugs/roles/roles-listed-by-an-old-view.md)
- [A role outgrew its replicas' disks](bugs/roles/roles-outgrew-their-replicas.md)
- [Audits read through the cache](bugs/roles/roles-read-through-the-cache.md)
- [Two runaway reports of one role chased each other](bugs/roles/runaway-reports-chase.md)
- [A message for a method that was set aside could not be discarded](bugs/roles/set-aside-message-could-not-be-discarded.md)
- [`sim` passed a run whose messages all panicked](bugs/roles/sim-passed-panicking-messages.md)
- [A sleep lasted as much longer as its clock had been ahead](bugs/roles/sleep-on-a-clock-that-was-ahead.md)
- [Slow reads of many roles hold a quick write](bugs/roles/slow-reads-held-quick-writes.md)
- [A read of over 40 ms waited for a failover](bugs/roles/slow-reads-waited-for-a-failover.md)
- [Small roles could not read chunks in the last eighth of a replica's budget](bugs/roles/small-roles-could-not-read-in-the-last-eighth.md)
- [A call's stamp could disable a role](bugs/roles/stamps-that-disabled-a-role.md)
- [A step's result read back as another value](bugs/roles/steps-results-read-back-as-others.md)
- [A stuck chunk operation held up a role's others](bugs/roles/stuck-chunk-operation-held-up-others.md)
- ["Suspended" came from a turn that never committed](bugs/roles/suspended-before-a-commit.md)
- [Logs' tails and small entries passed the memory](bugs/roles/tails-and-small-entries-passed-the-memory.md)
- [Timeouts deadlocked a cycle of roles](bugs/roles/timeouts-passed-for-sleeps.md)
- [Repeating timers stopped, drifted and piled up](bugs/roles/timers-and-wrong-clocks.md)
- [A timer's async method failed, and was never tried again](bugs/roles/timers-async-method-was-dropped.md)
- [Timers waited for a spelling that no build would write again](bugs/roles/timers-waited-for-their-spelling.md)
- [Tools showed a guess as a fact](bugs/roles/tools-showed-guesses-as-facts.md)
- [Turns were counted, and not timed](bugs/roles/turns-were-counted-not-timed.md)
- [An unloaded role keeps its generation](bugs/roles/unloaded-roles-keep-their-generation.md)
- [Values that were read back as another variant](bugs/roles/values-that-became-other-variants.md)
- [Roles that only waited saturated a peer](bugs/roles/waiting-callers-saturated-a-peer.md)
- [An async call waited for ever for a lost reply](bugs/roles/waiting-for-a-lost-reply.md)
- [Some waiting messages were hidden, and could not be discarded](bugs/roles/waiting-messages-were-hidden.md)
- [The watchdog blamed sound methods, and could hang](bugs/roles/watchdog-blames-sound-methods.md)
- [Writes that were begun together filled the memory](bugs/roles/writes-begun-together-filled-the-memory.md)
- [Wrong clocks filled the memory and failed calls](bugs/roles/wrong-clocks-and-remembered-calls.md)

### Upgrades

- [An edited record passed for another of its list](bugs/upgrades/an-edit-passed-for-another-element.md)
- [An old build erased newer views](bugs/upgrades/an-old-build-erased-newer-views.md)
- [An old build guessed which record was which](bugs/upgrades/an-old-build-guessed-which-record-was-which.md)
- [An older release's stop vouched for chunks that it had not measured](bugs/upgrades/an-older-stop-vouches-for-roles-alone.md)
- [Records that look alike kept their newer fields in the old order](bugs/upgrades/lookalikes-kept-their-order.md)
- [Mixed builds never gave a name up](bugs/upgrades/mixed-builds-never-give-a-name-up.md)
- [An old build lost a newer field, or gave it to another record](bugs/upgrades/newer-fields-lost-or-inherited.md)
- [An old client was not told why it got no view](bugs/upgrades/old-clients-were-not-told.md)
- [An older proposer kept restarts out](bugs/upgrades/older-proposer-kept-restarts-out.md)
- [Roles of the second release did not compile](bugs/upgrades/released-roles-did-not-compile.md)
- [During an upgrade, a role outgrew two full holders and could not be deleted](bugs/upgrades/role-outgrew-its-holders-in-an-upgrade.md)
- [The rules rose as the last old peer stopped](bugs/upgrades/rules-rose-as-the-last-old-peer-stopped.md)
- [The trials that spare elements used up the others](bugs/upgrades/sparing-trials-used-up-the-others.md)
- [Trials took a copy of one record for an edit of another](bugs/upgrades/trials-took-copies-for-edits.md)
- [A call of an unknown kind timed out on a fabric of the last release](bugs/upgrades/unknown-kind-on-an-old-fabric.md)
- [Three rules for new builds were untrue](bugs/upgrades/untrue-rules-for-new-builds.md)
- [An older holder took a warning for a report](bugs/upgrades/warning-read-as-a-report.md)

### Views

- [A claimed address displaced its owner, and a name was judged by its own machine](bugs/views/a-claimed-address-displaced-its-owner.md)
- [A copy on another port ended its running original](bugs/views/a-copy-on-another-port-ended-its-original.md)
- [A crashed site was outwaited](bugs/views/a-crashed-site-was-outwaited.md)
- [A damaged start shut an intact copy out](bugs/views/a-damaged-start-shut-an-intact-copy-out.md)
- [A dead proposer plans nothing](bugs/views/a-dead-proposer-plans-nothing.md)
- [A drain gave up a site too soon](bugs/views/a-drain-gave-up-a-site-too-soon.md)
- [A first view outgrew a request](bugs/views/a-first-view-outgrew-a-request.md)
- [A folder forgot who it was](bugs/views/a-folder-forgot-who-it-was.md)
- [A leaver left before its view was stored](bugs/views/a-leaver-left-before-its-view-was-stored.md)
- [A minority went on acting](bugs/views/a-minority-went-on-acting.md)
- [A take-over missed running peers behind NAT, and old machines with new numbers](bugs/views/a-take-over-missed-machines.md)
- [Each starved peer got a view of its own](bugs/views/a-view-for-each-starved-peer.md)
- [Absent peers kept their addresses, and the fabric had no majority](bugs/views/absent-peers-kept-their-addresses.md)
- [The peers of one host's image vouched for each other's names](bugs/views/an-image-vouched-for-itself.md)
- [A peer answered for the member whose address it had taken](bugs/views/answers-from-a-peer-at-anothers-address.md)
- [Blank clones let their originals in](bugs/views/blank-clones-let-their-originals-in.md)
- [A peer woke and took a sound peer down](bugs/views/convictions-that-waited-in-a-paused-peer.md)
- [A copy from a fabric of one forked the views](bugs/views/copy-from-a-fabric-of-one.md)
- [Crashed originals passed for old copies of their clones](bugs/views/crashed-originals-passed-for-old-copies.md)
- [A folder that was left behind kept its boot record](bugs/views/folder-left-behind-kept-its-boot-record.md)
- [A full fabric with many takedowns stopped deciding](bugs/views/full-fabric-had-no-room-for-its-view.md)
- [Helpers outbid each other faster than disks could vote](bugs/views/helpers-outran-slow-disks.md)
- [Homes leaned on one site](bugs/views/homes-leaned-on-one-site.md)
- [A joiner lost its only open peer](bugs/views/joiner-lost-its-only-open-peer.md)
- [Two joiners were an empty quorum](bugs/views/joiners-are-an-empty-quorum.md)
- [The download of a large view waited for a dead source](bugs/views/large-view-waited-for-a-dead-source.md)
- [Probes of late peers kept them late](bugs/views/lateness-feeds-itself.md)
- [Old machines served beside the fabric that had taken them over](bugs/views/old-machines-served-after-a-take-over.md)
- [Helpers outbid each other faster than one slow disk could vote](bugs/views/one-slow-voter-and-fast-helpers.md)
- [One view number was decided twice](bugs/views/one-view-number-decided-twice.md)
- [An orderly stop was worse than a crash](bugs/views/orderly-stop-erased-the-boot-record.md)
- [Requests went round between two peers, and nobody proposed](bugs/views/requests-went-round-a-taken-address.md)
- [`found` succeeded while slots waited for founders that never started](bugs/views/slots-were-placed-on-absent-founders.md)
- [Slow views kept restarted peers out](bugs/views/slow-views-reset-duplicate-checks.md)
- [Proposers across a cut link outbid each other beside a slow disk](bugs/views/slow-voters-say-so.md)
- [Starts forgot their votes together](bugs/views/starts-forgot-their-votes-together.md)
- [Starved observers never counted a whole silence](bugs/views/starved-observers-never-counted-silence.md)
- [Two leaders outbid each other faster than a slow disk could vote](bugs/views/two-leaders-outran-a-slow-disk.md)
- [A view outgrew its frame](bugs/views/view-outgrew-a-frame.md)
- [A voter was taken for its predecessor](bugs/views/voter-was-taken-for-its-predecessor.md)
- [A saturated host was given work that could wait](bugs/views/work-that-could-wait.md)
- [A wrong address locked a paused peer out](bugs/views/wrong-address-locked-a-paused-peer-out.md)
