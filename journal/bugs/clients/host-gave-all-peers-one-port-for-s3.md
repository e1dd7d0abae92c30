# `host` gave all its peers one port for S3

**Who found it.** An independent test of the operator's tools.

**How it showed.** With `host -- --s3 ADDRESS`, all peers but one exited.

**Cause.** `host` counted up only the ports for which it had flags.

**Fix.** It has `--s3`, which also takes the peers' variable. With several peers it refuses any of the four ports after `--`, and says where they go.
The same test saw SIGUSR2 end `host` and leave its peers running. It now only says whom to send that to, since passing it on would retire them all.

**Test.** `each_peer_of_a_host_gets_its_own_port_for_s3`.

**Cost.** None.
