# A recovered panic could leave a station up with its lock held

**Found by** reading the code. No input is known that causes such a panic.

**How it would show.** The station answers pings, and settles nothing until it is restarted.

**Cause.** `serveFollow` gives the state machines an event under the driver's lock, inside a handler, and the link recovers a handler's panic.

**Fix.** A panic in any step of those machines ends the process, by a signal, so that the service starts again (`task.CrashOnPanic`).
Releasing the lock would not do, as the machine is half changed. Handlers still recover from other panics, or any member that found one could stop every station.

**Test.** `TestStep_aPanicEndsTheProcessEvenInAHandler`.
