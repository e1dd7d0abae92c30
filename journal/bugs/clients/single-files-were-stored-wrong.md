# Single files were stored and fetched wrong

An independent test of the clients found five mistakes beside those of datasets. Each test below failed before its fix. Those of files are in `checks/users/test_single_files.py`.

## A repeated upload stored an empty file

Python's `put_file` seeks to the file's end to measure it. After a failure the position stayed there, so the same call then stored nothing, and gave the empty file's name.
Any failure now puts the position back, at no cost. Test: `test_python_can_repeat_an_upload_that_has_failed`.

## A file that was saved meanwhile was stored torn

`put` and `put_file` read to the end, wherever that then was. Both now compare a regular file's size and time of writing before and after, and fail if either has moved. The change time is left out, since a save by renaming moves it and tears nothing.
**Cost:** a log that grows during `put` is an error; `put - < FILE` takes it as it comes. Chunks that were sent before the error stay stored. Writes through a memory map can move no time, and unlike [a publication](../datasets/mapped-file-was-published-torn.md) these don't read twice.
Tests: `test_put_names_no_file_that_is_saved_meanwhile` and `test_python_stores_no_file_that_is_saved_meanwhile`.

## `get -o` did not sync its rename, and made setuid files of root's

A power cut after exit 0 brought the old file back. It now syncs the folder, which costs one more sync. Always syncing the whole disk, as a fetch does, was dropped: a small file would wait for other programs' writes.
It also copied the old file's whole mode but not its owner. It now copies the owner if it may, and only the nine bits of permission.
Test: `test_get_outlasts_a_power_cut_and_gives_away_no_rights`.

## A doubtful call's key gave 422

Python sorts nested mappings if the caller gives a key. A call with none went unsorted, so its repetition with the key of its `UnknownOutcomeError` had other bytes, and was refused though it had run.
Such a key now leaves the order alone too, at no cost. Sorting always would change what roles get from programs that never give a key. Test: `test_a_doubtful_calls_key_holds_for_the_same_arguments`.

## What a second test found

On an rclone mount, `get -o` left an empty file or none in a quarter of the runs, as the last release did. It renamed its draft with two descriptors open, and such a mount takes the bytes at a close. It now has one, and closes it first. Test: `test_get_closes_its_file_before_it_shows_it`.
It also sets the group apart from the owner, which only root may change. Python no longer asks a spooled file for its descriptor, which had moved it to the disk. Neither has a test.
`put` refuses a file whose times are still settling on a caching mount. That stays: it can't be told from a write, and a second run passes.
