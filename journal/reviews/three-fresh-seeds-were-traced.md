# Three failures of fresh seeds were traced

They are from [the check of c54aca23](promises-checked-again-on-c54aca23.md#fresh-seeds), and were run on 8bcc9870.

## 9613701: a slot moved into two sites

[Mended since](../bugs/views/a-drain-gave-up-a-site-too-soon.md). A peer left while the only other one of its site had a full disk for 1.6 s. That one had reported a sound disk with no room for another slot. A drain waits for such a peer for `disk_grace`, which is 15 s by default and may be drawn as 200 ms. The slot moved 230 ms after that report, to a site that had a copy.
The checker takes a peer to have room until it has a ration or is out, and this one went out 350 ms later. So the two differ only under a grace that short: the shrunk scenario passes with the default tuning.
A first guess was that the drain overlooks a peer that can't write at all. Counting such peers too changed nothing on eight seeds, and was taken out.

## 9612670: 61 writes could not be read

Two holders were frozen for 10 s behind a cut, and replaced. A client on their side still had the old view. When they woke, their proof of a majority was young by their own clocks, so they acknowledged its writes. Both were killed 0.3 s later.
Those chunks lost both holders that had them, and reads were refused with the holders' names, as they should be. The checker allows replaced holders 3 s to hear of it, but counted by the run's clock, so it looked only at the new holders. The check of minorities already counts from the waking. Now this one does too, for just those holders.
`sleepers-die-after-their-last-writes` has the case.

## 9614467: a move took over ten minutes

Not mended. The moves go on throughout, at the speed of TCP with 2% of loss over 280 ms, beside a download that fills the line's queue.

| The scenario, with one change | Simulated seconds to the end | MB between sites |
|---|---|---|
| As drawn | Fails at 670 | 37 |
| UDP is open | 78 | 35 |
| No loss | 125 | 31 |
| No download | 323 | 35 |
| The default tuning | 1,047, and passes | 43 |
| No drawn scale | Fails at 1,398 | 62 |

So it does not need a drawn tuning. After the first 100 s, 152 fetches of the one peer that is being filled time out, and are asked again of another holder. The slower runs send up to twice the bytes of the quick ones. Whether those timeouts cause that was not tested.
