# Leaves of 32 entries, segments of 16,384

The starting design had 64 and 65,536. We halved the leaves before measuring, because a scattered edit rewrites a whole leaf
for one entry. We quartered the segments after the first burst, in which one builder had 294,000 of 1.4 million rows in two
segments, and everyone waited for it.

Each table alternates two builds three times on one virtual machine of 8 cores, with seeds 1 to 3. Times are those of
each run, and the other figures are medians. Machines differ, so compare only neighbouring rows. Every answer was checked.

    portcall --binary BUILD --records 2000000 --stations 9 --boats 3 --small 6 --earlier 300 --profile P --seed N

## Leaves
The losers are `20b2241` (16) and `af57fdc` (64); both builds were made on `bba20b9`.

| Profile | Design | Worst large call, s | Median small call, s | Worst small call, s | Station CPU, s | Disk written, MB | Sent, MB | Down a call, MB |
|---|---|---|---|---|---|---|---|---|
| survey | 32 | 23.5, 26.8, 22.7 | 2.8, 3.3, 2.8 | 3.2, 3.8, 4.1 | 55 | 1,701 | 1,383 | 12.2 |
| survey | 16 | 23.4, 27.5, 24.8 | 3.1, 3.0, 2.9 | 4.2, 5.0, 3.8 | 65 | 1,850 | 1,462 | 12.3 |
| scattered | 32 | 33.1, 35.4, 34.5 | 2.7, 3.9, 3.4 | 4.5, 6.1, 5.1 | 133 | 3,371 | 2,619 | 15.7 |
| scattered | 16 | 34.2, 35.5, 36.4 | 3.6, 3.2, 3.3 | 6.2, 4.6, 5.3 | 145 | 3,818 | 2,778 | 16.3 |
| survey | 32 | 23.2, 28.5, 23.4 | 2.8, 2.9, 3.0 | 3.2, 4.6, 3.5 | 59 | 1,709 | 1,412 | 12.1 |
| survey | 64 | 22.7, 27.3, 21.3 | 2.9, 3.1, 2.6 | 4.0, 3.6, 3.5 | 56 | 1,661 | 1,338 | 12.0 |
| scattered | 32 | 26.6, 31.0, 29.5 | 3.0, 3.2, 3.2 | 4.1, 4.1, 3.9 | 92 | 3,220 | 2,460 | 15.8 |
| scattered | 64 | 29.9, 28.6, 28.8 | 2.7, 3.0, 3.4 | 4.9, 4.7, 5.3 | 86 | 2,881 | 2,334 | 15.6 |

Sixteen is worse throughout. **Sixty-four is slightly better at this size**: about 5% less CPU and disk, and no slower for
large calls, though its scattered small calls are. But with 2 million records, three calls touch most leaves whatever their
size, which hides the one cost that grows with it. At 20 million and up, a scattered edit has a leaf to itself, and 64 would
double the bytes decoded and hashed for it. That is arithmetic, not a measurement: 32 stays, and this should be run again at 20 million.

## Segments
`--segment-bits` is a flag, so no build differs.

| Profile | Design | Worst large call, s | Median small call, s | Worst small call, s | Station CPU, s | Disk written, MB | Sent, MB | Down a call, MB |
|---|---|---|---|---|---|---|---|---|
| survey | 14 bits | 23.0, 26.3, 21.4 | 2.9, 3.0, 2.6 | 3.3, 4.9, 4.2 | 55 | 1,755 | 1,375 | 12.1 |
| survey | 16 bits | 24.9, 26.0, 25.0 | 2.5, 2.9, 2.6 | 3.5, 3.4, 3.3 | 54 | 1,818 | 1,442 | 12.1 |
| survey | 14 bits | 22.7, 23.7, 22.8 | 2.7, 2.6, 2.6 | 2.9, 3.3, 3.3 | 47 | 1,729 | 1,387 | 12.1 |
| survey | 12 bits | 20.6, 27.0, 22.4 | 2.7, 3.1, 2.8 | 3.5, 4.2, 3.1 | 47 | 1,661 | 1,438 | 12.1 |
| scattered | 14 bits | 27.2, 29.7, 30.0 | 2.7, 3.0, 2.8 | 4.2, 4.1, 4.3 | 95 | 3,267 | 2,533 | 15.8 |
| scattered | 12 bits | 30.9, 30.0, 29.3 | 2.9, 3.0, 3.2 | 4.6, 4.6, 5.0 | 106 | 3,351 | 2,637 | 15.7 |

Sixteen bits is slower for large calls in two runs of three, and 12 is no better than 14. Smaller segments make a larger top
tree, which every station holds: at 14 bits, 49,000 segments for 200 million records and 730,000 for 3 billion. Each round
lists them all, so an atlas of billions should be created with 16.
