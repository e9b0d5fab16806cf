# The third shore on many machines

## The questions
One machine has fast cores, and a network that costs it next to nothing. It could not show [the last collapse](large-fleet.md#one-machine-cant-show-it). So two runs on virtual machines come before the full size.

1. **On 26 stations,** the fewest that have given figures before: does [benching](benching.md) suspect healthy stations whose one core is shared with the network's tunnel? And where do a call's time and a station's CPU go there?
   The answers choose the work before the rehearsal, for a twentieth of its cost.
2. **The rehearsal, on 250:** does the new shore meet its targets on the network of the run that took 83 s, and is a slow station set aside without a collapse?
