# An empty or unchanged tree retired a dataset's history

**Found by** a review that ran a mirror's timer as its users would.

**How it showed.** `publish --keep 1` of a mount point whose volume was away, or of what `tar` writes for a missing folder, made a version with no files and retired the only real one.
With `--keep 3`, two runs that changed nothing retired Monday's data, which had changed only once.

**Cause.** Every commit made a version, and `keep` counts versions.

## Empty

**Fix.** The catalog refuses a tree with no regular file, unless the commit says that it is meant. So no interface can forget to. Folders don't count, since a fresh volume has `lost+found`, and nor do links, since `tar` of a link to a folder stores just that link.

The wish belongs to the `Source`, not to `Options`: programs write that struct out in full, and a new field would have broken each of them for nothing.

**Not chosen.** Refusing a tree that has shrunk by some share. No share is right, and real datasets do shrink. [That was wrong](keep-retired-for-an-unsound-successor.md).

## Unchanged

`curl -o`, `git checkout` and most generators write the same bytes with new times, so equal roots are not enough.

| Option | Why not |
|---|---|
| Equal roots only | Such a timer would still retire all history |
| A version for new times, which `keep` does not count | They would pile up without bound |
| A version for new times, which replaces the one before | A number that was cited yesterday would be gone, and mirrors would fetch everything again |
| A hash of the tree without its times, made while it is read | Earlier releases' versions have none, and a reader that goes over a folder twice would have to undo it |
| The catalog compares the trees | Each page would go through its journal |

These were reasoned, not built.

**Fix.** The publisher already compared its tree with the latest, for dates. It now also reports if only times differ, and the catalog believes that only of the version which is still the latest at the commit. A tree from memory is compared only if its size is the same, and only up to the first change.
The commit then makes no version, and answers with the latest. It still takes `keep` and the settings, and raises the revision, so it ends changes that were held up. It always leaves a receipt, under its draft if it has no key. Otherwise a repeat after a later publication would bring the old tree back.

**The first draft of this was wrong.** It took the audit of the new tree for proof of the old version. But a publication also stores again what the fabric has lost, under its draft's pin, and a walk may have passed that hole already. The chunk would have gone with the old pin.
So the version that is answered is audited itself, under the catalog's newest pin. If it lacks a page that the new tree can't supply, the new tree becomes a version after all.

**Cost.** A `touch` alone can't be published; the times come with the next real change. Pages with new times are stored, and freed by the next walk. The answer is 201 either way, since programs check for that.

**Tests.** `unchanged.rs` among the trees' tests, `test_no_way_of_publishing_takes_an_empty_tree_unasked` and `test_a_timer_makes_no_version_of_the_same_bytes_with_new_times`.
