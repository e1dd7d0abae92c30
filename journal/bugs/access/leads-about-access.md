# Leads about access, and what became of each

**Found by** an independent test of access, and a reading of what had become weaker.

| Lead | Outcome |
|---|---|
| A stranger's read had an emptied private mirror commit a version | Fixed: the catalog is asked first whether it is public. `test_a_mirror_whose_version_is_retired_goes_on_with_the_access_that_it_had` |
| Renewing a host without `--peers` gave one peer all of its `--max-size` | Fixed: that is refused while a later peer has credentials |
| 61 forged pages had an S3 listing spin | Every name now costs [a step](requests-were-charged-once.md), linked or not. Tested with links only |
| Named tokens see pins and lost chunks natively | A native client needs the view to find its holders, and those are in it. They are names and hashes, with no data |
| The gateway speaks TLS 1.2 | No hole: rustls has only its suites with forward secrecy and authenticated encryption, and a downgrade from 1.3 is detected. Links between peers stay at 1.3 |
| Rotation leaves named tokens valid, and they have no quota or expiry unless given one | As documented. `revoke` now says to look at them |
| Failed calls' arguments stay for 30 days | Only the admin reads them, as it does any role's state |
| A role acts by its own rights; `--public-reads` opens private chunks; `up` writes the admin's token to a file of mode 0600 | As documented, and the second is off by default |
| Gateways see tokens, and a peer's memory decrypts its datagrams | Members are trusted |

These are features, and were not built: encryption at rest, rights by hash (so a dataset's takedown leaves its chunks readable), a right to make public, untrusted hosts, and takedowns that survive a restore.
