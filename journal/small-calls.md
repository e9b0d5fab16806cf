# Small calls among large ones

This is about rounds, which [epochs](epochs.md) have since replaced.

A small call should take 3 s at 150 ms. With nothing else going on it took 2.6 s, and during a burst of twelve large calls the worst took 6.5 to 7.6 s.

## Where the 2.6 s went
Log lines at each step of one call, on 16 stations with a working copy between `8dc221c` and `e01e2aa`:

| Step | s |
|---|---|
| From `sync` to the station reading its first message | 0.8 |
| The rest of the upload | 0.15 |
| Documents, then indexes | 0.3 + 0.3 |
| The vote, and the way back | 0.3 |
| The query | 0.7 |

The boat waited 0.24 s for its old connection to answer before it dialled a new one. It now does both at once. A small round's
documents also go to the nearest custodian, and its builders no longer fetch the top tree. None of this was timed on its own.

## Under load
The lanes keep a small call from waiting for a large round, but not from waiting for a processor: its index stage took up to 2.5 s.
We built two answers, and ran each alternately against no priority at all, three times, on an idle machine of 32 cores:

    portcall --records 8000000 --stations 16 --earlier 300 --boats 12 --small 10

| | Worst small call, s | Median large call, s | Worst large call, s | Station CPU, s |
|---|---|---|---|---|
| No priority (`a304886 --procs 32`) | 5.3, 4.5, 4.9 | 24.1, 24.6, 23.9 | 27.0, 26.6, 25.1 | 289, 270, 273 |
| Large work on threads of low priority (`a304886`) | **3.3, 3.6, 3.5** | 25.8, 25.2, 25.9 | 28.0, 26.3, 27.6 | 319, 302, 312 |
| No priority (`b6c898b --procs 32`) | 4.9, 4.3, 5.9 | 28.2, 24.7, 24.2 | 29.5, 26.8, 26.0 | 315, 270, 280 |
| Large work pauses while a small share is built (`1b746b2`) | 4.7, 5.3, 4.8 | 24.6, 23.8, 23.7 | 26.0, 25.8, 25.9 | 270, 268, 255 |

The host was noisy for the second pair, and `1b746b2` has other changes too.

**Low priority works, and lost.** It came in with `e01e2aa` and went in `1b746b2`. It took 1.4 s off the worst small call, which still
missed 3 s, and put 1.7 s on the large calls, which are the main number. Go has no priorities, so each worker was locked to a thread,
and we suspect that of the 14% more CPU. It also needs spare processors in the runtime: with `GOMAXPROCS=2`, the threads that the
system kept waiting held both. And on a station of one core, a collector at normal priority starved the work that would have freed its memory.

**Pausing shows no gain here.** We had guessed that small shares wait for their own station's large work. On one shared machine they wait
for everyone's. It costs nothing that we can measure, and stays for stations with a core of their own, where the guess should hold;
that has not been measured with and without it. The target is missed: at 20 million records the worst small call takes 6.7 to 7.9 s.

## A kill at the peak
A boat whose station went silent waited 10 s before it left. It now leaves after about 2 s if another station answers, and that
station decodes the relayed upload on several cores. But what a kill costs is mostly a chain that can't be shortened much: sort the lost
edits again, then documents, then indexes, about 6 s if the round was nearly done. Keeping the round alive would skip only the
shares that were finished, which are not on that chain. [Measured](earlier-figures.md#other-cases), a kill now costs 3 to 7 s, and a silent one up to 11, which is little better than before.
To stay under 5 s always, a second station would have to sort every upload as well.
