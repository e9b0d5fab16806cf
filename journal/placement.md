# Custodians by free rendezvous, for now

A segment's custodians can be any three stations, or one of a fixed set of groups of three. The loser, `03fb00c`, has fixed
groups, formed in order of joining; both builds were made on `bba20b9`.

Each table alternates two builds three times on one virtual machine of 8 cores, with seeds 1 to 3. Times are those of
each run, and the other figures are medians. Machines differ, so compare only neighbouring rows. Every answer was checked.

    portcall --binary BUILD --records 2000000 --stations 9 --boats 3 --small 6 --earlier 300 --profile P --seed N

| Profile | Design | Worst large call, s | Median small call, s | Worst small call, s | Station CPU, s | Disk written, MB | Sent, MB | Down a call, MB |
|---|---|---|---|---|---|---|---|---|
| survey | free | 24.1, 25.7, 21.4 | 3.1, 2.9, 2.8 | 3.6, 3.7, 4.1 | 55 | 1,711 | 1,380 | 12.1 |
| survey | groups | 20.6, 26.7, 24.5 | 2.5, 2.9, 2.9 | 3.7, 4.0, 3.5 | 46 | 1,730 | 1,398 | 12.2 |

Speed is the same within the noise. What differs is the chance that some segment has no custodian up. Calculated for 249
stations and 49,000 segments, with failures independent of sites. With d down, three given stations are all down with chance
p = C(d,3) / C(249,3), and the table has 1 - (1-p)^49,000 against 1 - (1-p)^83:

| Stations down at once | Free: some segment is out | Segments out, on average | Groups: some segment is out | Segments out, if any are |
|---|---|---|---|---|
| 2 | never | 0 | never | |
| 5 | 18% | 0.2 | 0.03% | 590 |
| 12 | 99% | 4 | 0.7% | 590 |
| 25 | always | 44 | 7% | 590 |

A scattered commit touches nearly every segment, so one missing segment stops it as surely as 590. **By this measure groups
are much better**, and we did not choose them, because the form that we built is not fit to use. It ignores sites. When a
station leaves, every later group changes, and nearly all data moves; with free placement only that station's share does.
Groups would have to be written in the roster and repaired one member at a time, and the roster has no way yet to agree on
such a thing. Losing a whole site takes no segment out either way, if there are three. This is open, and matters from about 100 stations.
