# Python fell silent while it read a file again

**Found by** an independent test of the clients, with a slow disk. A folder with a file that took 130 s to read could never be published: 408 each time, and behind nginx from 60 s on.

**Cause.** The fix for [torn files](mapped-file-was-published-torn.md) reads each file twice. Python did the second reading in the middle of its request, and sent nothing meanwhile.

**Fix.** For each second of that reading it sends 64 KiB of empty global headers, which a gateway skips.

**Not chosen.** Reading everything again after the upload would refuse a file that changed only after it was read whole. A filler for every so many bytes needs no clock, but is too rare on a slow disk and wasted on a fast one.

**Test.** `test_python_goes_on_sending_while_it_reads_a_file_again`, which failed before the fix.

**Cost.** 64 KiB a second during second readings that last over a second.

**Left.** The same test found that a small publication waits 146 s for a hung gateway, since an archive's size is not known when its timeout is chosen. That was [mended later](python-could-not-tell-slow-from-hung.md).
