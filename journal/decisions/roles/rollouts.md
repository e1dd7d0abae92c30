# Rollouts

In a trial, shipping to 12 peers took a hand-written loop of 48 steps, which would be five hours for 4,000. Three bad builds passed each of the manual's checks on every peer. One had raised `version`, so after the rollback all 24 roles refused every call.

## Who decides

One stock role has the plan. Hosts report to it, and read their part from the answer. It sends nothing and has no timer, so a failover of its owner needs no code.

- **A turn needs every slot to have three copies,** by a report of the last 3 s. A host that restarts all its peers can't report, and looks like one that has lost power. Waiting for it by name would stop the rollout at each dead host, and going on after a timeout would take a second holder. That was taken to mean that a silent host needs no verdict, which [was wrong](../../bugs/operators/rollouts-decided-by-silence.md).
- **So a site that loses power stops the rollout** until it is back or its slots are repaired. Going on with sites that share no slot with it was not built: among 60 sites, nearly every pair shares one.
- **A host that can't fetch the program is passed over,** unless it is in the canary. Otherwise one full disk would stop every site after it.
- **`undo` skips that wait for hosts that don't serve,** since the bad build may be why slots are short.
- An idle host reports every 5 s, so that `start` knows who is there. That is 40 writes a second for 200 hosts.

## How `host` reaches the fabric

It has its peers' credentials and no token.

| Option | Against |
|---|---|
| A token for each host | One more secret to issue and rotate |
| A native client with a peer's certificate | A second process would speak under that peer's name, and `host` would be bound to one wire version |
| The peer replaces itself | A build that can't start can't go back |
| **Three questions to its own peers, as JSON on a local socket** | It is deaf while all its peers are down |

The last was built. Because it is deaf then, `host` goes back by itself, and reports afterwards. It checks signature and hash itself, and the peer only carries bytes.

The program is a file under a pin, and not a dataset version as first planned. It has no use for names, a catalog or retirement.

## The halt

Hosts sum their peers' counts by method. The new build's share of failures is compared with twice the old one's, over the whole fabric. The old counts begin when each peer started, so a method that has always failed halts nothing.
The thresholds (3 failures and 1%; 20 errors and 20%) are argued, not tuned. Errors get more slack since callers cause them too. A method that runs away resets its peer's counts, so it is found by its report, which now names the build. `undo` uses that name to resume just the roles that the build has blocked.

A peer that is killed once does not count against a build, or an operator's or the kernel's kill would halt a good one.

## Migrations

The plan was that they wait for `finish`. But a build with a higher `version` can't run a role that has not migrated, so each role would stop once two of its holders had that build. And at the canary alone such a build owns no role, so it would pass any soak without running a method.
So hosts ask the program for its kinds before any peer restarts, and a raised version halts there. After consent, `undo` is refused once a second holder may have had the build, and `start` takes a mended one. A build that lacks a kind halts likewise, since nothing would fail before a role's last holder had it.

Fields that the new build has stored can still make [the old one's writes wait](../../../docs/upgrades.md#rolling-back) after an `undo`. Nothing is lost, and nothing warns of it beforehand.

## A trial

60 peers on 12 hosts in 6 sites, on four shared cores, in the development profile. A real program was shipped with a soak of 10 s, under 165 appends a second over HTTP. One site was killed for 30 s midway, and later the role's owner. It took 81 s, of which 35 were the wait for that site, and a site's turn took 2 to 4 s. None of 13,438 calls failed or was applied twice, and the slowest took 0.44 s.
Under load some slots are short for moments, which delayed each turn by up to 4 s. That wait may be much longer under the main job's load, which has not been tried.

## An `undo` that nobody waits for

The command used to resume the roles that the bad build had blocked, so one that was cut off left them blocked. Now the role names one host for that, once all have gone back, and is undone only when a host reports it done.
The first form lost one role of 400 on 50 live peers. A host counted as back once it had told its peers to stop, and one that was stopping ran away 8 s later, after the roles had been listed. Now its old processes must have ended. A host that was away with the bad build reopens the undo likewise.
Letting a method's report lapse under any other build was not tried. It would change what `resume` means, and run a bug that both builds have once more at each failover.

## In the simulator

The follower's decisions are a machine in the core, which `host`, the role's tests and the simulator all drive. One seed in about 70 ships a sound build, a failing one, a dying one or a release, amid faults that pass.
Those seeds have faults of their own. The general ones lose disks, and their checkers' excuses know only the director's restarts. All builds there speak one wire, so the model hosts and live tests cover a cut-off [switch](switching-releases.md).

## On 200 peers

`bench/rollout` ran release builds on four cores that other work kept saturated, so with the main job's mix at a small part of its rate. A site lost power for 15 s, and the host of the role's owner was killed.

| Peers, sites | Requests a second | A good build took | Failed |
|---|---|---|---|
| 50, 5 | 400 | 128 s | None of 144,000 |
| 200, 20 | 200 | **600 s, against a goal of 300** | None of 84,000, in the first 410 s |

Each site took about 25 s among 200 peers. An idle machine has not been tried, but the goal is tight there too. After the soak it leaves 11 s a site, and above 128 peers an orderly stop alone may wait 4.5 s, before the start and the next verdict of health.
Sixty sites would miss it anyway. The remedy is several sites in a turn, which needs sites that share no slot.
On the 50 peers, `spins`, `migrates` and `dies` halted after 44, 7 and 10 s, and a live bug was replayed after 100,000 further calls and its owner's death. On the 200, `spins` halted after 50 s, and all 400 roles served after the `undo`.

A later run on the 200, with 200 requests a second and 2,000 chunks preloaded, had all three: they halted after 52, 12 and 18 s, at the canary, and all 400 roles served after each `undo`.
The live bug was replayed after 100,301 further calls and its owner's death, in a process with no network on the same machine. None of the load's 66,000 requests failed.

## Where a turn's time goes

These are from the peers' logs and from the verdict of health, read five times a second.

| Step | Live, 200 peers on four busy cores | Simulated, with a core for each peer |
|---|---|---|
| The hosts hear of their turn, and the peers stop | 1 to 5 s | Under 2 s |
| They start, and a view admits them | 3 to 6 s, since views come 3 s apart while any peer is late | Under 1 s |
| They catch up, the verdict shows it, and the role hears that | 15 to 20 s | About 22 s, and now 14 |

The guess had been the orderly stop. But the time goes into catching up, though there is next to nothing to fetch. A returned peer must compare with nearly every other, and asks one each 20 ms, or each 200 ms while it has roles to activate. It also rests after each that is late.
That pace suits a fabric in which *every* peer asks. So after an orderly stop, and while at most a tenth of the members are away or catching up, it now asks ten times as fast and rests a tenth as long. Its fellows get no more questions than the old pace allowed. Returns from a crash or a loss of power keep their pace.

| | Before | After |
|---|---|---|
| Simulated, 200 peers in 20 sites, 500 requests a second: a site's turn, over 8 and 11 turns of one seed | 24.8 s | 16.0 s |
| Live, a release build, four cores that were nine tenths busy: a turn with no fault | About 25 s, at 200 requests a second | 22 to 29 s, at 400 |

**So no gain has been shown live, and five minutes are still missed.** That run had 2.7% of the small main job's rate, and was ended for lack of room after 13 sites had begun in 396 s, so its failed requests were not counted. The whole would have taken nearly 600 s again.
The rests after late fellows probably still rule there. No run of the old build was made beside it. Even 16 s a site come to over six minutes with the soak.

| Other option | Verdict |
|---|---|
| Several sites in a turn | With 65,536 slots every two sites share some, unless regions keep them apart |
| The next turn begins once the last site is admitted | About 6 s a site, which might just meet the goal. But a slot's newest writes would then be on one running holder. Not built |
| Hosts' own word that they are ready, in place of the verdict | About 3 s a site. Not built |
| Fetching the program ahead | All hosts already fetch it at the start, and the canary waits only for its own |

## Not done

- Replaying captured turns on the new build before it is shipped, which would find a migration's bugs while it can still be undone.
