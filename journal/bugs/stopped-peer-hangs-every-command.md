# A command never ended while its peer was stopped

Covers `stopped-peer-hangs-every-command`.

**How it showed.** With `serve` stopped, as by Ctrl-Z, `status --timeout 2s` waited for ever.

**Cause.** The kernel accepts the connection. The timeout was only passed on to the peer, and the command read the answer with no limit.

**Fix.** The peer sends a sign of life ten times a second during a call. A command gives up after its timeout (30 s by default) and 1.2 s without one, and exits 3.
It pings first, so a peer that is already stopped is sent nothing that it could carry out later. If the peer stops in the middle of a write, the command says that the commit may
yet be made, and exits 1, as it does when the peer dies: exit 3 of a write means that nothing was written.

**Tests.** `TestACommandEndsWhileItsPeerIsStopped` and `TestAPeerThatIsWorkingSendsSignsOfLife`, in `internal/control`.

**Cost.** One more local round trip for each command. Socket 4 has the call `ping` and an empty frame.

## Attempts to break it
With `--timeout 200ms`, uploads that paused for 4 s and a reader that did were not cut off. Nor, with `--timeout 1s`, were an import of 200,000 records and twelve scans at once,
on a peer that shared one core with six busy loops.

## A write whose input has not all been sent
Covers `a-stopped-peers-write-exits-1`. A peer commits only what it has read to its end. So a command that gives up before it has sent that end withholds it for good, says that nothing was changed, and exits 3.
Test: `TestAWriteWhoseInputAStoppedPeerHasNotTakenIsUnreachable`. It costs nothing.

**An attempt to break that** failed. A real peer was paused at a random moment in each of 254 writes of 1 to 20,000 records: `put`, `commit`, and `import` of NDJSON, CSV, gzip, JSON and a zip, some from a pipe that closed just as the command gave up.
It was resumed after each. Of the 95 that said that nothing was changed, none had been made. The test fails if the end is never withheld, or is sent all the same.

**Still open** once all has been sent, as a small write is at once (`TestKnownBugAWriteToAStoppedPeerExits1`). No exchange of messages can close that. Whatever the last one before the commit is, the peer may stop
just before it writes, or just after, and the command sees the same silence. Exit 3 would be false in the second case, and a script that trusts it would commit twice.
