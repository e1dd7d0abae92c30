# A lost site's roles wait 0.8 s, not 0.9

## The problem

When the twentieth loses a site, its last role has an owner again after 0.9 s. The goal was 0.6, by overlapping the steps, with no answer resting on a clock. **The goal is missed.**
This is seed 1 in the simulator under light load, where the farthest sites are 120 ms apart:

| ms after the loss | Step | Takes |
|---|---|---|
| 100 | A flash is missed | Its period |
| 238 | So is the challenge | A round trip |
| 392 | The site has stayed silent, and the monitor has its proof of contact | The patience, 150 ms |
| 455 | The proposer has two suspicions | One way |
| 538, 600 | The view is decided; the last peer has it | A majority's round trip; one way |
| 754 | The last heir has sealed a quorum, and has its proof of contact | The proof, 105 to 155 ms; the seal, up to 120 |
| 875 | Its first record has committed | A round trip |

## What changed

- **A replica seals unasked.** It has the view as soon as the heir does, so it knows who will ask, and for which generation. It seals the roles whose owner that view marks down, and tells the heir. That is one way, where asking was two.
  A seal is a promise whoever prompts it, and the heir still asks, so a wrong guess costs a frame. It is done only for the very next view: after a gap the heir may be running in a lower generation, which the seal would depose.
  Such an answer would pass for a very short round trip, so owners no longer time the seal of a role that has run.
- **The first records travel while the proof is made.** The proof shows that a minority activates nothing, so it now holds back the first commit and handed-over replies, and not the first turn. It still begins after the activation, by no clock.
  The first call to an idle role gains the same.

Neither gains much alone, by the table: the seal and the proof ran side by side, so the first alone gains nothing, and the second 35 ms. They were not timed apart.

| Longest gap, simulated, ms | Before | After |
|---|---|---|
| The twentieth, seeds 1 to 3 | 875, 902, 910 | 794, 790, 801 |
| Five sites, all 120 ms apart, seeds 0 to 4 | 1,087 to 1,118 | 980 to 1,013 |

The price: a call that reaches a new owner in the 3 s after it is cut off may now end as unknown, as it would at an old owner, and not as refused.

## What stands in the way

| Option | Gain | Why not |
|---|---|---|
| Begin the monitor's proof with its challenge | None | **The wrong guess behind the goal.** The proof already runs inside the patience, which is what lets a site drop out for 150 ms without a verdict. And each lost flash would have the whole roster pinged |
| Also drop the patience | 150 ms | A site's every hiccup would move all its roles |
| Count the patience by flashes, which need no round trip | About 65 ms | The beacon stops when it hears no monitor, and it is one process that may be paused |
| Send the first record with the seal | 60 ms off the gap as it is counted | No caller's write would end sooner, unless calls ran on a state that may be the wrong one. The heir must not log such a record before a replica has, or its log would beat a committed one |
| Seal on voting for the view | Up to 80 ms | An undecided view would depose a live owner |
| Monitors in the site's own region | Up to 110 ms | They would die with it when the region does |

What is left is the flash's period, the patience, and nine one-way trips of up to 60 ms.

## It was taken back once

With `77355f68` and `bf42f701`, roles on a saturated machine waited 16.5 s in the mean over 24 seeds, where the test allows 16, and [a flood on thin lines](../../bugs/network/thin-lines-passed-for-busy-hosts.md) cleared late on one seed. So both were reverted.
**A wrong guess:** that unasked seals cost a saturated machine more than they save. That scenario averaged 13.8 s on `8bcc9870`, and 15.9 s on `f97a3c99`, which has neither commit.
The cause was that [idle peers of a full machine seemed prompt](../../bugs/network/idle-peers-of-a-full-machine-seemed-prompt.md). With that mended, both commits came back unchanged.
