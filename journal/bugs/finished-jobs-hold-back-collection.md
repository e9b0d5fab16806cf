# Finished jobs stayed open for a minute, and held back collections

**Found by** CI, and traced by the review of the design. `TestAnOldHeadOfWhichOnlyAShareIsLeftIsCalledCollectedBeforeItIsGivenUp`
failed 3 runs of 8 on a busy machine, and once refused a day's work. No answer was wrong: the query gave all 200 records, as they still existed.

**Cause.** There were two.
- At each new appointment the partner forgets its flights, so nobody released the jobs of its side. Each holds `db.Work`, which
  spares the segments, until `orphanTime` has passed.
- The test waited until the root was *marked* as collected, and took its data to be gone. In 2 runs of 166 the station that it
  stopped also had custody of every segment.

**Fix.** Before an appointment the sequencer notes that the other side may have jobs of each flight, and releases those itself when
the flight ends. That costs one message for each station of that side and each flight that outlives an appointment.
To tell the other side of every epoch would be simpler, and would cost the sequencer 125 more messages an epoch among 250.

The test now stops a station that lacks a known segment of documents, and collects until that segment is on no station.
What it then demands is unchanged.

**Test.** The sequencer's scenario `orphaned-jobs`.
