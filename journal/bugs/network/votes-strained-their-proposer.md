# Votes strained their proposer

**How it showed.** In `hot-owner.toml`, four idle roles changed owner on four seeds of four, and on two of four with an earlier build. The test allows none.

**The cause.** The cold start swamps a few hosts, and their reports of strain made one view a second for six seconds. Each view brought its proposer 49 votes at once, and it got only about 15 other frames a second.
So its frames waited long on average for four seconds in a row, which is the sign of a full host, and it sent its roles away. Its host was nearly idle.

**The mend.** Frames of the membership protocol don't count toward a shortage.
