# A retired version listed as empty

An independent test of the clients retired a version while `rclone sync` read it. rclone tried again, found no keys, deleted its whole copy and exited with 0. boto3's listing ended after one page.

**Cause.** `Datasets::keys` turned "not found" into no keys, as Amazon does for a deleted prefix.

**Fix.** A listing in a version that is not kept gets 400, and so does one of the whole bucket that resumes inside such a version. 404 would not do, since some clients take it for an empty folder.
A listing of one numbered version no longer depends on the latest, whose retirement used to end it. `/d/` gave 404 already.
A listing with its bucket in the host's name got the list of buckets, which also reads as empty. It now gets 400 (`test_a_listing_by_virtual_host_is_not_an_empty_success`).

**Cost.** Asking whether a version's prefix exists now gives an error, not an empty list.

**Test.** `test_a_retired_version_does_not_list_as_empty`. `test_odd_requests_and_names` has the lesser mismatches that the same test found: a prefix with no keys, a bare carriage return, a tag without quotes, `partNumber=1` and `versionId=null`.

**Still open.** A `GET` of `latest/PATH` carries nothing that names the listing before it, so no server can keep such a sync to one version. The manual's commands use numbers.
