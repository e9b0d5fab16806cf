# A long message from the sequencer ended its stream

**How it showed.** On a slow link, a message that took over 8 s to arrive never did. The station hung up, and the next stream began with the same message.

**Cause.** Heartbeats wait behind it, and only they counted as life.

**Fix.** A long message that is still arriving counts too, and so does each order, as many short ones fill a link as well. A station's stream to itself is left out of this,
so a sequencer whose disk hangs still finds that out and stops sending.

**Tests.** `TestAStationKeepsItsStreamWhileAnOrderTakesLongerThanAHeartbeatMay` in `internal/attack`, and the scenario `slow-link` in `intake`.

**Cost.** If a sequencer gives orders after its disk has hung, the others notice that later: 8 s after the last.
A message of under 32 KiB counts only once it is whole, so a link must carry 4 kB/s.

`TestMangledOrdersCrashNoOwner` [once lost its stream](tests-fail-on-a-busy-machine.md) on a busy machine. Its orders are short, so that was not a long message. But its rogue's heartbeats
wait behind them, and each order now counts. A pause of the whole process would still end the stream, as it should. Which of the two it was is not known.

## A station found no relay
**How it showed.** A station that could reach neither the sequencer nor, through the next three in line, a station that could, settled nothing. Boats moved on, but its own `sync` exited 3.

**Cause.** It asked a fixed number of stations. Those answered, so it didn't take the lead, but were using relays themselves.

**Fix.** It asks one more for every 2 s that it has no leader. The test is the scenario `far-relay` in `intake`.

**Cost.** A few more streams during an election that lasts.
