# Taken-down bytes stayed in a journal that a start had skipped

**How it showed.** Harsh seeds 105892 and 109287: minutes of failing reads and a restart, beside takedowns.

**Cause.** Journal files that a start goes on without were kept for good, and a role's log may have a chunk's body.

**Fix.** Once the fabric has any takedown, a checkpoint replaces those files of the role journal. The start skipped them only because the other holders had everything.

**Test.** `taken-down-bytes-in-a-skipped-file`, which failed on three of its eight seeds.

**Cost.** In such a fabric, an operator can't salvage those files, even ones that an older build skipped on weaker grounds.
