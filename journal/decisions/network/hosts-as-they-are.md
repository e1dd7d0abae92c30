# Four ways in which real hosts differed from the tests'

| What happened | The rule now | What lost |
|---|---|---|
| `host` bound the address that its name had at the start. After a move it passed for NAT, and after the third no role served | With a name, `host` listens on all addresses. A name in `listen` is bound again when it moves | Taking any name in `listen` for all addresses would open interfaces that the operator had left out |
| A logout emptied `/dev/shm`, and the peer went on writing the unlinked boot record. Its next restart counted as a reboot | It looks at most five times a second, and as it ends, and copies the record back. It does not if the peer has since started on another folder | Looking at each write misses an idle peer that then crashes |
| The systemd unit made the data folder, which the volume guard took for consent, and made `/etc` read-only, which blocked its note | An empty folder is no consent. The note goes to the user's state folder if it must, and the unit gives it one | `/dev/shm` forgets at the reboot that loses the volume |
| A peer on `[::]` advertised IPv6, and machines with only IPv4 could not use it | Links remember where a peer answered in the other family, and dial that when they have no way to the advertised address. Its failure is no evidence of a crash | Two addresses in the view would give direct links to all peers, and not only to seeds. Every endpoint is one address, so that is a far larger change |

systemd also binds each `StateDirectory` onto itself, which looked like a volume whether or not the real one was there. The guard now leaves out mounts that show the volume beneath them in its own place. That was tested on mount tables, and not under systemd.

A record that a logout removes while its peer is stopped is gone, as after a reboot. Run peers as a system user.
