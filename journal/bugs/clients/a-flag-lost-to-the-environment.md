# `--dir` lost to the environment, and a drop hit another fabric

An independent test of the operator's tools exported `SELVEDGE_CLIENT`, as the page on backups says, and then gave `pin drop NAME --dir scratch`. It dropped the real fabric's pin, and exited with 0.
The command took a client's file whenever it had one, from whatever source.

Now a flag beats the environment, and two names of equal rank are refused. A peer's options have one variable for each flag, so they can't meet this.
The same reader saw that a second `cp -aL north north.snapshot` puts the new backup inside the old one, so the manual now fails if it exists.

Test: `a_fabric_that_a_flag_names_beats_one_that_the_environment_names`. Cost: a shell that exports both `SELVEDGE_DIR` and `SELVEDGE_CLIENT` must drop one.
