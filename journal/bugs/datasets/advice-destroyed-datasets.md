# A full fabric's advice destroyed datasets

**Found by** an independent test that used the product by its manual.

| How it showed | Cause | Fix |
|---|---|---|
| A full fabric said "Drop a pin". The only one was a catalog's, and all its versions went | Nothing told a role's pin from an operator's | The command, HTTP and both clients refuse a role's pin without `for_good` |
| `delete-role` took a catalog, and `obs@1` then named another tree | Only declared roles were protected | The owner refuses the fabric's own kinds |
| One publication that was too large kept the fabric full for a day | Its chunks waited for a rerun, whatever the room | While a walk is due later, the catalog asks every 10 s whether any slot is full, and then begins it |
| `publish NAME .` beside `up` turned 150 MB into 24 GB | The peers' folders grew as they were read | The first look refuses a tree with a peer's label or a fabric's credentials, before anything is stored |

Views still take a drop of any pin, since old logs must replay. To free a failed publication's chunks at once was the other way, but a rerun would then send everything again, in a fabric with room to spare.

**Cost.** A catalog with dead bytes takes a few small turns each 10 s, for up to a day. A look opens each `.toml` file.

**Limit.** An archive over HTTP is not searched for such files, nor is a single file that a commit names.

**Tests.** `no_slip_of_an_operator_destroys_a_dataset_or_publishes_the_fabric`, its twin in `test_commits.py`, and `what_a_silent_publisher_has_left_is_freed_once_the_fabric_is_full`.

A test of clients also found that `--put t/year=2027=out/year=2027` took `./2027` if its source was missing. With several `=`, the source must now begin with `./` or `/`. The first test above has that too.
