# A miss was taken for an absence

A [mirror that fetches on a miss](../../decisions/disks/fetching-on-a-miss.md) gave 404 for a file that its origin had: after a commit had deleted the file, or when `mirror add` ended a fetch under way. An independent check found both.

A path's record had one word for "the origin has answered", and a reader inferred an absence from that and from there being no file. But a wish, and a fetch that is dropped, also leave a record with no file.
Absence is now a word of its own, which only the origin's 404 sets. With no file and no such word, a reader waits or wishes.

A simulated workload, which is not yet in the sweeps, checks for false absences, and about 150 seeds had shown none. Nobody else changes its dataset, and the files that make room are those checked longest ago, so such a record was probably always due.
