# Founding is one order, bound to the disks that it met

**The problem.** `init` made a first data folder for each founder, with view 1 in it. Whoever kept those, in a container's image or in the files of a tool that installs hosts, could found the fabric again: the same id, the same history, the same addresses and no data. It answered 404 for everything, and its views mixed with those of any real peer that came back.
The manual said not to keep them, but keeping them is the natural way to deploy. [The rule for addresses](a-start-votes-at-its-listed-address.md) is no help, since the addresses are the same.

**The design.** `init` makes credentials and a plan. Peers start on empty folders, and wait. `selvedge found` asks each for its disk's id, records a first view that names those and a random history, and only then sends it. No file that an operator keeps can begin the fabric twice.

| Question | Options | Choice |
|---|---|---|
| What is a disk's id? | A new record; a file; a start | The start that the order met. The journal has the last 1,024 already, and forgets them if it is damaged, which is just when the disk should stop counting |
| Where is it checked? | In the order alone; in the view | In the view. With the order alone, new disks that fetch view 1 from one founder that was cut off vote as doubted at their second start, and decide view 2 again |
| Can the view list that start as the peer's process? | It would need no new field | No: its first admission would count as a restart, and doubt every slot |
| How are founders behind NAT met? | The order can't dial them | Each tells the seeds that it greets, and they tell the order. It fetches view 1 as any newcomer does |
| Must all founders be there? | All; enough | All, or enough for a view once none has come for 5 s. Of thousands, some are always missing. The others get ids that no disk has |
| What is recorded? | The ids; the view | The view. Another release could compute another one from the same ids |
| May the history follow from the disks' ids? | Two orders for the same disks would then agree | No: images of waiting disks would found the same history twice |

View 1 takes each founder's address from its own word, and not from `init`, since a container has its address only once it runs.

**`up`, `run` and the simulator** make the disks on which they at once start peers. So they write the order's result into those, with random ids and a history of its own, and send nothing. That keeps `up`'s founding one rename.

**An earlier release's first folder** on which no peer has run is refused, with what to do. We first built a start that drops its view and counts as empty. But a crash in that checkpoint leaves the view beside a recorded start, and an error is plainer than a wait.

**What stays.** An image of a disk from between the order and the first view has the named start. At its original's address that is a rollback like any other.
Two orders from two copies of `fabric/` at one moment may each get some founders, and too few. Both then say so, and the folders must be emptied.

**Tests.** `founding.rs` in membership's model and in the program's tests: the order killed at ten moments, every host installed again, and a second order from an old `fabric/`.

**Cost.** One more command.
