# Attacking the epochs

When epochs replaced rounds, the tests in `internal/attack` still spoke the old messages, so their rogue station was
never given work. They now follow the sequencer, or rank first and are followed. Stations are trusted not to lie, so the
aim is narrower than safety from them: a station that is broken in any way must not crash or hang the others.

| What the rogue did | What happened | What changed |
|---|---|---|
| Ranked first, said that it led, and broke off | Its successor's term ended at every new stream, twice a second, and a term takes 1.5 s to start. No call ended in 60 s | A station that has failed is followed only once a new stream has lasted 0.5 s. The test takes 2 s |
| Sent blocks of rows without end | The job counted as moving, so its lane waited. The test was stopped after 100 s | A share that moves gets 30 s and 1 ms a row, and twice that at each later owner. The test takes 35 s |
| Gave a new sequencer a backup whose base was no root | The base became the tip unread, no witness took it, and the next call was returned | The plan that builds on an inherited epoch first holds its top tree |
| Ordered a job whose plan had a part that ended before it began | The owner crashed | Such an order ends the stream |
| Followed, and did not read | The sequencer could not close | Closing cuts the stream |

Three more came from reading the code, or comparing it with the rounds. A station's word that it had a run in hand was good
for ever, and is now good for ten minutes. A step that ended a job just as its station closed could deadlock. And a
witness's second hearing waited 250 ms where it had begun at once, so that stations which had just joined
could not catch up once another that did not answer had joined too.

**Wrong guess.** A follower that doesn't read seemed able to fill the sequencer's memory with replies. It can't, as its own
stream stalls too: that test's rogue got no further than about 12,000 offers.

**Not solved.** A first station whose streams work but which does nothing is never passed over. Calls are told after 45 s, and fail.
A station whose well-formed results make the sums disagree is given the same share again, as nothing shows whose result was wrong.

## A rogue that breaks its stream at every order
Campaign seed 52017 failed at `bc7a19e`: five syncs outlived their timeouts by 90 s. The hostile station answered each order with garbage and opened a new stream at once, and
every stage of three small epochs took 30 s. Sending the order again counted as progress, so only the limit on a share that never ends caught it. Why it then got work again is inferred:
it was suspected, but that ranked it no lower than custodians that had not caught up, and it was the nearest. Both are changed in `6c932bd`, and the assembler's scenario `shirking` fails without
either. Of ten short runs of that fault, half on each build, nine passed. The tenth, on the old build, had stages of 11 s and was cut off at 130 s before it could be judged.
None showed the delay of 30 s, so the change has not been seen to cure it on real processes.
