# Trying to break "sites before shares"

An independent check of [the rule](../decisions/placement/sites-before-shares.md). The main tool is `sites_drawn` among the view's tests. It draws 3 to 8 hosts of very different disks in 1 to 5 sites, with or without sizes, and some hosts claim several sites.
Data grows and shrinks, slowly or at a stroke, while a host or a site is down past its grace time or a peer drains. At rest, every slot must have as many hosts and sites as disks that are two thirds full allow, and nothing may move.
The real planner runs against modelled disks. At first 48 of 600 seeds failed. After the mends down to `--host peer`, none of 4,000 did.

## What broke

| Schedule | What happened | The mend |
|---|---|---|
| Small disks with no size, which is the default, beside a large host | A ration never went below a peer's share, and a share by weight says nothing of a disk. The small sites filled, went out, and stayed out and empty, while one host had every copy. 41 of the 48 | Firm rations, below |
| One site, two large hosts and small ones with rations | The pass that makes way asked whether a full slot admits a fourth copy, which its site never does. Slots had two copies on a host, though others had room | It asks once the copy is out |
| A small second site with a ration | The same pass, under a looser spread, took copies from peers that were over its caps and so could not place them again. One held 54 of its 72 | It spares those |
| Hosts that claim several sites | A few slots were left in one site while another had room | A last pass breaks up every such slot |
| The target's peer is sound, but nine tenths full | A crowded slot waited for it for good, though its neighbours had room | A spare takes the copy |
| A peer with a ration and no size holds little | It stopped telling its space, so its ration was lifted, and cut, and lifted | A peer with a ration always tells |
| Some peer gets its first ration in a round | No move started in that round, not even a repair. In a large fabric that fills, that could be many rounds running | Repairs go on, to other peers |
| `issue --host peer` | Each of its peers counted as a host | They do only if all peers are named so, as a scenario's are |
| Live: three disks of 300 MiB with no size fill in 20 s beside a large host | Two went out. A quarter of the slots, and in another run half, were on one host until they had settled, at times under `healthy` | A holder that is about to settle keeps the slots that need it, and counts as room elsewhere. That shortens the window and does not close it |

## Firm rations

| Option | Verdict |
|---|---|
| Any ration holds below the share | Not built. An even fabric that fills would pass slots round for nothing |
| Only a peer that has gone out comes back with one | Not built. All copies would gather on the large host first |
| **It holds if the peer's share does not fit, the other peers lack a site or host that it has, and all of them together have room** | Three sites of 500 GB keep a copy of all of 1,100 GB off a host of 24 TB, as they do with sizes |

## Health

A fabric was `healthy` while one host had every copy of some slots and they were only waiting to move, as after an upgrade. Operators wait for that word before they stop a host. It is now `degraded`.
Any exposure could not count: one machine would never be healthy, nor would one site with a tiny volunteer beside it. So it counts only while a peer elsewhere has room, and the drawn test checks that this ends.

## What held

- Data that hovers, space that comes back, refills, drains, and fabrics of two sites.
- 4,000 peers in 60 sites, one of which has two thirds of the space. While data grows from 78% to 102% of what the small sites could hold two copies of, 41,000 copies move in 58 views, nobody goes out, and then it rests.
- Hosts whose own names end in a number: only the last one is the peer's.

## What is left

- Writes that outrun the moves still fill small sites. In that live run 11 or 12 of 1,000 were refused or ended as unknown, and all others read back. Shedding did not free space within 15 s, so peers went out, and slots were on one host for about 40 s.
- Peers that all cross nine tenths together are all cut to 79%. So at 86%, 15% of the slots had only two sites.
- With two large peers and no third that holds everything, and too little room in the small ones together, stand-ins with no size kept changing in the model.
- The simulator's peers are each a host, so only the view's tests check hosts.

## The changed tests

| Test | Verdict |
|---|---|
| `spread_yields_to_capacity_and_no_sooner` | Stricter: the old assertions stand with rations of 0, and there is a new one without |
| `placement.txt` | The rule had to change those rows. The large roster's hash is the same |
| The wire tests of memory and space, on four sites | No assertion changed. They need four peers with equal shares, and don't test placement |
| Two known issues that became ordinary | Same bodies |
| The tiny third site, which may fill once at 8 MiB | A new test, loosened from never. It still forbids a second fill, any failed request and more than two moves a slot. A peer that overstates its room can learn that in no other way |
