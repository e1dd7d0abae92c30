# A restore still lost effects, stalled, or vouched for too much

| How it showed | Cause | Fix |
|---|---|---|
| A backup that followed a restore was restored twice. Both runs had the same generation and pin id, and two answered bookings never reached the database | The target was the larger of the clock's count and a fixed skip. For 49 days after a restore the fixed skip won | The target always grows with the clock, and keeps half of the backup's lead over it. Pins skip to a multiple of the version, since one view may make many |
| A backup from `020da4d` served nothing while one host of five was late, and meanwhile gave a new pin a forgotten one's id | The skip needs view rules 3, which waited for peers that are down. Orders were not held back | The request for a skip raises the rules first. A marked peer takes no order for a pin until the skip |
| A peer whose archive was lost gave out pins 1, 2, 3 and so on while the others started | It has no mark, so it passed the orders on before the skip | A peer whose slots are all blank takes no order for a pin. It can catch up on none before the skip |
| A new peer that joined before the skip gave out pins 1 to 38 | It has no mark, and no slot that could be blank | Only a holder of a complete slot takes an order for a pin, and callers pass over peers that have no slot |
| A snapshot with a lost archive waited for `declare-lost`, if the other hosts restarted before that one had started | The mark went with the skip, before any slot had been compared | It stays until no slot is in doubt, and notes that the skip is done |
| Long after a restore, one wiped and one rolled-back holder gave 404, where any other fabric waits | The process vouched for as long as it ran | It stops when the mark goes |

**Tests.** `restores.rs` in the peer's `wire`, and those in `peer/src/restore.rs`.

**Cost.** A folder that is marked by mistake during an upgrade locks out old peers that are down just then.

No folder knows of restores that came after its backup, so a skip can still land too low. [Roles then learn of it from their resources](a-resource-remembered-more-than-its-role.md).
