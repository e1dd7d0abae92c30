# The changes of access and of the clients were tried

An independent test, on real processes with a development build.

## Found, and mended

- A takedown, a stamped call and a declaration of roles [still acted late](../bugs/orders/a-woken-gateway-acted-late.md) after a freeze.
- [Dot segments led past a proxy's rule](../bugs/access/dots-passed-a-proxys-rule.md). The last release had no such fault.
- In a copy that the last release had fetched, `cp -a` over another file [was still undone](../bugs/clients/a-note-went-with-its-file.md). `test_a_note_of_an_earlier_release_hides_no_edit` shows it.

## What held

| Tried | Outcome |
|---|---|
| 4,272 pairs of requests over HTTP and S3, with no credentials, another dataset's, revoked and forged ones | None read a private dataset. One pair differed from an unknown dataset's, as 403 and 401, while its token's revocation arrived |
| Eight kinds of download, beside a host's revocation, a token's, and `--private` | Those that lost their right ended within 4 s. New keys for S3 end no public download, but a named token's revocation does |
| The same, through three kills and three pauses of 8 s, the gateway's among them | All 16 were whole |
| Keys for S3 with roles' memory full, after a restart of all peers, and through kills | They were given and kept working |
| Up to 3,000 watches of a 900 KB answer, equal or distinct, with `--memory-mib 256` | At most 376 MiB, within the 200 more that the manual allows. Plain calls took 366. That is the process's own peak, and no limit of the kernel's was set |
| An enquiry for a program | It gets the finished release's, also after a restart, and no other file |
| An upgrade from the last release, and two restores | The upgrade suspends nothing. Each restore closes HTTP, S3 and the list, and a plain publication or a quota reopens nothing |
| fsspec: 4,200 awkward names and links in pages, threads, pickles, moved tags, DuckDB | Right. `exists("NAME")` is true for a token with no right to it, if the same process has resolved it with another |
| `get -o` over seven modes | Mode and owner stay, and set-user-id goes |

## Tests that were changed

- **`a_restore_reopens_nothing_and_says_what_to_repeat`** is a sound port. The original script takes a revoked token's read of a *public* dataset for a leak, so it can no longer set itself up. Without that step it passes. The port asks more, since it repeats no order before it looks. It leaves out the repeated takedowns and the host's revocation, which the script showed to hold and this change did not touch.
- **The two tests of rclone under another name** once required a refusal, which came from the misspelt type that had to go. They now require an exact copy, the second also of a folder with an `index.html` behind a cache that a browser has filled. That is as strict as a standard answer allows. What is given up, that such an rclone deletes a file whose request fails, is in the manual. It has no test and no known issue of its own, as lftp has.
