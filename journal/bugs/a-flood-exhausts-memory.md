# A member's flood takes a peer past 700 MiB

**How it shows.** One request is bounded, but a member may have hundreds under way.

**Cause.** Limits were on the number of requests, and on each one's size, and none on their memory together.

**Fix, in part.** The messages that handlers hold for one boat or reader may take 128 MiB together, as they came and decoded, where each could take 256. A further one is refused as
unreachable, and callers try such requests again. It doesn't wait, as it would then hold the connection's window against the requests that it waited for.

**Test.** `TestOneMembersLargeRequestsAreNotAllHeldAtOnce` in `internal/link`.

**Cost.** A boat's or reader's message of over 4 KiB is scanned once more, where only those of over 256 KiB were. Several very large requests of one member may have to be sent again.

## Attempts to break it
One boat made 20 queries at once, each with an area of 3.6 MB. All were answered.

## Bytes that no handler has read
**How it showed.** One reader filled the windows of seven connections with requests that waited their turn, and a station held over 800 MiB.

**Cause.** net/http's windows are fixed, at 128 MiB a connection, and it doesn't say how full they are. Smaller ones would let a few stalled streams stop an honest boat's others.

**Fix.** The frames say it: data that has come, less the window that was given back (`link/backlog.go`). Once that is over 192 MiB for all boats and readers together, one that has over 48 MiB of it
loses the connection on which more comes. Four uploads and an attendance fill only 40.

**Test.** `TestOneMembersRequestsThatWaitDoNotFillAStationsMemory` in `internal/attack`, and `TestWhatIsReadOrDroppedLeavesNoBacklog` in `internal/link`.

**Cost.** The headers of a boat's frames are read twice, under one lock for all boats.

## Many members together
**How it showed.** 24 readers, each within its 48 MiB, made a station hold 1.5 GiB. Sixteen that each sent all but the end of one large request made it hold nearly 1 GiB.

**Fix.** Beyond 320 MiB in all, the connection with the most is closed, if its member has more than one upload's 8 MiB. That is not the one which happens to be sending, or a flood that stays put would cut every honest upload.
And once handlers hold 192 MiB of messages, a member that would hold over 8 MiB is refused, as it was at 128.

**Test.** `TestManyMembersRequestsThatWaitDoNotFillAStationsMemory`, which was expected to fail, and has the same checks; and `TestSomeMembersRequestsThatWaitForTheirEndsDoNotFillAStationsMemory`.

**Cost.** Two hostile members can have others' messages of over 4 MiB refused.

**An attempt to break that** succeeded. At first the largest was closed whoever's it was. Honest boats, each a process with 7 MB to hand over, called together at a station that was made to store 12 MB/s.

| Boats | Who is cut | Exit 3 | Sent by each | The station's peak |
|---|---|---|---|---|
| 100, with `--timeout 30s` | Anybody | 33 | | 1.1 GB |
| | Anybody, but [a resumed upload's steps count](a-long-block-is-no-progress.md#attempts-to-break-it) | 0 | 12 MB | 1.0 GB |
| 200 | The same | 7 | 32 MB | 3.4 GB |
| | Nobody | 0 | 7 MB | 1.7 GB |
| | Only those with more than one upload | 0 | 7 MB | 1.6 GB |

A boat that is cut calls again at once, while its first handler still waits for the disk and holds its block. So the cut made the station hold more. Test: `TestAHerdWithOneUploadEachIsNotCutOff` in `internal/link`.
No upload of the last run was refused for the 192 MiB. Neither bound applies to a station's requests. Each flood's test fails without its bound, at 1,530 and 918 MiB.

## Still open
Most of this has [since been fixed](uploads-and-unread-answers-fill-memory.md).
- A hundred or more members, each with a request of 4 MiB (`TestKnownBugHundredsOfMembersRequestsThatWaitFillAStationsMemory`). With less for each, two hostile members could have every upload refused.
  As many honest boats with large uploads do the same to a station whose disk is slower than they are, until those have ended.
  A firm limit was built and run: no message of over 4 KiB was taken once all shares came to 512 MiB. The test passed. But 120 readers that left their bytes in the windows still made the station hold 882 MiB,
  and 44 that sent five bytes each had an honest boat's `sync` exit 3. So it was taken out. The windows can be bounded only by cutting members with one upload each, which made a herd take more, as above,
  or by ceasing to read their connections. That was run too, beyond 320 MiB, with 120 members that each had one request of 7 MiB waiting. The process, with the senders in it, held 708 MiB in place of 1,347.
  But 74 of the requests failed within 25 s, where 8 had, probably as a connection that isn't read passes for silent. That is the cut again, so it was taken out.
- By its source, net/http gives a window back twice if a handler reads on after a reset, which would lower the count. That was not tried.
- What handlers allocate for small requests, such as 64 walks over leaves of 60 MiB; and stations, which are trusted with more. Beside one that answered with endless noise,
  a station of the checker's seed 70301 reached 697 MiB. That was not looked into further.
