# `keep` retired the good version for a stray file, or for an older tree

**Found by** an independent test that used the product by its manual, and one that tried suspected losses.

**How it showed.** A timer with `--keep 1` published a bare mount point that had an empty `.not_mounted`, and the real version was erased in 10 s. And of two runs on one folder, the slower ended last, made the old tree `latest`, and retired the corrected one.

**Cause.** `keep` only counted versions.

**Fix.** `catalog/succession.rs`, so that no interface can forget it.

- Each version that a `keep` retires needs a later one with four fifths of its files and bytes, or consent. It is compared with all later versions, since with `--keep 2` the second stray tree would pass beside the first. One consent covers all earlier versions. An edit needs none for its own parent, since it names what it deletes.
- A loss of one file, or of up to 64 KiB, counts only if it is over nine tenths. Otherwise a status file that varies would be refused.
- A tree from a disk says which version was the latest before it was read. If another has come, a native client looks at the folder again, by its times alone, and fails if it has changed. Python sends the folder again.

**Wrong guess.** Python first sent a mapping again too. A test showed that it is promised to send it once, and a mapping has no older look.

**Cost.** A tree that rightly shrinks needs `--allow-shrink` once.

**Limits.** An archive over HTTP can't be looked at again. It is refused if it would retire a later version, and otherwise still becomes `latest`. A folder that became a link passes if it had under a fifth of the tree.

**Tests.** `succession.rs` among the trees' tests, and `test_a_folder_is_read_again_if_another_run_has_published_it`.
