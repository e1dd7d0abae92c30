# A site that is cut off serves by name

## The problem

A site with no line served a file by its hash from its cache, but gave 503 for `/d/obs/1/f`, which it had just served. Every read asks the catalog whether the version is still kept and public.

## The options

| Rule | Fails when |
|---|---|
| Fall back on the last answer whenever the catalog is silent | A catalog fails over, or is overloaded. A `--private` that was acknowledged a moment before is then undone in a whole, connected fabric |
| The same, but only without a majority | The last answer is a month old. A version that was closed long ago, and not asked for since, comes back with each cut |
| The catalog grants leases, and a change waits for them | Nothing is ever served wrongly, but one dark site holds up every retirement for as long as it is to go on serving |
| The second, with the answers kept fresh | A change comes during the cut, or in the seconds before it |

The last is built, and the others were only reasoned about. A gateway remembers the last 1,024 public versions that it has served. Every 4 s it asks each of their catalogs about all of them in one query, so that costs at most four queries a second, and none where nothing was served.
A version stands only while the last such answer was yes. If a catalog is silent while the peer has a majority, its versions stop standing, since others may be changing them.

The gateway counts as cut off after three looks, a second apart, have found no majority, and it looks again for each read. One look would not do: a process that was paused for an hour wakes with no majority, in a fabric that it can reach.

A gap of over 4 s between two looks, by either clock, ends the standing of all versions until their catalogs have answered again. The first version lacked that, and an independent check paused a gateway, closed a dataset, and woke the gateway with no line. It served the dataset, however long the pause had been.

## What it means

- A retirement, `--private` or takedown that is acknowledged elsewhere during the cut does not bind this gateway until it is in contact again. From then on every read asks the catalog.
- The same holds for one that was acknowledged after the last renewal, unless a read has met it. That is up to 4 s before the cut, or 14 s if the catalog was silent already. HTTP caches may keep such a version for 5 s anyway. To close that gap each retirement, and so each publication with `--keep`, would have to wait out a renewal before it is acknowledged.
- Private datasets, `latest` and lists of versions give errors, as before. So does a version that this gateway has not served since it started, even if another at its site has.

**Test.** `a_site_that_is_cut_off_serves_the_public_versions_that_it_has_served`, which also closes one dataset and retires another before the cut, with no read to tell the gateway.

## Telling whoever closes a version

Serving through a cut and closing at once can't both hold at that gateway, since nothing reaches it.

| Option | Verdict |
|---|---|
| A lease, after which the gateway gives 503 | It ends the service in just the long cuts that it is for |
| The order waits for every gateway | One dead peer would hold up every `--keep` |
| The order acts at once, and its answer names the sites with a peer that is marked down | Chosen |

`retire`, `set --private` and takedowns give `unreached_sites`, or a warning in text, and `peers` shows when those are up again. A cut that no view shows yet is not named, and a publication that retires or closes says nothing.

**A commit still keeps its parent's taken-down files.** They are not served. To refuse would stop every later commit to that dataset for a file that it does not touch, and finding one would cost the whole tree.
