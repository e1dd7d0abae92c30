# Slow views kept restarted peers out

**How it showed.** A sweep, at seed 4008521. After a power cut all peers had new addresses, and four waited up to 20 s to be admitted while other views were decided. So the proposer had no majority contact, its grace clocks stood, and a dead peer was not put out in time. Nothing was lost.

**Cause.** A restart at a new address waits until the old one has been silent for 5 s. The proposer asked there only when it composed a view, and a check that nobody repeats for about 3 s begins again. The proposer rested for 3 s after each view, since a peer was behind, so no check ended.

**Fix.** A proposer repeats any check that has gone unasked for a second, whether or not it bids.

**Test.** The regression scenario `slow-views-reset-duplicate-checks`.

**Cost.** At most a small frame a second for each such restart.

**A wrong guess.** That the views were slow for want of a vote. Asking only while a call was out changed nothing.
