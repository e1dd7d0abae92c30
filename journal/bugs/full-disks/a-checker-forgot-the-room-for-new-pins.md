# A checker forgot the room for new pins

**How it showed.** When journals of async calls grew by a few bytes, seed 3 of `a_fabric_that_small_folders_and_a_role_have_filled_frees_a_retired_version` failed: "peer-0 has a sound disk that counts as Full".

**First guess.** A turn of the catalog no longer fitted the 4 KiB that it may add to a full role. But the workload had passed all its own checks.

**Cause.** The checker works out a peer's reserve from its files, and left out the 160 bytes for each chunk under a role's pin, which [were added later](freeing-needed-what-it-frees.md). Here that is about 1.8 MB of 12 MiB.
On seeds 1 to 6, each peer that was looked at ended full by its own, documented, sums, and not by the checker's. Five seeds passed only because the view had not yet heard of it.

**Fix.** The two checks that call a full disk a false alarm allow those bytes, if a role has a pin. The test is unchanged.
