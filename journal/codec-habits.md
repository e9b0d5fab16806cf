# Habits and tallies in the downlink's codec

*This describes [a trial](trials/faster-calls.md). Its codec [was taken later](each-row-once.md), but not the changes around it.*

## The problem
On 250 stations the queries of a burst were bound by CPU at both ends. The aim was half the CPU of a cold query on each side, with no more bytes.
The codec was four fifths of a station's part, and two fifths of a boat's. [Two earlier attempts](the-boats-call.md#two-failed-attempts-at-a-faster-downlink-codec) had cost real files bytes.

**The aim is missed. A station's CPU is about 0.7 of what it was, and a boat's 0.75 to 0.85.** Bytes fall by 3 to 4% on generated records, and by up to a third on real ones.

## What changed
- **A column has a habit in each context:** the last value, the one that the species or event implies, or some way to spell a new one. Keeping it takes one step
  of the coder and one comparison. After 255 times in a row it takes no step, and the lapses are listed apart.
- **A number takes one step,** from a tally of its classes, in place of up to twelve. A class that has not been seen goes the old way, so short streams learn as soon.
- **A value is matched against the last template,** and parsed only if that fails.
- **Random hex and base64 bypass zstd,** once zstd has done no better than their four or six bits. Measuring that needs no guess at what is random.
- **A parent whose leaves are in its batch is left out.** That is 1.2 to 1.5 bytes a record, and pays for what the rest costs real files.
- **A station codes each leaf as it reads it,** in memory that it uses again.

Parcels of up to 16,384 records were coded by both codecs in turn, and times are the best of six at a load of 40 to 80. Decoding includes the hashes. The ratios wander by 0.2.

| | Bytes a record: before | With habits | And without parents | Encoding, times as fast | Decoding |
|---|---|---|---|---|---|
| Survey, cell | 57.4 | 56.6 | 55.3 | 1.4 | 1.4 |
| Survey, species | 67.7 | 66.9 | 64.8 | 1.3 | 1.5 |
| Scattered, documents | 91.6 | 90.8 | 89.1 | 1.3 | 1.6 |
| Survey, parcels of 1,000 | 70.5 | 67.2 | 66.6 | 1.3 | 1.4 |
| 2,000 random bytes a record | 1,566 | 1,564 | 1,563 | 1.2 | 1.5 |
| argos, cell | 15.7 | 15.8 | 14.4 | 0.9 | 1.2 |
| nsbs, cell | 6.0 | 6.0 | 4.6 | 1.3 | 1.2 |
| hakai, documents | 3.9 | 3.8 | 2.6 | 1.2 | 1.0 |
| edna, cell | 31.6 | 30.6 | 28.4 | 1.1 | 1.2 |

Of 34 such sets only edna by species grew, by 1%.

## Around the codec
One station and a new boat on loopback, with a query of 200,000 survey records. Each row's builds ran in turn.

| CPU, s | Before | After |
|---|---|---|
| The station, on one thread | 0.96, 0.80, 0.97, 0.87 | 0.66, 0.71, 0.65, 0.61 |
| The boat's peer and command, on one thread | 1.35, 1.18 | 1.08, 0.96 |
| The same, on eight threads | 1.60, 1.53 | 1.41, 1.25 |
| The peer on eight threads, for one later change alone: leaves go to other cores in batches | 1.40, 1.32, 1.39 | 1.20, 1.22, 1.13 |
| Peer and command, with all cached, for two changes alone: JSON in strides, and a larger socket buffer | 0.54, 0.52 | 0.43, 0.44 |

Over links of 250 ms, [striped](striping.md), a call of 10,000 edits and such a query cost the boat's peer 0.85 s (0.82 to 0.92) against 1.15 (0.94 to 1.53), in three runs each.
The machine was busier in the old build's runs. Single runs with scattered and with large records cost it 6 and 16% more than before, probably for the striping.

## Wrong guesses
- We counted instructions, expected 0.6 µs a record to encode, and got 1.7. The time is in stalls: dictionary lookups, comparisons, and branches that can't be foreseen. No function has a tenth of it.
- Habits alone, with a step for each, gained 1.1 to 1.3 times.
- Huge pages for the command's spool saved its page faults, and no CPU.

## What is left
A boat's other costs are already half of the old total: packing leaves for its store, the walk, and printing. So no codec halves its part.
A station's might be halved by plain streams of bytes, a column at a time, with no arithmetic coder. We estimate 0.9 µs a record, as zstd for prose, parsing and lookups would stay. It would give back the bytes that were gained here, and was not built.
