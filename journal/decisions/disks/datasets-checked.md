# A check of datasets

Each rule was read for what it assumes, and a schedule was built by hand to break that. No fault test had been changed or deleted.

## What broke

**A repeated commit ran twice.** It was known only by its kept version. Once that was retired, a repeat made old data the latest, and with `keep` retired newer versions.
A dataset now records the highest draft whose version is retired, and a closed draft up to that one can neither commit nor open again. An open draft is no repeat, so a slow publisher still gets its version.
To refuse every closed draft would be simpler, but an upload would then fail after any 40 s of silence. A publisher whose repeat is refused reports an unknown outcome.

**A walk freed what a repair had stored.** The walk skips pages that it has opened, which assumes that it carried all under them. That is false above a hole.
A repair that began before the walk filled the hole under the old pin, its version was skipped, and the pin was dropped. A walk that meets a hole now forgets its opened pages before it takes more versions.

**A version was acknowledged on a dropped pin.** A publisher learns of an operator's drop by writing under the current pin, but during a walk its base may rest on the old one. It now asks about that pin too, with one request.

**A fetch removed a user's file** if the version had a folder of that name. Such a file now goes by the rule for all leftovers. A link has no data, and still gives way.

## Read, and not run

- A hand-made tree with one name as both link and folder ends a fetch with an error. No folder is opened through a link, and a link can't be renamed over a folder. `--delete` removes by path, but only in folders that were opened in that way, so it assumes that no other program swaps one for a link meanwhile.
- `/d/` decides on the dataset before it reads any chunk, and takes no hash from a caller. A writer can name any chunk in a public tree, but can also open any dataset.

## Left open

A new version inherits its base's holes until a walk finds one. Views keep no trace of an accepted loss, so a publisher can't tell when to doubt its base. A count of losses in the view, kept with each version, would mend that.
A walk in a role that can't grow was not tried.
