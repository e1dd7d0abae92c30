# Writes failed on a line that still delivered

**Found by** `scenarios/import-beside-homes.toml`, in which nothing fails but writes: on 3 of 9 seeds with stand-ins, and 1 of 8 with real bodies.

## The trace

In seed 4, a home's client wrote to 20 holders at once over a line of 20 Mbit/s, which its site's peers filled too. It delivered 700 KB/s throughout, but unevenly. Most parts took 1 to 2 s, those on the trunk to the largest site 5 s, and those on a few links 15 to 20.

Each holder has a window of its own, of 32 KB at least. The sixteen holders of that site share one trunk, which got about 80 KB/s, so their windows overfilled it, and it dropped parts that had waited 4 s. One write lost its parts twice in a row. Others reached that site in every second.

[An earlier rule](../checks/writes-on-a-full-line.md) was meant to excuse that, "as long as parts reach the holder's site". But writes have a path for each holder, so it asked whether parts reached that very holder, and none did. It also covered only parts, and seed 9's write was waiting for the answer to a question.

## The mend

While the way to a holder is full and the writer's line delivers anything, a write's wait for that holder costs none of its budget, for up to a minute from the holder's last word. Time replaces the count of tries, since four tries at a question are over in seconds.

With stand-ins, seeds 4, 7, 8 and 9 and the ten from 11 on then passed. A seed takes a minute or more.

**The price:** on a full line, a write whose holders are silent but not marked down fails after 70 s, not 10.

**Still open:** the queue itself. A window for each site, above those of its holders, would keep the trunk from dropping parts.

**Test.** `a_write_outlasts_links_that_a_full_line_starves_but_not_for_ever`.

**A hundred seeds.** `8eb16274` later passed seeds 101 to 200, with stand-ins.
