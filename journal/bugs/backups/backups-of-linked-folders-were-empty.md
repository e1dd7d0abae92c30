# The manual's backups of linked data folders were empty

**How it showed.** A review of `docs/backup.md` raised the doubt, and a test confirmed it. If `data` or a peer's folder in it was a symbolic link, `tar` and `cp -a` kept the link alone, and reported no error.

**Fix.** The commands follow links. A restore then has plain folders.

**Test.** `the_manuals_backups_have_the_data_of_folders_that_are_links` in `selvedge`'s `stops.rs` runs the manual's own lines.

**Cost.** None to the product. Archives that were made with the old commands may be empty, and a restore does not bring the links back.
