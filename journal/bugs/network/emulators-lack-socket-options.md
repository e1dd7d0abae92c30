# Under an emulator, nothing said what was missing

A container of another architecture runs under qemu-user. There a client said that no peer answered, and a peer exited with a bare "Invalid argument".

qemu-user 7.2 refuses `SO_TIMESTAMPNS` and `SO_ATTACH_REUSEPORT_CBPF`, and gives 4 bytes of `TCP_INFO`. The first ended each link as it began, with no line in the log. The peer's error came earlier, from turning huge pages off, which it now does without.

Going on would take three fallbacks. The one for `TCP_INFO` would have to make up round trips, windows and silences, on which failure detection rests, for a mode that CI never runs. So peers and clients try the first option as they start, and exit with its name and the remedy.

The first mend reached only clients. A peer's "Invalid argument" came earlier, from the `prctl` that turns huge pages off, as `qemu -strace` showed. That only saves memory, so its failure is now ignored.

Test: `test_emulator.py` in `checks/users`.
