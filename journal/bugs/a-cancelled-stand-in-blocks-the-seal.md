# A cancelled stand-in blocked the seal

**Found by** a test of the core, before any release had it. Both leads of nine stations were killed just after a small call.

**How it showed.** In about one round of 50, the next small call stood for 33 to 62 s, although both sides had its root within a second. It ended when the sound sequencer was deposed. Nothing was lost.

**Cause.** An epoch is not sealed while both sides have only a part of some segment. That was judged of every share, also of a stand-in that had lost its race and would never be built.
The scenario showed a second way: a first owner that finished late, with only a part, cancelled the stand-in that was building all of it.

**Fix.** Such a part counts for nothing, whenever it comes. The seal waits only until somebody has built the share whole.

**Test.** The assembler's scenario `parts-that-race`.
