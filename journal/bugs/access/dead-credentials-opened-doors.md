# Dead credentials opened other doors, and failed ones closed public data

**Found by** independent tests of access, and of outside programs.

| How it showed | Cause | Fix |
|---|---|---|
| A revoked host read every private dataset over S3 | The keys came from the tokens' hashes alone, which each host's file has | They also take a random salt, which the first token directory keeps |
| A presigned address read for 15 minutes after its end, with its signature moved into a header | Requests were sorted by substrings, and the header won | A query that names our key is judged as presigned. A header's signature must cover its date |
| Credentials that had expired unused read any file by its hash | Enquiries had a partial copy of the links' check | Both use `admission::judge`. An enquiry gets only the finished release's programs |
| Behind a proxy with a password, or one that changes `Host`, a public file gave 401 or 403 | Credentials that failed ended the request | They count as none, and their error is given for whatever is not public |

**The salt.** It records how many hosts were revoked when it was drawn. A gateway confirms its view, reads the salt, and offers a new one if the view has more. So `revoke` needs no second step that a crash could lose. A role's own randomness is replayable, so the gateway draws it. It is used for 20 s at most, also by a download that is under way.

**Not for failed credentials:** the list of datasets or buckets, `?parts` and `?bundle`, where a token or key of ours was meant. A stranger's answer to those would pass for the holder's.

**Cost.** The upgrade and each `revoke` change all keys for S3, and end presigned addresses. Keys can't be checked while that directory is away for over 20 s. A peer that is *removed* keeps the salt, since it left in trust; revoke its host if it should not.

**Tests.** `test_revoking_a_host_ends_all_keys_and_leaves_what_is_public`, `test_no_header_gives_a_presigned_address_more_time`, `credentials_that_expired_unused_are_refused_as_on_a_link`, `credentials_that_fail_read_what_a_stranger_can`.
