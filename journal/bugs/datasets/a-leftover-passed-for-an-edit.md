# A leftover passed for an edit

**How it showed.** A copy from an earlier release had a file that the next version lacked, and whose own version was retired. When a later version had that name again, each fetch refused to replace it.

**Cause.** A whole fetch marks the folder as fully noted, after which a file with no note is the user's. But it notes only what the version has.

**Fix.** With that mark it records which files and folders it has left, by short hashes of their paths. Under those a file is judged as before the mark: if it may be from a retired version, it goes to `.selvedge-replaced`. One that was written after its birth is still an edit.

**Not chosen.** A note on the leftover would change what may be the user's file. Withholding the mark would turn refusals into shelving in all of the copy, for as long as one such file stays.

**Left.** Only 200 paths are recorded, so that they fit one attribute. Others are refused as before, as are links, which lose nothing either way.

**Test.** `test_a_leftover_without_a_note_is_not_taken_for_an_edit`, with attributes and without.
