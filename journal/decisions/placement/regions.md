# Regions

## The problem

Placement knew hosts and sites. Neighbouring sites with a fifth of the peers hold two copies of a tenth of the slots, so one blackout stops those roles until the power is back.
In `region-blackout` without its names, two fifths of 60 peers lose power for 12 s, and 227 of 20,202 requests fail.

## Who names a region

| Option | Verdict |
|---|---|
| Each peer claims one, as it does its site | Not built. Naming a running fabric would take a restart of every host, slots would move after each, and a site's peers could disagree |
| A prefix of the site's name | Not built. It would change the placement of a fabric that has such names already |
| **The view lists a region for each site** | One order names them all. `issue` can't reach the fabric, so credentials propose a region, which counts only for a site of which nothing has been said |

The list ends the snapshot and enters the digest only if it has an entry. So a fabric with no names has the same bytes as before, and the fixtures of placement have the same hashes.

## The target

A region is a third kind of domain in the walk, tried after hosts and before sites.

**A first guess** was that one copy for each region, and then two, is all that the promise needs. With two regions that gives the smaller one two copies of many slots, though the fabric could survive its loss.
So a spread comes between: a second copy may go only to a region with half of the roster. The price is that a third of all copies move when one of two regions overtakes the other.

A region can hold only one copy of each slot, so small regions get more than their shares. The walk up to a peer's room would hand that out at random, so the caps are levelled by region first.
With 4,020 peers in regions of 45, 25, 15, 10 and 5%, the fullest peer has 66 slots. Regions of a half, a third and a sixth give 36, 54 and 108 at most, beside means of 32, 48 and 97.

Naming five regions in a running fabric of 4,096 slots took 1,819 moves, where 1,733 slots had two copies in one region.

## Placement was not enough

The first run kept every quorum, and roles still waited 6 s. Each step below is `region-blackout`, on four or five seeds.

| Fabric | Longest wait for an owner | Cause |
|---|---|---|
| 15 sites of 4 peers | 5.7 to 6.2 s | One machine's monitors or helpers had all died with it, so it took the 5 s of `Silent` |
| The same, watched from outside the region | 1.4 to 1.5 s | |
| 15 sites of 8, watched from outside | 1.2 to 1.4 s | Not run before. A site was watched by the four before it, which are mostly its neighbours |
| 60 sites of one peer | 13.7 to 14.5 s | Homes were pooled by their ids, so every group's first two delegates were in the dead region. When all delegates are late, a prover takes the network for slow, and waits. No view was decided until the power came back |
| The same, with no group across regions | 1.7 to 1.9 s | On about one seed in twelve, 5.3 s. Lost packets had raised a false alarm in the 10 s before, so that machine's only monitor was sparing it. Such a machine now has two |

The order in which members step in for the proposer also takes turns by region. That was not measured by itself.

## What it costs

48 peers in 16 sites and four regions, 10 ms apart inside a region and 25 to 120 ms between them, with no fault. Three seeds each, simulated.

| | No names | Named |
|---|---|---|
| A role's write, median | 77 to 78 ms | 86 to 87 ms |
| The same, p99 | 142 to 203 ms | 158 to 205 ms |
| A chunk's write, median | 72 ms | 72 ms |
| The same, p99 | 243 to 244 ms | 243 to 245 ms |
| A chunk's read, p99 | 287 to 361 ms | 287 to 317 ms |
| Bytes between sites | 211 to 224 MB | 212 to 224 MB |

A write waits for the second nearest holder. Without names, that is sometimes in the owner's own region, which is just the case that a blackout stops. So the median call costs 9 ms more, and no more bytes are sent.

## Results

`region-blackout` on seeds 9101 to 9110: roles waited 1.2 to 1.4 s, and no request failed. With each peer a site, twelve seeds gave 1.3 to 1.8 s.

Live, 15 peers in five sites lost a region of six for 12 s. Roles waited 0.99 and 1.04 s in two runs, and no request failed.
Two earlier runs, before the second monitor and on a machine with several times more work than cores, gave 6.5 and 9.1 s. One site's loss took 5.2 s then, and 40 peers did not keep up at all.

## The sweep

Seed 2643 moved a second copy into the smaller of two regions. The check was wrong: only two peers took slots, and it asked of three copies what holds for a pair. No peer of the larger region was up to take it.
