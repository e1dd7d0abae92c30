# A rotation that replaced nothing, and secrets in logs

An independent test of access found four faults on real processes, and saw a fifth.

| How it showed | Cause | Rule now |
|---|---|---|
| After a rotation that stopped at step 3, all four steps left a leaked admin token working | `begin_rotation` returned success if one was under way | It fails, and says what to do. Each peer reports whether it accepts old tokens, and `status` names those |
| After a rotation, `up` accepted only the old token | It loaded the new authority, and issued nothing | At each start it renews the credentials that grant something else than the authority would |
| A key that had lost its line breaks was logged whole, as decimal bytes | The PEM parser's error quotes the line | No parser's error about a secret file is passed on with a value in it |
| SIGHUP took a chain with a damaged, expired or foreign intermediate | Only the first certificate was read | All are parsed, and one that is valid now must have signed the first |
| Other local users could read the data that `init` made | The folders had the default mode | Data folders are made with mode 0700 |

## Where else

Every reader of a secret was checked. The same leak stood in five more: the HTTPS chain, whose file may hold the key too; a peer's key; the authority's key; `fabric.json`; and credentials given as `--config`.
The loader of credentials had dropped the parser's excerpt, but kept its message, which quotes a value of the wrong type.

## What was not done

A second `rotate` could draw a third key instead of failing. Peers at step 1, 2 and 3 of the first rotation must then all accept it, which takes a longer chain of bridges than certificates in the field allow.
Failing costs the operator one more rolling restart, after a leak in the middle of a rotation.

Folders that exist keep their mode, since an operator may have opened one to a backup's group. The changelog has the `chmod`.

## Tests and cost

`crates/selvedge/tests/program/secrets.rs`, `crates/gateway/tests/http/certificates.rs`, and `peers_start_with_the_credentials_of_the_last_rotation`.
`up` signs one certificate for each peer when it starts. An error in a peer's configuration file gives its line, and no longer the text there.
The test of a rotation under calls repeated `rotate` and expected success. It now expects the refusal.
