# Work that was set aside

`0d25851f` has scoped tokens, live replay and changes for speed, which failed CI and were taken off main together. Only some of its bug fixes were carried over, and their entries name it. The rest can be taken up from that commit. It also loosened tests, and its new storage rules had no independent test.
