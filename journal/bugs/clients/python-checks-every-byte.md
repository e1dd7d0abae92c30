# The Python client returned a proxy's page as a file

With its gateway down, nginx served a maintenance page with status 200. `read_file` gave the page as the file, or ended early, with no error. Any JSON object passed for a write's acknowledgement.

| Option | Why not, or why |
|---|---|
| Require the hash as `ETag` | A header says nothing of the body. A cache with a damaged copy keeps it. |
| Hash the whole download at its end | The caller has used the bytes by then, and a range has no such hash. |
| Stream `/v1/files`, and check each part against the list | It needs the list anyway, and keeps the code for ranges, slices and resumes. |
| **Fetch the list and the parts from `/v1/chunks`, eight at once** | Chosen. One check covers whole files, ranges, resumes, empty and cut answers, and the range code goes. |

A read of a few bytes now fetches the list and a whole part, and a small file takes two requests. Lists are not cached, so that a takedown binds the next read.
Three alternating runs against three loopback peers on four busy cores gave:

| | Before | After |
|---|---|---|
| `put_file`, 200 MiB | 350 to 519 MiB/s | 439 to 507 |
| `read_file`, 200 MiB | 891 to 1,168 MiB/s | 574 to 885 |
| A file of 4 kB | 0.5 to 0.9 ms | 1.7 to 3.8 |
| 100 bytes of the large file | 0.9 to 1.3 ms | 3.4 to 4.8 |

A write's answer must repeat what only its request has: the hash of what was sent, the pin's name or id, or the hash taken down. `put_file` works out the name while it sends.
A call's answer needs the gateway's generation, a stated length and JSON. A wrong answer sends the request to the next peer.

The Rust client and the commands already checked each chunk in the router.
