# Going from one machine to 1,000

The simulator passed `lanternway.toml`, which says nothing of real disks and networks. We went up in
steps of 12, 104 and 1,000 one-core machines, at the same load for each peer. The figures and the method are in
[docs/scale.md](../docs/scale.md). The last step failed, and most of this page is about why.

## 12 machines: the tools broke

- `init` named peers after their hosts, and `report` needs `peer-N`. There was no way to found a
  scenario's fabric on several hosts, so `init --scenario` was added.
- `report` replays a scenario's draws, but nothing told an operator whom a drawn fault strikes.
  `selvedge faults` now lists them.
- That list showed a bug at once: one of a site's two machines fell silent 15 s early. The replay dated every action
  of a fault but the first at the start of the load. `report` had always done so, and no test had caught it.

The peers themselves passed everything, real power loss included.

## Two changes made ahead of the large run

Both came from arithmetic. Neither was measured against its absence, so their worth is unproved.

**Links before the load.** 255 clients and 4,000 peers make a million TLS handshakes, which would all fall in the
first seconds. One client for each site would make a quarter as many, but 625 requests a second already took
half of a machine. So a client can now walk the roster and ping the quiet peers (`keep_links`).

**Caching by bytes.** A chunk was read through caches once it had about 2% of a caller's reads. In Lanternway, the
50th chunk has 0.12% of the reads, and at 1 MiB that is over 100 MB/s from three holders. The simulator gives a
peer 10 Gbit/s and never noticed. A chunk is now also cached when its share of the bytes is twice its holders' due.

## 104 machines: 400 peers pass, 4,000 don't

With five peers a machine, every run kept every promise. We had feared for the hottest role, whose owner gets 2,500
requests a second at full size. A skewed load of that rate left the busiest machine 74% busy, with a p99 of 224 ms.

Founding 4,000 peers on the same machines, 31 to 63 on a core, did not settle. View 2 was decided after 4 s, but after
six minutes only 3,722 peers were up. The peers used about 23 cores and the machines about 65, with a further 15 to 23%
stolen. We read that as the tunnels' cost for each packet, which seven times as many cores would cover. They did cover it,
but the test could not show what 1,000 machines would do to the network, and no step between 104 and 1,000 was run.
That was the main mistake: a step at 300 machines would have been far cheaper.

After a power cut of all 400 peers under full load, roles took 16.8 s to come back, against 3.1 s for 40. Ten seconds of
waiting requests, every link and all the levelling arrive together. We did not find out which of them matters most.

## 1,000 machines: a network with holes

The provider reported missing links on 31 machines before the load, and on about 250 under it. We don't know whether
our traffic caused that. Each machine talks to most of the others, so it may have. The fabric reached view 86 before the load began.

### What was flagged, and what it was

We read the clients' records with a scratch program, since `report` prints only five violations of a kind.

| Flag | Finding |
|---|---|
| An acknowledged chunk was called absent | Each of the 39,206 recorded cases is a preloaded chunk in the share of a client that left no record. Those clients had reached no seed, or ended their preload late, so no acknowledgement of these chunks is known. A client keeps 100 such marks, so 41,900 more wrong answers have no hash and could not be checked. In the pause storm and the cut no client reached that limit, and all are explained. |
| A request saw less than one that had ended | Every conflict is between two machines, and none within one client. The same two requests conflict in two runs 165 s apart. One fixed offset for each machine explains all of a run's conflicts, with a spread of 33, 58, 60 and 73 ms in the four runs. We had allowed 50 ms. The offsets are inferred: the clocks were not measured. |
| Acknowledged writes were not read back | 1,059, 699 and 2,774 in the first three runs. They are values in lists that stayed unavailable for 25 s, and 33 chunks that did. None was called absent. The machines are gone, so they can't be shown to have survived. |

The first is a false alarm that `report` still has: it should not count on the preload of a client whose record is missing.

### What the fabric did badly

None of this is fixed.

- **Majority contact lapsed under load.** It was the cause of 69% of the failures at 150,000 requests a second, and writes
  began to fail 6 s before the site did. At 15,000 a second, with a fifth of the peers pausing, 1% of chunk writes failed.
  Our guess was that relays on starved or half-connected machines held up proofs. [The records show](lapsed-proofs.md) a storm that fed itself.
- **Roles stayed without an owner for minutes.** A peer that most observers can reach stays up, though it can't reach
  its fellow holders. Giving up such a slot is meant to cover this, and did not do so quickly enough.
- **Views did not stop.** Peers went down, came up and were unsettled at about one view a second.
- **A rising rate could not be run,** because `load` gives up when its preload ends late, and 191 of 255 did.

## Where the simulator disagreed

| | Simulated | Live |
|---|---|---|
| 40 peers, site loss: time without an owner | 0.78 s | 1.0 s |
| The same: p99, calm and storm | 117 and 130 ms | 121 and 191 ms |
| 400 peers, site loss: time without an owner | 0.78 s | 1.5 s |
| The same: p99, calm and storm | 141 and 157 ms | 192 and 406 ms |
| The same: generation changes | 282 | 282 |
| 400 peers, all lose power: time without an owner | 1.7 s | 16.8 s |
| 4,000 peers, site loss: time without an owner | 0.79 s | 134 s |

The simulator is right about what happens, and too hopeful about how long recovery takes. Its peers don't share a core with
four others and a tunnel, its links are wider, and its round trips were drawn apart from the live ones. Its model was
[corrected later](host-model.md), and then showed [why the tail rose](storm-tail.md).

The failure on 1,000 machines does show from a seed, once the network has holes. In `scenarios/partial-cuts.toml`, five groups
of 5% of 400 peers each lose their links to a quarter of the others for 50 s. At `616924c`, seeds 1 and 2 gave 282 and 319 views,
47 and 48 s without an owner, and about 1% of all requests failed. No answer was wrong and no write was lost. Most failures were
"too few of the slot's holders are up", so peers that only some observers can't reach are being marked down, and come back, again
and again. That is where to start.
