# Calls waited for lost segments that they didn't need

**Found by** [an outage among 250 stations](../a-tenth-loses-power.md#a-later-run-lost-a-whole-group) (K77, K78), and tests of faults (K79).

| How it showed | Cause |
|---|---|
| Small epochs failed with 105, 53, 27, 13 … calls | Nobody knew where inline rows lay, so all their calls were suspects |
| No small call settled for 44 s | By the code, a small epoch that lacked a segment held its lane for 25 s at each of two custodians, while any published epoch was being repaired |
| A large call waited 20 s for each half of its epoch | Only a segment whose custodians were down cleared any call. One that they had lost did not, and each half waited for it afresh |

**Fix** (`sequencer/lost.go`).
- A job names the old segments that it has not found. All epochs of calls together wait for one segment only once.
- While any may be lost, a small epoch traces which call needs which task. An index's rows are traced by their record's id.
- An epoch that fails is parted at once. The calls that are cleared go on by themselves, so that no newcomer can spoil their next try.
  Those that need a group that is down are held from the second time on, as large ones are.
- A small epoch that has lacked a segment for 5 s steps aside if others wait. Its own calls are not turned away, as the segment may be in the making.

| Failed epochs | Before | After |
|---|---|---|
| 40 small calls on 15 simulated stations, in 90 s | 29 | 15 |
| 50 small calls on 7 real stations with 3 killed, one run each | 359 | 102 |

On loopback the calls that needed nothing of the group took under a second both ways. It has not been tried among 250 again.

**Wrong guesses.** Returning the calls at fault, without holding them, made 119 epochs fail: each now failed sooner.
Holding them only after a search had ended in vain made it 110, as hardly any search ends while its stations are silent.
Letting all in again when one trial gets through, as for large calls, made it 34 once the simulator's chances had moved. Only that call is let in, and the next is tried at once.

**Cost.** A held call whose segment some other peer does have waits for its trial, of which there is one every 10 s. A report has up to 64 hashes more.
Derived rows that are too many to go inline are known only by job, and so are a large call's. Those calls are still halved, though without the wait.
A large call still waits behind one whose segments are being made again.

**Tests.** `TestGroupDown_smallCallsAreHeldTogether`, `TestTrace_followsRecordsIntoAnIndex`, and the sequencer's scenarios `stepping-aside` and `lost-for-good`.
