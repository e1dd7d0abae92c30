# A holder that was taken back stayed blank

**How it showed.** No disk lost anything and every peer was up, but a slot waited for an operator. A missing holder had come back by a move, its disk failed for 4 s as that ended, and another holder lost power.

**Cause.** An incoming holder is blank. In an incomplete slot it can be ready without becoming trusted, and then counted as an empty disk.

**Fix.** A holder that has pooled the others' data is doubted when the move ends. A restart would have made it so anyway. That first missed a holder whose disk is full: it only hands its data over, and the move ends without it. Both other holders then have everything, so it is doubted too.

**Test.** `returned-holder-stays-blank.toml`, and `a_holder_that_was_taken_back_is_no_empty_disk` and `a_holder_that_only_handed_its_data_over_is_no_empty_disk` in the model.

**Cost.** None.
