# Rollouts and rotations were tried

An independent test of `8ece23a1`, `6b2a6ef7`, `62af4748` and `dbf70fab`, on real processes. Each find showed twice, and not without its trigger. The first and the last [are mended](../bugs/operators/steps-taken-on-trust.md#a-rotation-vouched-for-a-leaked-key), as is the weakened test. The others have no test here yet.

## Finds

| It shows as | Cause | What would mend it |
|---|---|---|
| A rollout that a leaked key starts during a rotation, and that waits for a host, reaches all hosts after the rotation has ended | `prepare_finish` signs whatever the old key signed, and names nothing | Sign only what this authority's folder has shipped, and ask about the rest |
| After a finished rotation, a named token's file publishes to a copy of the fabric that runs on retired credentials | The file trusts only the old key. It used to fail, and so was replaced | Have a client keep the new key once it has seen a bridge |
| Hosts whose ports were taken for 140 s go back below a migration, for which `undo` is refused | `judge_trial` drops the least build after two minutes with no answer, even if that build has run | Keep it, as P146 says |
| A host that is stopped in its turn, and started without `--follow-rollouts`, holds up the rollout and its `undo` in a healthy fabric | `advance` waits for a silent host whose peers are up. By the code that ends after 15 minutes | End the wait once those peers are later processes |
| `restore` and `vacate` refuse the host `chunks-1`, and advise deleting its credentials | `is_peers_file` takes `chunks-1-0.toml` for a peer's file | Match the whole name |

The migrating build was a script that describes a higher version, so no role was blocked.

## The four bridges

They open nothing at a peer, which trusts only the new key, for links and for programs. The old admin's file was refused after each of six rotations, and so was a peer with old credentials after one.
A named token sends only a proof, so a false peer does not learn it. The risk is to clients, as in the second find. `security.md` advises new files only if `authority.toml` has leaked, but a host's credentials are enough.

## What held

- Six early `rotate --finish` were refused, and named the peer. Named tokens' files outlasted four rotations, and failed at the fifth.
- A fabric of one rotated, and so did one of `up`. That must now be running at `--finish`.
- After a rotation, a new host took the finished build, and fetched it again when its file was deleted.
- A backup beside a dead peer began and ended. A halt of 135 s, or peers that were frozen for as long, sent no host back.

Alerts were only read. Switches of release, and restores during a rollout, were not tried.

## Changed tests

| Test | Verdict |
|---|---|
| `program/deploy.rs` | As strict. Two sites now agree with what `init` signs, and no assertion changed |
| `test_alerts.py` | Sound. A rule's metric must be in one of two real scrapes, where it had to be in the troubled one, since unknown counts are now left out |
| `plans`, "two sites change at once" | **Weaker.** It no longer sees a restart out of turn. With a follower that takes any host's turn, it fired in no test, and in its old form in 19. Five other assertions still caught that follower. It should excuse only a host that goes back from its own failure |
