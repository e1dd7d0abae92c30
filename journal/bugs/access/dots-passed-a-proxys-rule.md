# Dot segments led past a proxy's rule

**Found by** an independent test of the change that removes dot segments.

**How it showed.** nginx passed on only `/d/shared/`, and added a token. A stranger read a private dataset as `/d/payroll/1/..%2F..%2Fshared%2Fx/../f`.

**Cause.** nginx decodes a path and merges its slashes before it matches its rules, and passes on the original. The gateway let `..` remove one step that nginx had counted as several, so each saw another dataset.

**Fix.** `..` removes only a step that is one name however it is read. Any other address stays as it is, and so names no file.

**Test.** `no_step_goes_that_a_proxy_counts_otherwise`.
