# A sequencer on a thin link keeps the lead, and calls don't end

    go run ./tools/checker run --seed 1 --rounds 0 --only slow-cpu,slow-disk,thin-link

At `d119d5db`, this limited the sequencer's link to 1 Mbit/s while two boats brought large commits. Neither `sync` had ended after 180 s, though its
timeout was 90 s, which breaks promise 14. No answer was wrong, and the fleet recovered once the link did. `TestShortRun` draws the same fault, and
fails in the same way. Seeds 2 and 4 of the command above passed.

In two minutes of seed 1, no station settled a root, and 33 epochs failed, all at that sequencer. Most needed a segment whose custodians it
took to be all down, although the other five stations were healthy. We infer that its own full link misled it. That was not traced in the code.

## Fixed
A sequencer whose link carries little while much waits [benches itself](../benching.md), and gives up the lead. `TestSlowStation_costs` has that case.
