# Effects are named by origin

**Problem.** A resource knew an effect by one number, which a restore sets back. [Lifts](../../bugs/backups/a-resource-remembered-more-than-its-role.md) raised the number when a role guessed that it had been restored,
and [each wrong guess](../../bugs/backups/a-lift-passed-a-rightful-fence.md) added a case. Three `known_issue_` tests still lost a booking: a new effect and one from the backup looked the same, and no rule can tell equal things apart.

**Rule.** An effect is stored with its origin: its process's random incarnation plus its generation. A resource keeps one generation for each role, and one last number for each origin. A higher generation always holds the effect off.

| Option | Result |
|---|---|
| More cases for lifts | Can't work, as above |
| A record of fixed size, such as a hash chain | Argued: any effect may wait in some backup, so the resource must remember each |
| The process alone as the origin | Argued: after `declare-lost`, a later generation of one process gives a higher number than a lost effect has, and a backup can bring that effect back |
| `FenceRecord` with one number, which the resource must look up by origin | The manual's old example would still compile, and still lose effects. With a map by origin it compiles and is right, and code that names `seq` fails to compile |
| Origin and number | The three tests deliver their bookings, and 64 drawn schedules of restores, wrong clocks and failovers lose and double nothing |

It deletes the making of lifts, the witness that carried a fence's verdict to the owner, and the owner's confirmations of the view.

**What it costs.** A row for each origin. And after a restore without a mark, the resource's generation can be above the role's, so effects wait until an operator lowers it. Lifts went on unasked, and so would a rehearsal that reached the real database.
With three local peers whose forgotten history was one restart, effects waited in 2 runs of 12, since a restart takes one view or two. So a test that restores without a mark must now be ready to lower the generation, as `restored.rs` of `sqlite-ledger` is.
Taking the generation from the clock would spare that, but it is a lift again, with the same trouble over deposed owners. `status` names the wait. Without the witness an owner can't know why it is refused, so health carries any refusal that lasts 2 s, in the resource's own words. That names a database that is down too.

**The upgrade needs no gate.** A first draft made effects with origin 0 until the rules had risen, since an older owner could not send an origin. But no older peer joins this release's fabric, and an effect keeps the origin that it was stored with.
Those that earlier releases stored are sent with origin 0, whose last number is the resource's old column. Stored lifts are still added, since the resource has seen the sums. `upgraded.rs` of `sqlite-ledger` starts on folders of `ef8cb30d` with a lift, an applied effect and an unapplied one.

**A wrong guess.** "Rows older than every backup may go, but for a role's newest" is unsafe. An effect can be applied just before a backup in which it still waits. Its row may go only once a later row is older than every backup.
