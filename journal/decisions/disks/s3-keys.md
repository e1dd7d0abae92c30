# Keys for S3

**The problem.** S3 served only public datasets. Its signatures are HMACs, so the server must know the secret, and peers have only a named token's public key.

| Option | Verdict |
|---|---|
| The token as the access key's id, with any secret | No work. But each presigned URL and proxy log would give the token away, with its right to write |
| A second secret in the token's directory | Older tokens would have none, backups would have all, and a revoked host would keep them for good. Each made-up id would cost a question |
| **Derived from the digests of the fabric's own tokens** | Nothing is stored, and a signature is checked before anything is asked. The holder must ask a gateway for its keys once |

A named token's secret comes from the admin token's digest and its own id. Any peer can work it out, but any peer can read every chunk, and the keys only read.
A rotation of the fabric's tokens changes all keys, which is wanted after a host has been revoked. The id says which digest it is from, so both work during the rotation. The keys of one of the fabric's own tokens come from that token's digest, so an old one can't get keys that outlive it.

`s3s` checks the signatures, in a service of its own that only notes the signer. From there a request has the token's rights, as under `/d/`. Keys that are not the fabric's still count as none, since tools sign public reads with whatever they have.

Version 2 is taken in a presigned URL, which is still botocore's default. It is refused in a header, where `s3s` does not check the date: the two sign the same text, so an expired URL could be replayed that way.

## fsspec

`latest/` is refused over S3, so s3fs needs a number. The file system of the Python client resolves it once. fsspec's `exists` and `isfile` take any exception for an absence, and its `walk` any `OSError`, and zarr fills absent parts with zeros.
So the first two are replaced, and only a certain absence is an `OSError`.

That showed the same trap in a [mirror that fetches on a miss](fetching-on-a-miss.md): its numbered versions gave 404 for whatever nobody had read yet. They now give 400, over HTTP and S3.
