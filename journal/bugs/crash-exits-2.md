# A crash passed for bad input

**Found by** a review of the code.

**How it showed.** A station that ran out of memory exited 2, after which the packaged service doesn't restart it.

**Cause.** That is the status of any crash in Go.

**Fix.** `debug.SetTraceback("crash")` ends it by SIGABRT instead. It then prints every goroutine, and leaves a core file where the system keeps those.
Such a file has the peer's key, so the service sets `LimitCORE=0`. Only the status was tested, and not systemd.
Linux ignores that limit where dumps are piped to a collector, so every command also empties its `coredump_filter`, unless `GOTRACEBACK` is `crash`.

**Test.** `TestACrashIsNotTakenForBadInput`, `TestACoreFileWouldHaveNoMemory`.
