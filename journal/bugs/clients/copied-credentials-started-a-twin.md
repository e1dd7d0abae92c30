# A dated copy of credentials started a peer's twin

**Who found it.** An independent test of the operator's tools.

**How it showed.** With `a-0-2027-01-02.toml` beside `a-0.toml`, `host` started `a-0` twice, once on an empty folder. That one often won, and several holders were blank at once.

**Cause.** `host` took the folder and port from the file's name, and the peer its name from the contents.

**Fix.** `host` passes over a file that is another peer's, or hidden and unreadable, and names it.

**Test.** `a_host_starts_no_peer_for_a_copy_of_credentials_and_each_has_another_for_a_seed`.

**Cost.** None.
