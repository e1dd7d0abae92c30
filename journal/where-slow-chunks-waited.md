# Where slow chunks waited

**The problem.** On lines offered twice what they carry, chunks [missed their 3 s](shortages-that-pass.md), and the test had become an expected failure. The guess was that queues stood at the holders' uplinks. Traces of single slow reads showed other causes. Every figure here is simulated.

| Cause | Rule now | Seeds that then missed 3 s |
|---|---|---|
| At the start | | 5 of 12 |
| At a cache, a chunk's second part waited 4 s behind later chunks' first parts. Older ones went first only with 128 waiting, which a cache never has | A chunk of up to 256 KiB ends before later ones begin | 4 of 12 |
| Each holder refers readers to caches that asked it earlier, so none waits for itself. But a chunk has three holders, and a cache fetches it again. Caches waited in rings, for up to 21 s | A fetch takes other sites' readers only once it has asked a holder, and sends them away when it is referred | 2 of 12 |
| A caller was held only while its chunks alone were over 128 | All its requests count, and that is remembered while chunks are slow. The hold ends when it offers under half of what was served | 5 of 32 |
| A full uplink counted as a busy host, which turns the limit on chunks off. One caller reached 765 open reads | Hosts are busy only if answers that need no work are late too | 0 of 32 |

On a later build one seed took 3.09 s. A path's delay was forgotten a second after its last part, so a stalled link ranked first. It now counts what it owes, and the worst of 20 seeds fell from 2.95 to 2.65 s.

The readier hold had a cost: on busy hosts that lost a site, one calm moment refused up to 185 requests of a backlog. Time on busy hosts no longer earns a hold.

A longer target for small windows, and a hold that gives way slowly, gained nothing. A turn for each site at the uplink was not needed.

**Still open.** Three caches that are referred to each other within one round trip can form a ring. A caller that never passes 128 is never held, and its slowest reads take 4 to 5 s. A held one can leave most of its line idle for seconds.

## The other weakened tests

- **A call on full disks** failed because full disks move roles. A move lengthens the numbers that a receiver keeps of its sender, and that byte counted as growth. It no longer does, and the test passes on 12 seeds.
- **Eight peers' repair** is judged on each seed, not by the mean. Its margin is thin: an earlier build took 0.27 of the line on one seed, against a limit of 0.25.
- **Three tests of when refusals begin** stay weaker. The window's needs a patience of 3 in place of 7 for its old warm-up, and `a_shortage_that_passes_refuses_nothing` already fails at 5. The router's two were not tried.

## A thousand overloaded peers

- A site's monitors put their deadline off by up to twice the lateness of each turn. On hosts that are always late it hardly comes, and the site's neighbours then send 8,000 suspicions a second. With the usual lag left out, the view came after 1.8 to 1.9 s on two seeds. An earlier build had needed over 10 s on one of them.
- After the return, one host took so many handshakes that a round of its 16 processes lasted 9 s, and they were marked down. Giving returning peers 18 s stopped that, but no run of four then caught up within a minute. The first peer's host has many duties, and a conviction seems to be what relieves it.
- Asking late holders for receipts at every eighth look, with the monitors' change and some smaller ones, mended [the slow host](shortages-that-pass.md#a-slow-host-that-stays-overloaded) on both seeds that were run. Two seeds of three of the thousand then kept every promise, with 14 to 80 running peers marked down. One of the two also did without those changes.

The first and the last were kept. The case stays a known issue.
