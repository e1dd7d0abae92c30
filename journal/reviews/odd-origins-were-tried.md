# Odd origins were tried

An independent test of `f36d62fd` to `246db773`, on real processes and beside `582652bd`. [What it found](../bugs/datasets/a-notice-passed-for-a-listing.md) has its own entry.

**What held.**

- nginx, Apache, Python's server, rclone (HTTP and WebDAV) and SeaweedFS, with odd names, deletions, and files that take a folder's place. The first four also on a miss.
- Two mirrors of eight slow files at one nginx, also with no tags and with the files rewritten meanwhile. A server that restarts with another file.
- Two loops of links at three servers, a file and a folder that vanish amid a pass, and six absurd answers.
- A fabric of `582652bd`, stopped amid a run: none of a finished mirror's 201 files was fetched again.

**What did not, and stays.**

- Objects that are stored with `Content-Encoding: gzip` now stop a mirror, as do `.rds` files at an Apache with `MIMEMagicFile`. That follows from taking no coded body.
- So do a link such as `search.py?q=1`, and empty pages that always link to a further one.
- A page with 200 in place of a file that has no ending is kept. A second page under an unknown word (`?pg=2`) with no `rel` is missed.

**Changed tests.** `test_a_mirror_of_nginx_fetches_only_what_has_changed` now expects one request for each file that leaves, and checks each status: stricter. The sweeps' origin only gained faults, and their check is the same. None was removed.
