# A removed peer had the only copy

An independent test of the store found this. A holder died and was replaced, and all three copies then rotted unseen. `remove` succeeded, the peer was turned away when it came back, and the chunk stayed lost beside good bytes.

No removal can know of rot that nobody has read, short of reading every chunk first, and rot can come just after. To let the peer back in would undo what removal is for, since its credentials may be in other hands. But bodies verify themselves. `lost-chunks --recover-from DIR` reads the segments of any folder, and stores again each listed chunk whose bytes match its name. It changes nothing in the folder. It does not look for losses that views can't name.

The test is `a_lost_chunk_is_recovered_from_a_folder_that_is_no_longer_in_use`.
