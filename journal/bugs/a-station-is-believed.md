# A station that lies is believed

**Partly fixed.** [The seal](../the-seal.md) has since closed the first row below, and the second among four or six witnesses. The rest is as it was written.

Found by reading the threat model against the promises. Each case was gone through again once [a second station confirmed every root](../second-opinions.md).
That stops a fault, as a faulty station still asks. None of the ways below was built.

| A hostile station can | What it would take | Why that is another design |
|---|---|---|
| Make a wrong root, or answer a call with one | Signed confirmations, which every station and boat checks | [They must reach back to a known root](what-a-hostile-station-can-send.md#since-second-opinions) |
| Call an old root `fresh` | Ballots that are signed over a number which the boat has drawn | A vote answers up to a thousand calls, so each needs a proof that it was among them. Among three or five witnesses the liar may still be all that two majorities share |
| Miscount conflicts, or leave commits out of a `log` | A second station's signature, as for a count | It gains nothing while the liar can choose the root itself |
| Say that it has a copy | A challenge that only a holder can meet | It can fetch the answer from a true holder |
| Lead, and do nothing | A sequencer that proves its progress | Deposing a silent one [was built, and one more message beat it](a-greeting-ends-a-term.md#still-open) |
| Give a tag two roots, or split the witnesses over it | Majorities that share an honest witness | [With three or five, no tag could then be read while one is down](../limits-of-freshness.md#a-hostile-station-that-misleads-witnesses) |

**Tests.** `TestKnownBugABoatBelievesAHostileStationThatARootIsFresh` and `TestKnownBugAHostileStationAndOneThatItMisleadsGiveATagASecondRoot` are new. False counts, logs and copies have none.
