# The fetch of one file did not resume

An independent test of datasets interrupted such a fetch at 70%. The next began at 0, and the hidden part stayed for good.

**Cause.** Parts had random names, so only a fetch that owns the whole folder could read or remove them.

**Fix.** A part's name begins with a hash of its target's. The fetch of one file reads those parts, and sweeps them at its end. It costs one listing of the folder.

**Test.** `the_fetch_of_one_file_clears_what_an_earlier_one_left`.
