# Making `Station` wiring

**Problem.** With epochs, the shore's decisions had moved into state machines, but everything else was still a method of `Station`: custody, the inbox, the jobs' reading and writing,
the broadcast and the heartbeats. Any of it could touch any of the station's state, and none of it could be tested without a fleet.

**Chosen.** Each part is a package under `internal/station`, with its own state and an essay on top. It sees the rest of the station through a small `Host` interface that it declares
itself, so its needs can be read in one place. [docs/design.md](../docs/design.md#packages) lists them. `Station` had 199 methods in 39 files. It now has about 50, in 2,000 lines:
the heads, the votes, the boat's call, and the driver that turns the machines' actions into I/O. The moves were ecb3ba3, 5084077, 50c14a8, fff3733 and 5d57c60, and were meant to change no behaviour.

**Passed over**, by reasoning only.
- Making custody and the inbox state machines too. They decide little, and are nearly all reading and writing, so the simulator would have had to model the store in detail.
  The price is that it has its own small model of copying and replay, which [has drifted from the real one before](recovering-from-a-loss.md#bugs-and-wrong-guesses).
- One shared interface for all parts. That would be `Station` again, under another name.

**Not solved.** Custody is still 4,000 lines in one package, and most of its tests need a fleet.
