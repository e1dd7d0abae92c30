# A test judged one draw of a lossy line

`a_file_enters_a_site_once` allowed 100 downloads at once to bring 1.1 files into a site, on seed 1. After changes to membership alone, its case with 1% of loss gave 1.113.

Seeds 1 to 12 of that build give 0.84 to 1.11, with a mean of 0.92 and a deviation of 0.08. Without loss it is 0.82. The file has only 16 parts, so each that is asked for twice adds 0.06; that cause is from reading. Any change of schedule draws again, and about one draw in fifty is over the limit.

The lossy case now takes twelve seeds. Their mean must be under 1.0, and none may reach 1.3. One draw under 1.1 caught a rise of 0.18 half the time; the mean catches one of 0.08 as often, and one of 0.18 always. The cases without loss keep their limit.
