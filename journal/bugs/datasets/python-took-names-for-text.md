# Python took names for text

**How it showed.** In a Latin-1 locale, Python published `zürich` with other bytes than the disk had, and got 404 when it fetched that name.

**Cause.** Names were decoded by the locale, and encoded as UTF-8 for tar headers and URLs.

**Fix.** Names on disk are bytes from the listing to the header, and from the URL to the new file. Text that a caller gives, in an address or a mapping, is UTF-8 in any locale. A mapping was sorted by the locale's encoding, which failed for `€`.

**Wrong guess.** `os.fsencode(os.listdir(descriptor))` seemed exact. The test in Big5 showed that it is not: `A2CC` comes back as `A451`. Python lists a descriptor only as text, so outside UTF-8 it is listed through `/proc/self/fd`.

**Also mended.** A tree 600 deep raised `RecursionError`, and now names the limit of 256. A fetch that failed, or got Ctrl-C, first tried up to 16 queued files. It now cancels them, and waits for none: those under way can make no file once it has ended.

**Tests.** `test_python_keeps_the_bytes_of_names_in_any_locale`, `test_python_names_the_limit_of_depth` and `test_a_fetch_that_fails_waits_for_no_other_file`.
