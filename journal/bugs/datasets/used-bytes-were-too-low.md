# A dataset's used bytes were too low after a race

A commit or a retirement guesses what versions add, and an audit counts later. Two guesses could be too low.

**A commit** took the lower of its publisher's figure and its audit's. Each is counted against other versions, and was believed though those had been retired meanwhile.
Now a figure counts only while its versions are kept. With neither, the tree's whole size stands in.

**A retirement** passed its bytes to the next version, as far as that had room, and took the rest for freed. A later version may have them.
The rest now stays in the dataset's used bytes until the count. To pass it on from version to version would read all versions for each one retired, where they share nothing.

**What stays.** That later version's own added bytes are too low until the count. To raise every later version would show a dataset of 30 versions at 30 times its size.
A tight bound needs each version's difference from its predecessor, kept beside its count, with an index of the versions where the two differ.
