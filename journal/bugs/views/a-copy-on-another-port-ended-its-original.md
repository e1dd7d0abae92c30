# A copy on another port ended its running original

An independent check started an old copy of a folder on its original's machine, with another `--listen` and the same `--advertise`, as someone might after "address in use". The running original exited within a second, in 8 runs of 8, and in 8 of 8 on `954cd35a`. With copies of all three peers the fabric then waited. No wrong answer was seen, but each such start is a rollback.

A proposer asks the listed process before it admits another, unless the newcomer is at the listed address: that one must have taken over the port. It had only advertised the port.

**The mend.** A process that does not bind the address that it advertises on its own machine first connects there, before it listens. If a certificate with its own name answers, that is another process, and it exits. A port that is forwarded to it leads nowhere yet, so it passes. One whose address is not on its machine has no vote there anyway.

**Not chosen:** having the proposer ask at every restart. That adds a round trip to each, and 5 s for a peer behind NAT, which can't be dialled. It would also come too late for the copy's vote.

The first version took "on its own machine" from the rule for votes, which leaves loopback out. Its test passed, and the check's own case, on loopback, still failed.

An original that is paused for 5 s does not answer, and is replaced as any silent process is.

Test: `a_copy_that_advertises_its_running_originals_address_from_another_port_ends_only_itself`.
