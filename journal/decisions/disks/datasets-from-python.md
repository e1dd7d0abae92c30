# Python publishes a tar archive, and the gateway cuts it

The Python client could not publish or read a dataset.

A second implementation of the tree would send only what changed. But its cuts would have to match Rust's bit for bit, or the two would share no chunks.
So a gateway takes a tar archive, which `tar` and `curl` can send too. **The cost:** every version's bytes all go to the gateway, though it stores only the change. Over a thin line, use the command.

To hold a whole archive's names and small files would let one request fill a peer's memory. To demand the tree's own order would refuse what `tar` makes, even with `--sort=name`, since `a.csv` sorts before `a/`.
So a folder is closed when the archive leaves it, and its entries wait in a sorted window of 8 MiB.

The `tar` crate blocks, so each publication has a thread. `astral-tokio-tar` is deprecated, and `tar-codec` says that it is not ready for production.
`tar` takes an input that stops between two entries for a whole archive, which would publish half a tree. So the end of input before the closing block is an error.
It also refuses a line break in a pax record, so the client sends names in GNU's format, and only times as pax records.

That block also tells the client when it may try another peer: until it has sent it, nothing can have been published. After it, a lost answer is an unknown outcome.
