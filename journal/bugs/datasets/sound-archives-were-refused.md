# Sound archives were refused

**How it showed.** An upload got 400 for `bsdtar`'s archive of any tree with two subfolders, for a line break in a pax record, and for a sparse file in the pax format, which `bsdtar` makes unasked.

**Causes.** `bsdtar` sends all of a folder's names before it goes into any. The builder had closed each subfolder as empty, and took its files for a second folder of that name. The `tar` crate splits pax records at line breaks, and not by their lengths.

**Fix.** An empty folder that still waits to be sorted can be entered again. The gateway keeps the bytes of each entry's headers, and reads names, times and sparse maps from those. It takes no name from the crate, which could find a `path=` inside an attribute's value.

**Option.** `tar-core` parses all of this, but has had one release, and this input comes from the network.

**Still refused,** with a cause: pax's sparse formats before 1.0, and a file of 8 GiB or more whose size follows a record with a line break. The crate would miss that size, so the two are compared.

**Tests.** `test_archives.py`, with GNU tar and `bsdtar`.
