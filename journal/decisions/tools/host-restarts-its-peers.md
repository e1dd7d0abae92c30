# `host` restarts its peers

`host` started a machine's peers and restarted none, so a peer that the kernel killed stayed down until somebody read the log. The only unit ran one peer, with a file of options for each. Rollouts also need one process that outlives a peer's program.

| A peer ends | `host` |
|---|---|
| With 0, after SIGTERM or SIGUSR2, or with 3, after its removal | Leaves it. An operator meant it |
| In any other way | Starts it again after 1 s, doubling to 64 s while its processes live under a minute |
| With 2, as all the others have, and none has ever ended otherwise | Exits with 1, as before. The command is wrong |

- **Never retrying exit code 2** was the first idea. A volume that is not mounted yet and a port that is still in use give it too, and both pass.
- **A restart runs the program that `host` itself runs,** even if its file has been replaced. Otherwise a crash would ship whatever had been copied there, to one peer at random.
- **With `--records` it restarts nothing.** Such a run kills peers and starts them again at times of its own. A separate switch would have had no other use.
- **The unit** has `KillMode=mixed`, since a peer takes a second SIGTERM as an order to cut its transfers off, and `OOMPolicy=continue`, since systemd otherwise stops all peers when the kernel kills one. It has not been run under systemd.
