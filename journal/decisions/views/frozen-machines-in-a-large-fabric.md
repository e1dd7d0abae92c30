# Frozen machines, and returns, in a very large fabric

Both of these come from the records of [two full-size runs](../../measurements/where-the-time-goes.md). Neither change has been run on those machines.

**A freeze.** In the run with no hot role, three running peers of one machine were marked down as unreachable, in three views. They read those views 0.4 s after the first. So their machine had acknowledged nothing for about a second, and the probes convict after 0.4 s.
Among 500 rented machines that happened in both runs. Above 512 members a monitor now probes alone for 0.7 s longer. A dead machine's roles then wait that much longer too. A site's loss is found by other means, and as quickly as before.

The other way was to spare every host that is busy. On rented machines that is all of them, and a dead one would take 5 s to find.

**A return.** While any peer is late and a view behind, views are 3 s apart. Among 4,000 one always is, and reports of strain took every turn. So 273 restarted peers waited up to 3 s to be listed, and held their HTTP requests meanwhile.
Above 1,024 members, the rest is now 1 s while over a 64th of the roster has restarted and waits. Smaller fabrics keep the 3 s, which saturated machines need.
