# A recursive `mv` of s3fs raises `FileNotFoundError`

**Found by** an independent tester of the clients (a model). Open: only the client can fix it.

**Symptom.** `mv("lake/t", "lake/u", recursive=True)` failed without a fault. It does so every time, also for a prefix without nested ones.

**Cause.** For the keys `t/p0/f` and `t/p1/f`, s3fs 2026.9.0 also sends CopyObject for `t`, `t/p0` and `t/p1`. Those keys do not exist, so `NoSuchKey` is correct.
`copy` ignores these errors, but fsspec's `mv` passes `on_error="raise"`. The objects are copied, and the source stays.

**Workaround.** A recursive `copy`, and then `rm`.

**Tests.** `test_s3fs_recursive_move` (expected to fail), `test_s3fs_recursive_copy_and_delete`.
