# The upgrade, growth, takedowns and clients were checked

A tester who wrote none of these rules asked what each assumes, and built that case on live peers.

## A copy that had acted alone took the real fabric over

[The rule](../bugs/views/copy-from-a-fabric-of-one.md) lets an old copy of a sole founder run with its first credentials, since no current peer links to it. It assumed that the copy never gets current ones afterwards. But that is what an operator does on seeing it refused.

| The copy | What happened in a fabric of four |
|---|---|
| Was 90 views ahead, and was restarted with current credentials | The other peers adopted its snapshot, and so a roster without them. Nothing could be read |
| Was as far ahead, and read them while it ran | All three exited, since its next change gave another digest |
| Was behind, and was sent a snapshot | By reading, it joins as a stale holder whose role logs may outrank the fabric's |

Two rules mend it. A view of several peers under rules 4 is followed by no view of one, so such a peer or client takes nothing from a lone peer that is level or ahead, and tells it so.
And views list the last 256 incarnations that were admitted alone, so a copy that is behind sees that its own is not among them. Either way the copy exits with its folder intact, and the live cases leave the other three serving.

| Option for the copy that is behind | Why not |
|---|---|
| Record only the version at which the fabric grew | A copy may have forked below it, with the same generations as the true founder |
| Refuse every snapshot on a folder of one | A copy that never ran could not rejoin, nor could a founder that crashed as it grew |
| Empty the folder by itself | It may have the only copy of what old clients wrote, or of a slot that never moved |

A copy from more than 256 lone starts before the growth is refused too, and needs an empty folder.

## Smaller faults

| Fault | Now |
|---|---|
| A repeat of an `issue` that was cut short renewed neither the founder's credentials nor the clients' files | It writes all again |
| `up` gave a founder the right to act alone back after `issue` had grown its fabric | The authority remembers the growth |
| A list that named a plain chunk as a list could be read in ranges, and neither mode took it down | The chunk counts as one of the file's |
| A list of empty lists was erased without a mode, and the empty file with it | It needs a mode |
| Erasing could remove a file's record before those of its nested lists, which then stayed for good | The file's own goes last |

## What held

| Rule | Tried |
|---|---|
| The upgrade | 40 fabrics of three to six peers, from all three releases, under writes and takedowns. Each was stopped or killed within 1.2 s of a join, drain, removal or restart, and upgraded with one peer late, with two kills in the first start, by a restore, or one peer at a time by mistake. No chunk, append or takedown was lost. A power cut was a kill and a lost boot record, so unsynced pages survived |
| An absent peer | `declare-lost` before the first view, from each release, and that peer's return |
| Older clients | Refused with the cause. One of `19a02d8` only names the two link versions |
| Credentials on a second machine | Beside a running sole peer, an empty folder or a copy exits. With that peer down, the empty folder waits |
| A file's takedown | Shared parts, a peer that was away, a dropped pin, a wiped disk, and a gateway killed while it erased. No file on any disk kept an erased part |
| Python | 1,500 requests through a proxy that spoilt 30% of exchanges in 14 ways. No wrong byte and no false acknowledgement |
| `run` | Workloads with no `[load]`, on an emulated network with a dead site, in a growing fabric, and without a majority, where the report says that they were not checked |
| Offsets and the first sync | By reading, and a start on a read-only disk. A read-only folder of an earlier release is refused, since its label can't be written |

Two copies of a fabric that still has one peer both act if they don't meet first. Nothing can tell them apart, so that is an assumption.

## Changed tests

| Change | Verdict |
|---|---|
| Narrower excuses | Narrower but for one case, now closed: two dead peers to which a slot had only begun to move excused a chunk whose holder was alive |
| Seeds on all cores | The same seeds, and the same first failure |
| Upgrade episodes | Stricter about older programs. They upgrade only a quiet fabric, so no lasting test upgrades during a move |
| Two drawn schedules | Sound as tests. The fault of seed 6602110 is not mended, and now has no test: 1,200 further seeds showed no violation |
| The audit's "repair has stalled" | It failed a repair that ran at about 200 kB/s beside a download, since the chunk that it named came last. A lacking chunk now has the allowance of a move: time while bodies arrive at a fair rate, up to the stage's 30 minutes |
