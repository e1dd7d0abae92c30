# `wget -N` missed that `latest` had gone back

**Found by** a review of the fix for [dates](dates-did-not-rise.md).

**How it showed.** A bad version was retired. `wget -N` of `latest/` kept its bytes, and exited with 0.

**Cause.** The version before it has earlier dates.

**Fix.** The retirement raises that version's dates above the retired one's. A publication whose base has been retired raises all dates too, since mirrors may have gone back meanwhile.

**Cost.** Mirrors that go by dates fetch that version again, also by its number.

**Test.** `test_a_sync_follows_latest_back_to_an_older_version`.
