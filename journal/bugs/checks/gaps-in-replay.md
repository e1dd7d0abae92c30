# Two gaps in replay

**A clock that is read in seconds** passed `--check-determinism` 18 times in 20, since both processes ran side by side.
The second process now runs first, and the other a second after it has ended. That doubles the time. Only a run that differs is repeated with a line for each step. `tests/faulty_program.rs` has such a role.

**A deep method** passed on one thread and aborted on three, since helper threads had 2 MiB of stack and the main thread 8.
A run and all its threads now have 8 MiB, whoever calls it. `deep_role_code_runs_alike_on_any_number_of_threads` takes 3 MiB.
