# Excuses that were wider than their reasons

Each was added to the simulator after a failing run.

| Excuse | Now |
|---|---|
| One peer that can dial no bridge made the whole fabric unconnected | Only that peer is excused. |
| One body a minute stretched recovery to 1,800 s | It takes 1 MiB a minute. |
| A failing holder excused any incomplete slot | Only while a member wants a body. Then the wait is needed: the disk may have the only copy. |
| A fenced write's answer after its slot moved | Removed. |
| Verdicts by probe were unchecked with any network, and excuses never ended | Checked at up to 2% loss and bursts of 100 ms. A `lossy` fault excuses from over 1%. Excuses end after 30 s of quiet, which showed [a bug](../views/convictions-that-waited-in-a-paused-peer.md). |
| An exit on a dead disk | Removed. |
| Every process was given a seed that answers | Only clients, joiners and empty disks are, or all once an address has changed. |
| No restart at a new address beside a loss; no network over 200 ms or 1 MB/s; drift of 1% at most | All are drawn, with drift up to 6%. |

Two stay. A process whose clocks all stood still can't know that its verdict on health is old. And a stranger can't dial a fabric that is wholly behind NAT.

`lanternway-shared-hosts.toml` still has hosts that are cheaper than [those measured at sixty sites](../../measurements/full-size-on-an-ordinary-internet.md), so its passing says nothing of that run.
