# The reproductions, on `fdd721d0`

The 30 cases that showed faults of `954cd35a` ran on a development build, with [the same adaptations as before](changed-tests-of-472cc44b.md#the-reproductions): `found`, stamps and revisions, the redirect of `latest`, a published copy for a fetch to replace, and `take-over` after the wait.
No verdict was changed. **28 pass,** and neither of the other two loses data or gives a wrong answer.

| Case | What happens | The project's test |
|---|---|---|
| rclone mirrors a link to a folder | It passed on `9e708b8f`. rclone now gets no list over HTTP, so it fails with no file, where the script wants a copy. The link is not saved as a file | `test_mirrors.py` |
| An emulator | As before, the peer names the missing option and does not serve | `test_emulator.py` |
