# A member's flood takes a peer past 700 MiB

**How it shows.** One request is bounded, but a member may have hundreds under way.

**Cause.** Limits were on the number of requests, and on each one's size, and none on their memory together.

**Fix, in part.** The messages that handlers hold for one boat or reader may take 128 MiB together, as they came and decoded, where each could take 256. A further one is refused as
unreachable, and callers try such requests again. It doesn't wait, as it would then hold the connection's window against the requests that it waited for.

**Test.** `TestOneMembersLargeRequestsAreNotAllHeldAtOnce` in `internal/link`.

**Cost.** A boat's or reader's message of over 4 KiB is scanned once more, where only those of over 256 KiB were. Several very large requests of one member may have to be sent again.

## Still open
- Bytes that no handler has read yet: 128 MiB on each of a member's 8 connections. net/http's windows are fixed, and it doesn't say how full they are. Smaller ones would let a few
  stalled streams stop an honest boat's others. `TestKnownBugRequestsThatWaitFillAStationsMemory` in `internal/attack` shows it.
- What handlers allocate for small requests, such as 64 walks over leaves of 60 MiB; several members together; and stations, which are trusted with more. Beside one that answered with endless noise,
  a station of the checker's seed 70301 reached 697 MiB. That was not looked into further.
