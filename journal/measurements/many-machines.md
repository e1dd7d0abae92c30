# Going from one machine to 1,000

The simulator passed `lanternway.toml`, which says nothing of real disks and networks. We went up twice, at the same load
for each peer. The first attempt, in steps of 12, 104 and 1,000 one-core machines, failed at the last. [The second](#the-second-attempt) added the missing step,
and passed there. [The earlier runs](earlier-cluster-runs.md) has its figures and the method.

## 12 machines: the tools broke

- `init` named peers after their hosts, and `report` needs `peer-N`. There was no way to found a
  scenario's fabric on several hosts, so `init --scenario` was added.
- `report` replays a scenario's draws, but nothing told an operator whom a drawn fault strikes.
  `selvedge faults` now lists them.
- That list showed a bug at once: one of a site's two machines fell silent 15 s early. The replay dated every action
  of a fault but the first at the start of the load. `report` had always done so, and no test had caught it.

The peers themselves passed everything, real power loss included.

A later run on 12 machines lost its site for good, by our mistake. The peers' credentials had been copied 45 s before the power loss and never synced, so they came back empty.
`report` passed the run, since it takes restart times from the peers' events; the single view gave it away.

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

The first was a false alarm: `report` should not count on the preload of a client whose record is missing.

### What the fabric did badly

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
[corrected later](../decisions/tools/host-model.md), and then showed [why the tail rose](storm-tail.md).

The failure on 1,000 machines does show from a seed, once the network has holes. In `scenarios/partial-cuts.toml`, five groups
of 5% of 400 peers each lose their links to a quarter of the others for 50 s. At `616924c`, seeds 1 and 2 gave 282 and 319 views,
47 and 48 s without an owner, and about 1% of all requests failed. No answer was wrong and no write was lost. Most failures were
"too few of the slot's holders are up", so peers that only some observers can't reach are being marked down, and come back, again
and again. That is where to start.

## The second attempt

### First, tools that can prove something

The first run could not say whether a write was lost, so the tools came before any machine.

| Problem | Options | Choice |
|---|---|---|
| A missing record made 39,206 false alarms, and only a warning | Have each record list its preloaded hashes, 6.4 MB a run; or work out the missing client's share | The second. The report now fails with `evidence`, since exit code 0 would claim what was not checked |
| 191 of 255 clients quit over a late preload | Go on preloading under the load, with a time for each acknowledgement; or stop at the start time | Stop, and list the rest as never acknowledged. On 1,000 machines this saved 57 clients of one run |
| A list unavailable for 25 s was lost for good | Wait longer; or make the read-back repeatable | Both. The record is saved with everything unread, and each read-back strikes items off |
| Clocks were assumed within 50 ms, and were up to 73 ms apart | A wider allowance; measured offsets; measured bounds with a fitted offset | The last |

A reading of a peer's clock is only good to a round trip, which was 82 to 122 ms here. Allowing that between every pair of requests would be sound, but weaker
than the 50 ms it replaced. Using the midpoint would be strict but unsound, since the two ways may differ. So the check asks whether *one* offset for each host, within its bounds,
explains all of the run's requests. That is a system of difference constraints, and relaxation solves it. What is left is drift: twelve machines drifted up to 4 ms from another in
two minutes, so 5 ms is allowed. No run has raised a linearizability flag since.

### 12, 24 and 104 machines

The first run failed because one peer never started: its port was taken, and we had not read `host`'s output. The checker named that peer.
At `a1d85a3`, 40 peers still missed the storm target, with 132 and 234 ms. With [levelling paced](storm-tail.md), 400 peers had 182 and 181 ms.

The same 400 peers cost about as much on 24 three-core machines as on 104 one-core ones: 3,460 and 3,270 requests for each core-second. A machine with 17 peers and a client was 31% busy. So
255 such machines could hold everything, and up to 256 the provider keeps every link open.

### 255 machines: the step that was skipped

It passed at the first try, at `1c64b31`: no failure in 9 million requests, and 0.71 s without an owner. Founding took 3 s. It showed two faults that no smaller run had made plain.

- **The p99 was 388 ms, calm or not.** It was all large chunk writes on links that had never carried one. [Widening the first window](../decisions/network/first-window.md) mended that.
- **After a cut healed, roles waited 4.7 s.** The cut peers had their proofs within a second, but were readmitted over six views.

At `46cbf15`, on other machines, the p99 was 145 ms calm and 144 ms in the storm. After the cut healed, 94% of the peers were back within 1.4 s, and the longest wait for an owner in that run was 3.09 s.
The peers' CPU was half as much again as before, 73 cores against 49. The clients' rose alike and the tunnels' by a tenth, so some of it is the machines. One run of each can't rule out a regression.

So we ran `1c64b31` and `8faf223` in turn on one set of 12 machines, each time with 40 fresh peers and 30 s of calm load at 1,500 requests a second.

| Requests for each core-second of the peers | `1c64b31` | `8faf223` | Change in the mean |
|---|---|---|---|
| Seconds 2 to 14 | 2,993, 2,734, 2,836, 2,702 | 2,699, 2,785, 2,686, 2,810 | -2.5% |
| Seconds 18 to 30 | 3,061, 3,111, 2,961, 2,844 | 2,853, 2,836, 2,863, 3,086 | -2.8% |

One build's runs differ by up to 11%, so a loss of a few percent may or may not be real. A loss of a third would have shown, unless it needs thousands of peers.

### 1,000 machines again

We expected holes in the network to be the danger again, and pinged between all pairs to tell the provider's faults from ours. The holes were there before any peer ran: 1,056 of 471,446 pings were lost,
and two machines lacked about half of their links. Our 40 pings a second from each machine kept a million tunnels open, and may have caused some; we cut them to 10 before the load. [Detours](../decisions/network/detours.md) and the
[new proofs](lapsed-proofs.md) coped. At 15,000 requests a second and with peers pausing, no request failed and no peer was marked down, where the first attempt had 1.4% of failures and 65 views.

At 150,000 it failed for a reason that we had dismissed after the test on 104 machines.

| Seconds 2 to 14 | 104 machines | 255 machines, at `1c64b31` | 1,000 machines |
|---|---|---|---|
| Median machine busy | 25% | 38% of three cores | 62% |
| Requests for each core-second of the peers | 3,270 | 3,040 | 1,540 |
| Lost pings | 0 | 0 | 1.2% |

Each machine did about the work that it had among 104, at two and a half times the cost, and we don't know how much of that is the tunnel's and how much the cost of 1.3 million seldom used links. These machines also never show more than about 75% busy: the rest
appears as stolen time. The holders of the hottest keys stood at 67% busy and 33% stolen, and the hot peer itself got 2 to 7% of the core. The first attempt's machines reached the same 66 and 32%, which we had read as having room to spare.

| What failed | Evidence |
|---|---|
| Three hot roles | `list/0`, `list/3` and `list/9` were 35,706 of the sample's 36,036 failed role reads. Single peers were marked silent and came back, about one a second |
| Hot small chunks | Seven peers counted 131,000 to 464,000 reads each, retries included. The mean was 2,200 |

Hot chunks now go to caches sooner, which only the simulator has shown to help. Refusing a role's request does not help when receiving it is the cost, so callers now [send fewer packets](../decisions/network/hot-roles.md).

Three faults were our own. The site came back 6 s late, because commands were slow to reach the machines. We started the pause storm and the cut on a fixed schedule, so some events were gathered too late for their reports, and we did not keep the peers' events to run those reports again.
And twice we loaded a fabric with 16 peers a core while it was still founding, which took up to 46 s there, and so measured the founding instead of the packet size.

## The rules in detail

What `load` and `report` do when something fails:

| When | Then |
|---|---|
| No peer answers | `load` warns after 10 s, and tries until the load's end. Wrong credentials fail at once. |
| The preload is unfinished at the start | The load starts on time. The other chunks count as `not_preloaded`, and may be called absent. |
| The read-back can't read something | It counts as lost until `read-back` finds it. That updates the record, which is first saved as the load ends. Run it before the next load, whose values the check would not expect. |
| A client leaves no record | `report` fails with `evidence`, and checks the rest. That client's preload counts as `not_preloaded`. |

- Hosts need no synchronised clocks. Each reads three peers' clocks before and after the load, which bounds its offset. `report` fails unless one offset for each host, within those bounds, makes every list linearizable. `--clock-drift` (5 ms) is how far two hosts may drift apart during the load. `--clock-error` (0) is how far off the clocks may be that timed the faults and the peers' events, or that have no reading.
