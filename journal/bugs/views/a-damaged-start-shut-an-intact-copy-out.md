# A damaged start shut an intact copy out

**How it showed.** [A review's seeds](../../reviews/changed-tests-since-8bcc9870.md#an-intact-copy-is-taken-for-a-fork). A folder lost files of its role journal, and was admitted across a cold start with a short [reach](crashed-originals-passed-for-old-copies.md). An intact older copy went further, and stayed out as a fork.

**The mend.** A start whose role journal is damaged lists the greatest reach. All its slots begin blank, so its answers count as silence, and no slot goes on from it unnoticed. That is why an empty folder is no successor either. It can't list none, since a view admits it before it has read its data.

**Two mistakes of the first try.** It asked whether both the journal and the chunks had been found damaged or not, but the reach is listed before the chunks are open, so nothing changed. It also took the greatest reach for the folder's own, by which a damaged folder would have outrun every successor.

**What is left.** A folder that lost only its last segment is doubted and not blank, and answers for its roles, so a copy that goes further still stays out. And if a clone's journal reads as damaged once, the process dies between listing that and taking up its slots, and the next start reads it whole, its original is admitted as an old copy.

**Test.** `an_intact_copy_is_not_taken_for_a_fork_after_a_damaged_start`, on 199 seeds. `forks.rs` is unchanged.
