# A crashed site was outwaited

On [a saturated machine](../checks/eight-draws-of-a-saturated-machine.md), the first view after a site's death often marked only a few of its 30 peers down. The rest were still up when they began to start again, and roles then waited over 22 s.

**The cause.** The few came from their neighbours, who had been refused. The site's monitors missed their challenge within a second, but a starved monitor then waits eight times its own lag, and leaves each of its stalls out of the silence.
Both are right for silence, since an answer may be waiting for the processor. But every peer of the sample had refused a dial, and monitors did not look at that.

**The mend.** Once its whole sample has refused since the challenge, a monitor allows nothing for its own lag. It still needs its proof of a majority, and a calm monitor behaves as before.

With near datagrams and without this, the test's 24 seeds had a mean of 16.3 s, and four over 22 s. With it the test passes.
