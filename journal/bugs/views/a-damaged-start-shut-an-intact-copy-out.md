# A damaged start shut an intact copy out

**How it showed.** [A review's seeds](../../reviews/changed-tests-since-8bcc9870.md#an-intact-copy-is-taken-for-a-fork). A folder lost files of its role journal, and was admitted across a cold start with a short [reach](crashed-originals-passed-for-old-copies.md). An intact older copy went further, and stayed out as a fork.

**The mend.** A start whose role journal is damaged lists the greatest reach. All its slots begin blank, so its answers count as silence, and no slot goes on from it unnoticed. That is why an empty folder is no successor either. It can't list none, since a view admits it before it has read its data.

**Two mistakes of the first try.** It asked whether both the journal and the chunks had been found damaged or not, but the reach is listed before the chunks are open, so nothing changed. It also took the greatest reach for the folder's own, by which a damaged folder would have outrun every successor.

**A third mistake, which lost data.** The start listed the greatest reach at once, and wrote its blank slots only afterwards. An independent check killed a clone between the two, and let the next start read the journal whole. That one went on from its data under a word that shut nobody out, so its original joined, and lost four acknowledged appends.
Going back to the short reach was no cure: with two such folders, the `declare-lost` that `status` asked for then denied 9 reads of 80. So the order is turned round. A damaged start takes up its blank slots without waiting, and lists its word once the journal has them durably. A start in between still owes its own reach.

**What is left.** A folder that lost only its last segment is doubted and not blank, and answers for its roles, so a copy that goes further still stays out. So does one behind a start that dies between recording its blank slots and listing that.

**The price.** A clone that stayed damaged no longer kept its original out, as an empty one never had. That needs clones of most peers, which the manual forbids, while the loss that this mends needs only a power cut and two bad volumes. [A later rule](blank-clones-let-their-originals-in.md) holds in both cases.

**Test.** `an_intact_copy_is_not_taken_for_a_fork_after_a_damaged_start`, on 199 seeds. `a_clone_that_reads_as_damaged_once_still_keeps_its_original_out` has the third mistake.
