# One custodian builds a segment and ships it, except in small rounds

A segment has three custodians. Either each applies the edits itself, or one does and sends the others what it wrote. The
first triples the CPU; the second adds a hop and sends leaves, which are larger than edits.

Each table alternates two builds three times on one virtual machine of 8 cores, with seeds 1 to 3. Times are those of
each run, and the other figures are medians. Machines differ, so compare only neighbouring rows. Every answer was checked.

    portcall --binary BUILD --records 2000000 --stations 9 --boats 3 --small 6 --earlier 300 --profile P --seed N

## Large rounds
The loser, `14a8833`, has every custodian build its index segments. Both builds were made on `bba20b9`.

| Profile | Design | Worst large call, s | Median small call, s | Worst small call, s | Station CPU, s | Disk written, MB | Sent, MB | Down a call, MB |
|---|---|---|---|---|---|---|---|---|
| survey | ship | 23.9, 26.7, 23.3 | 2.9, 2.8, 3.0 | 3.9, 4.4, 4.3 | 63 | 1,700 | 1,441 | 12.0 |
| survey | recompute | 26.9, 28.4, 28.6 | 3.1, 3.3, 3.5 | 3.5, 5.2, 4.0 | 98 | 2,157 | 1,133 | 12.1 |
| scattered | ship | 31.1, 28.8, 29.8 | 3.0, 2.9, 2.9 | 5.2, 3.5, 3.8 | 96 | 3,271 | 2,561 | 15.7 |
| scattered | recompute | 33.9, 31.9, 34.9 | 3.0, 2.9, 3.0 | 4.0, 4.6, 5.7 | 143 | 3,888 | 2,001 | 15.7 |

Recomputing sends a fifth fewer bytes, takes half as much CPU again, and is 2 to 5 s slower in every run. Its stations share
8 cores here; with idle cores of their own and slow links between them it might win, and that was not measured.

## Small rounds
Here the CPU is nothing and the hop is a fifth of the call. The loser, `2f9a051`, ships these too.

| Profile | Design | Worst large call, s | Median small call, s | Worst small call, s | Station CPU, s | Disk written, MB | Sent, MB | Down a call, MB |
|---|---|---|---|---|---|---|---|---|
| survey | recompute | 24.1, 26.5, 23.1 | 2.9, 3.3, 2.6 | 3.4, 4.3, 3.2 | 58 | 1,717 | 1,398 | 12.1 |
| survey | ship | 24.4, 28.2, 25.1 | 3.3, 3.4, 3.3 | 3.8, 5.2, 4.2 | 60 | 1,775 | 1,403 | 12.0 |

So up to 8,192 edits, all three custodians build the index segments, and the round ends when two agree. That also hides one
slow station. Documents are always shipped, as their copies are made while the indexes are being built.

## Deltas, or whole leaves
A rewritten leaf is stored, and shipped, as a delta on its predecessor. The loser, `a57c593`, stores it whole.

| Profile | Design | Worst large call, s | Median small call, s | Worst small call, s | Station CPU, s | Disk written, MB | Sent, MB | Down a call, MB |
|---|---|---|---|---|---|---|---|---|
| survey | deltas | 22.6, 26.6, 24.7 | 2.4, 2.8, 3.0 | 3.2, 4.5, 3.8 | 65 | 1,702 | 1,398 | 12.1 |
| survey | whole | 26.9, 31.5, 27.8 | 3.0, 3.8, 3.0 | 4.3, 4.9, 4.5 | 84 | 2,730 | 1,999 | 12.0 |
| scattered | deltas | 32.0, 30.2, 30.2 | 2.8, 3.1, 3.0 | 3.2, 4.4, 4.2 | 98 | 3,228 | 2,550 | 15.7 |
| scattered | whole | 30.4, 33.7, 40.6 | 3.2, 4.2, 4.4 | 5.7, 6.0, 6.1 | 133 | 7,359 | 4,784 | 15.8 |

## What went wrong on the way
- We expected shipping to be nearly free for the receiver, and 7% of all station CPU turned out to be receivers checking
  whole segments for gaps. A delta's base was often missing, because a segment that had moved was sent as whole leaves, while
  its builder went on making deltas on older ones. Now a moved segment takes its bases along, and a receiver that still lacks
  one fetches just that.
- Ending a small round at two builders leaves the third behind. In the next round it lacked the old segment's root, so it
  fetched the whole segment, fell further behind, and slowed its sources. We saw it only because 3,000 small commits took 75 and
  89 s in two benchmark runs, against the baseline's 22. It now fetches the inner nodes first, and then only the leaves that it
  lacks. In five pairs of runs, those commits and the wait for all copies went from 28-61 s to 22-33 s.
- Shipped frames are stored unread. Checking one means decoding its base and hashing it, which is most of the work of building
  it. Every read checks the hash, and so does the scrub; but until then, a second copy is only as good as its builder.
