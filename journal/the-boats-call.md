# The call as the boat sees it

## The problem
On 250 stations, taking a large call costs 6 s of a small core, and some stations got four. Every stage of the epoch waited
for those. A boat with over 100 conflicts spent 1 to 8 s and 6 MB on counting them. A flood of `--no-wait` calls halved
throughput. [The ledger](trials/ledger.md) and [the model](trials/tail/README.md) have those figures.

Runs below are single ones on a machine that was 70 to 98% busy. Trust their bytes, and hardly their times.

## Unloading the station that takes a call
The model tried three changes together. Here each is left out of its design R in turn, on three fleets of 250. **These
gains are modelled, not measured.**

| | Slowest of 100, s | Median, s |
|---|---|---|
| All three | 40, 40, 41 | 35.3 |
| Boats are not sent on | 49, 47, 46 | 41.2 |
| Two copies are relayed before the root, not one | 42, 41, 41 | 36.4 |
| Busy stations gather queries | 41, 40, 41 | 36.1 |

**Sending on.** In a burst all boats come within a round trip, so a list of free stations is stale when it is needed. A
boat that tries stations by itself pays four of its long round trips for each miss. So the busy station books a place,
over the shore's short ones, while the upload goes on. The boat moves once, or not at all. A boat that moves has sent
some bytes in vain: with 5 boats at 8 stations, the largest upload grew from 3.14 MB to 3.28 and 3.34.

**Relays.** The model relays two copies, but the code sent one to every custodian: three, or four with groups of four. It
sends two, and the other custodians fetch the run once it has settled. One would gain about 1 s more, which is within the
fleets' spread. It was not built: the hand-over would wait for that one station if it were slow, and a boat that lost
its station along with that one would upload again.

**Queries.** A station whose cores all have a large call refers a large query to the custodians, unless its segments
have just been built or others want it too. Parcels that many want were already kept, and spread by a tree ([the herd](herd.md)).

## Conflicts are counted ashore
The sequencer's sums are only an upper bound, so they can't be the count. A count in the call's result would not cover the
records that the boat has noted from earlier calls. So the boat asks, with the same function of the root that it would
run itself, at the cost of one round trip. The station has each segment counted by one that holds it. It also tells the
boat the range of the ids that it has checked, so that the boat needn't decode its edits again.

    bench portcall --case quick,contested,scattered --stations 8 --boats 5 --small 5 --edits 60000 --results 60000 \
        --records 400000 --restart --prefetch

| 21,000 conflicts a boat | Before | After |
|---|---|---|
| A boat's download, MB | 10.9 | 6.0 |
| A boat's CPU, s | 1.9 | 1.0 |
| Between stations, with the fewer relays, MB | 508 | 457 |
| Stations' CPU, s | 19.2 | 21.7 |
| Slowest call; slowest small call, s | 7.4; 2.2 | 7.5; 2.3 |

**The call is no shorter here, and the stations pay:** 2.1 s in a profile, or 20 µs a conflict. The gain is the boat's bytes,
which take time on a thinner link. Asking whether a writer is party to a conflict, without listing the values, is the next step.

## A flood
A boat that doesn't wait keeps its head, so each call lists all its unsettled runs again. The station checked, sorted,
relayed and offered them again, and the work grew with the square of the backlog.

    bench busy --stations 3 --boats 6 --records 245760 --for 40s --phases flood,steady

| | Calls a minute: flood; steady | Most unsettled | Slowest hand-over, s | Peak, MiB |
|---|---|---|---|---|
| Before | 47; 67 | 28 | 8 | 586 |
| Each run is taken once, and a call's offer waits for the earlier call's root | 53; 63 | 18 | 17 | 586 |
| **The same, but large offers don't wait** | 64; 94 | 18 | 13 | 586 |

The last row has other gains too, and a quieter machine, so it doesn't show that its change helps. **A flood still runs at
0.7 to 0.85 of the steady rate,** and its slowest hand-over is slower. [A bug](faults-on-real-machines.md#a-flood-went-round-the-stations) was found later. Calls with carried runs are
still taken whole, as those are judged along with their past.

## A lone call's clock
With 200,000 edits, `sync FILTERS`, and 150 ms both to the boat and between six stations, three traced calls spent:

| Step | s |
|---|---|
| Until the station has the hello, on a new connection | 0.55 |
| From the boat's last write until all is checked | 0.36 to 0.57 |
| The second disk | 0.16 |
| The epoch | 2.1 to 4.3 |
| The vote, and the result's way | 0.33 |
| The rest of the prefetch | 0.2 to 0.5 |
| The query, from the boat's own disk | 0.7 to 1.2 |

So **the aim of 2.5 s beyond the upload is missed,** and the epoch bounds it. Three changes save round trips, and were not
timed alone. The new top nodes come with the result, which this trace lacks. The prefetch starts on the result at once, unless the refresh of a
kept area may bring the same data. And a sync that fails at sea doesn't make the next one wait for the station's list.

## Two failed attempts at a faster downlink codec
The aim was twice the speed with no more bytes. Each trial coded up to 40,000 rows in parcels, in turns with the
[codec in use](downlink-codec.md). Speeds are encoding / decoding, and wander by 0.15.

| | Survey, cell | Scattered, documents | argos | edna |
|---|---|---|---|---|
| In use: bytes a row | 57.7 | 92.7 | 15.3 | 32.7 |
| One step of the coder for a symbol, not for each bit | 57.6; 1.1 / 1.1x | 92.7; 1.2 / 1.1x | 15.8; 1.2 / 1.1x | 32.8; 1.1 / 0.8x |
| That, no steps for columns that keep a habit, and Huffman alone for noise ([patch](trials/downlink-habits.patch)) | 57.8; 1.3 / 0.9x | 92.7; 1.5 / 1.4x | 15.7; 1.2 / 1.1x | 32.6; 1.0 / 0.8x |
| Tiles of 512 rows, a column at a time, in place of habits ([patch](trials/downlink-tiles.patch)) | 57.5; 1.1 / 1.0x | 92.5; 1.4 / 1.3x | 15.7; 1.4 / 1.3x | 38.0; 0.8 / 0.7x |

Neither was taken, as each costs some real file more bytes. We guessed first that the coder's steps were the cost, and
then that mispredicted branches were. But the time is spread evenly: a repeated cell takes 40 ns, a number or a random
text 120 to 150, and a species 300. Twice the speed would need streams of bytes with no arithmetic coder, and a saving
elsewhere to pay for their tables, such as leaving out the hashes of children. The codec is 5 to 7% of the stations' CPU.
