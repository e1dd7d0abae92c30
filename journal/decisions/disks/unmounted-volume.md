# Telling an unmounted volume from a wiped disk

A peer that started before its volume was mounted made its folder on the root disk, and refilled it. A peer with a new disk looks the same from inside: it has no folder.

| Option | Why not, or why |
|---|---|
| Refuse any missing folder | New peers and wiped ones start so, and the manual says that they may |
| Refuse a missing folder if the view knows the name | Still refuses `rm -r` and a restart, which is how people replace a disk |
| Note the volume in `/dev/shm` | The usual case is a boot, which erases the note |
| Note the volume beside the credentials | Chosen. It outlasts a boot and is off the volume, but that place may be read-only |
| Read `/etc/fstab` | Chosen too, since it needs nothing writable. It misses volumes that are mounted by hand |

The systemd unit makes the folder itself before the peer looks, so it has `RequiresMountsFor` instead.
A volume that is in no table, with read-only credentials, is still missed. None of this has a cost to measure.
