# A boat asks one station, which gathers for it

A cold query's leaves lie with many custodians. The boat can ask each, or one station can fetch them and pass them on.
The loser, `ebc921c`, has the boat ask each custodian; both builds were made on `bba20b9`.

Each table alternates two builds three times on one virtual machine of 8 cores, with seeds 1 to 3. Times are those of
each run, and the other figures are medians. Machines differ, so compare only neighbouring rows. Every answer was checked.

    portcall --binary BUILD --records 2000000 --stations 9 --boats 3 --small 6 --earlier 300 --profile P --seed N

| Profile | Design | Worst large call, s | Median small call, s | Worst small call, s | Station CPU, s | Disk written, MB | Sent, MB | Down a call, MB |
|---|---|---|---|---|---|---|---|---|
| survey | gather | 23.6, 24.3, 22.7 | 3.0, 3.0, 2.6 | 3.4, 4.0, 3.0 | 50 | 1,725 | 1,401 | 12.1 |
| survey | direct | 19.8, 22.9, 24.1 | 2.9, 3.3, 2.6 | 3.6, 4.0, 4.7 | 48 | 1,768 | 1,348 | 12.7 |

The worst query of each run took 4.9, 7.0 and 4.1 s gathered, and 4.0, 4.3 and 7.1 s direct.

We expected gathering to win clearly, as it spares the boat a handshake and a slow start for each custodian. On time it is a
draw: the parallel slow starts make up for the handshakes. Gathering stays for other reasons:

- 5% fewer bytes on the boat's link, as one stream has one compression model and the connection is already open.
- A boat needs to reach only one station, at whatever address works from where it is.
- The station keeps what passes through, so boats that ask for the same area share it.

It costs the stations 4% more traffic here, and one round trip ashore. Stations themselves always ask the custodians, so both ways stay in use.

Queries have since moved to [parcels](herd.md): a station still stands between boat and custodians unless it is busy, but it no longer
opens, keeps or codes what passes through.
