# `tag` did not say that no station had heard of it

**Found by** [the work on timeouts](../one-clock.md#costs).

**How it showed.** It exited 0 with no word, and its root could then be collected.

**Cause.** Only `status` told.

**Fix.** The command says so, and has `unclaimed` in JSON. It still exits 0: the tag is saved, and tags are promised to
work at sea. Over HTTP and in Go, the status tells, as before.

**Test.** `unreachable.txtar`.
