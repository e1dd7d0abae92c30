# `get -o /dev/stdout >> log` replaced the log

**How it showed.** An independent tester saw it by reading, and a shell confirmed it: the log's earlier contents were gone.

**Cause.** The path leads to a plain file, and `get` replaces those by renaming a draft.

**Fix.** A path that leads to one of the process's descriptors is written through. Standard output and error are duplicated, and any other is opened for appending.

**Test.** `get_writes_through_a_descriptor_and_leaves_its_file_in_place`.

**Cost.** As with a pipe, a failed fetch can leave part of the file there.
