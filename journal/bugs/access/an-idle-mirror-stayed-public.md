# An idle mirror stayed public, and archives took credentials

**Found by** independent tests of [mirrors](../../reviews/a-mirrors-role-and-its-fence.md) and of the catalog.

**A pending `--private`.** An earlier release's mirror tells its catalog when its role starts, and nothing starts one with no timer. So strangers read on, and a later start undid a `dataset set`.
Now the catalog says that it awaits that word, and a stranger's read first asks the mirror, which starts it. What has been set meanwhile outranks what was pending. A mirror that had been removed says that.
Starting all mirrors after an upgrade was not chosen, since reads would race with it. Until a first read, lists still call the dataset public.

**Credentials.** Only the clients' scans of folders knew them. The rule is now in the core, and also judges each file of an archive or of a tree in memory.

**Tests.** The last in `mirrored.rs`, in `succession.rs` and in `test_archives.py`. No test has the gateway's question, since that needs an earlier release's data; the find's script showed it.
