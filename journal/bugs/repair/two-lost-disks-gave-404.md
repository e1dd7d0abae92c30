# Two lost disks gave 404

An independent test of the store found this. 300 chunks were acknowledged while one holder was stopped. It came back and learned their names, and the other two then came back empty, one after the other. 298 chunks gave 404, under `healthy`.

When nobody has a body, its name is dropped in silence unless somebody says that it may have held it. Only a peer that missed segments said so. One that had lost its whole folder was trusted again once it had the names, and said no more than a peer that had rebooted.

Now a peer says so of every name in a slot, from any start that shows a loss until it has every body again:

| The start finds | What remembers it |
|---|---|
| Missing or short segments | The journal, as before |
| An empty or damaged folder | The view, and the journal |
| Fewer segments than its boot record lists, as after a rollback | A new record in the journal, which does not count towards losses that nobody can name |

The cost is that an unfinished write is more often listed after one disk's loss, if another holder has rebooted too.

To list every name that no two holders are sure about would be simpler. But each power cut in a write would then leave the fabric `unavailable`. So two disks that are both rolled back across reboots, which nothing can detect, still give 404. That is outside the assumptions. To count a detected rollback as lost segments would list every slot after a restore without its mark.

The tests are `disks_that_are_replaced_in_turn_hide_no_loss`, and the scenario `holders-lost-in-turn`, whose eight seeds all call chunks absent without this. The simulator's check was there already, but no schedule had a line slow enough.
