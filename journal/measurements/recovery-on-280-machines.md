# Recovery on 280 machines of one core

## The questions, written before the machines were started

On 280 machines of one core, `582652bd` lost nothing, but failed requests for 24 s after a blackout, 12 s after a healed cut and 8 s in a surge.

1. **What stands in the way, second by second?** The simulator shows the blackout, understates the heal, and does not show the surge at all. Mends that won there gained almost nothing on nearly full live cores.
2. **Why did one slow machine's client have all the main job's failures, and why was the last machine ready only after 105 s?**
3. **Do the mends hold on machines?** One machine has no stolen time, no tunnel, and no paths that must open again, which begin above 256 machines. So 280 is the smallest cluster that answers this.
