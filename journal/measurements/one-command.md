# What one command costs

`selvedge call` took 22 ms of CPU, of which `--version` takes 4.7. Two fifths went to the view's 65,536 rows: each was turned into its general fields to be checked, hashed and indexed.
The usual row is now checked and encoded as it is kept, and hashed from the stack.

| Releases, 40 calls each | CPU | Quickest | Median |
|---|---|---|---|
| Before | 22.1 ms | 18.5 ms | 43 ms |
| After | 11.1 ms | 11.3 ms | 13 ms |

The machine was busier in the first row, so only the CPU compares well. The second build also has other work of the same day, such as datagrams within a site.
What is left is the start of the process, the rows, and two rounds of TLS handshakes. A command that kept its view on disk would still have to check it.
