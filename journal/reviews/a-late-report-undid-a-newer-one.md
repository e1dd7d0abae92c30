# A late report undid a newer one

**Found by** a harsh sweep of `1bcf6e86`, at seed 1742011629.

**How it showed.** A peer's syncs failed for a while, behind a lossy link. Two minutes after all faults had ended, the view still listed its disk as failing, and the peer stayed out.

**Cause.** Other peers held copies of its report that the disk failed. One view had its next report, that the disk was sound, and a later one had such a copy. The peer took both views in one step.
It reported only when its own word or the view's had changed since its last look, and neither seemed to have.

**Fix.** It reports again in every view that differs from its word. Stalls and addresses were already compared with each view.

**Wrong guess.** That one of the stores had kept an old error. The disk's own state was sound throughout.

**Test.** The scenario `a-late-report-undoes-a-newer-one`, whose first seed failed without the fix.

**Cost.** A report is repeated in each view that comes before it is met. A late copy can still mark the disk for a view or two.
