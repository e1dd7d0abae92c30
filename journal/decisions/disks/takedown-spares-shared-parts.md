# A file's takedown destroyed other files

Two unrelated disk images shared an aligned MiB of zeros. Taking one down erased that part, broke the other, and refused every later file with such a block.
The help had warned of it, which protects nobody: an operator can't see who shares a part.

| Option | Why not, or why |
|---|---|
| Count references to each part | Every write would update a count, and files stored earlier have none. A list is an ordinary chunk, so holders don't know what it names. |
| Walk every file first | Nothing lists the files, and a new one may arrive during the walk. |
| Ban only the name, as `--chunk` does | The list is erased with it, so the parts could never be found again. |
| **The operator chooses, and the name's ban records the lists** | Chosen. With no choice, nothing is done. |

## Where the record is

Each list is stored again under the permanent pin, with another first line, so it has another hash and is no file. Nested lists are recorded too, since a drop may free them, and are not banned, since other files may share them.

The record must be found from the file's name. The parts themselves in views would cost every peer and client 36 bytes a part, as erasing does. A new order and table for one pointer would change the views' stored form.
Views already list takedowns for good, in order of name, and a receipt is already the takedown of a name that no chunk has. So two such names hold the pointer: each has 16 bytes of a key and half of the record's hash.
That is two entries for each 16 GiB, against 16,384. The record is checked against the list's own hash, so a wrong pointer finds nothing.

The records go first, then the pointers, then the ban. A test cuts this after every write, and erases the parts afterwards.

**What it costs.** A full fabric refuses the record, and so `--name-only`. A reader with a native client [could at first](../../bugs/datasets/takedowns-record-led-to-the-parts.md) follow the pointer, and so learn the parts' hashes. Only `--erase-parts` removes the bytes.
