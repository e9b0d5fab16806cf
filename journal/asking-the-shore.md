# Asking the shore

## The problem
On 1.07 million real records, one data set, one genus or a range of depths fetched the whole atlas. So did a count, and
the map of an ocean took 127 MB for an answer of 70 kB. Only species, place, time and id have an index, and each index
holds whole records, so another would add a quarter to the disk and to the work of every port call.

## The design
Custodians read their own segments, and say which leaves have matches or how many there are. The boat fetches those
leaves by an ordinary walk, and checks them against the root. [protocol.md](../docs/protocol.md#questions) has the steps.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a boat know that all segments are answered? | Statements number their segments, and two stations sign the count | Fetching the top tree, which by its rows is some 70 kB a range at 20 million records, and grows with the atlas. The price is that a boat checks that the signers are stations, and not that they are custodians |
| When is one station's word enough? | When the asker has itself found the others down | Believing the relay, who may be the liar |
| How are pending edits counted? | Their ids go with the question, and custodians leave them out | Subtracting their old states. A put has none aboard, and an extent or a list of fields can't be subtracted from |
| What does a summary hold? | One side of the records, made by the first scan that could use it, in memory | Summaries of every field, written with each segment. Every port call would pay for them |
| Where are a taxon's records read? | In the species index, and the nameless ones in the documents | In the documents, where each match has a leaf to itself. Key ranges alone miss a record whose `genus` differs from its name |
| How does a kept filter answer at sea? | The boat stores which leaves have its matches, and proves that a query lies within it | Nothing else can tell a leaf without matches from one that is not aboard |

The alternatives were reasoned about, and not built.

## Numbers
These are of the first build. [A cheaper scan](#a-cheaper-first-scan) came later.

18 million generated records without their random text, on one station, and a new boat for each command with a round trip
of 100 ms. The machine's 32 cores were shared, at a load of 90 to 140, so the station got about five of them. Its CPU
seconds are the steadier figure. *First* is the first use of that kind of filter since the station started.

| Search | Records | First: seconds | CPU seconds | Another value: seconds | The same again | Down |
|---|---|---|---|---|---|---|
| `--dataset` | 4,096 | 6.3 | 31 | 0.46 | 0.42 | 85 kB |
| `--event` | 4,096 | 7.2 | 32 | 1.5 | 0.47 | 85 kB |
| `--taxon`, a genus | 1,920 | 7.1 | 36 | 0.54 | 0.50 | 84 kB |
| A depth | 4,276 | 5.2 | 31 | 0.77 | 0.59 | 1.4 MB |
| `--count` of an ocean | 2.1 million | 0.63 | 2.8 | | 0.23 | 1.5 kB |
| Its map, over HTTP | 2.1 million | 0.70 | 4.9 | | 0.13 | 17 kB |
| Its first 100 rows | | 0.25 | 1.3 | | 0.21 | 71 kB |
| `summary --by year` | all | 5.3 | 26 | | 0.25 | 6 kB |
| A page of OGC with `datetime` | 1,000 | 0.66 | 0.5 | | 0.48 | 226 kB |
| `ogrinfo -so` | all | 7.9 | 45 | | 0.67 | 151 kB |

The aim was 3 s. A first scan of everything missed it here. On idle cores 31 CPU seconds should take one or two, but that
was not measured. The worst run, of an earlier build and beside other tests, took 14 to 27 s. In that build's profile,
40% of the time went to reading, unpacking and hashing leaves. GDAL's bytes are mostly the first page, which it asks for itself.

A count's bytes are the same at 50,000 records and at a million: 1.2 kB.

With five stations, a million records and a classification of 1.5 million names, on loopback:

| Search | First: seconds | Again | Down |
|---|---|---|---|
| A family's 1,575 records | 1.5 | 0.33 | 105 kB |
| The count of a phylum, 248,913 | 0.56 | 0.26 | 16 kB |
| `keep` of that family | 0.65 | 0.46 | 270 kB, and 34 kB a sync |
| `keep` of 123,520 records with their taxa | 1.2 | 1.4 | 5.4 MB, and 0.6 MB of keys up |

## What each later change gained
- Reading a record once for all the fields of a condition, in place of once for each: 46 to 30 CPU seconds for a data set,
  and 84 to 59 for a genus. The load differed between those runs.
- Noting the nameless records during any scan of the documents: 59 to 36 for the first genus, if another search came before.
- Leaving other segments' spans out of a parcel's label: a boat that was referred to the custodians had sent 1.2 MB for a
  search by depth, and now sends 60 kB.
- Event ids overflowed their summaries, so a second event scanned nearly all again (6 s). Four-byte hashes brought that
  to 1.5 s. The room for values then came to grow with the segment, which was not measured.

## A cheaper first scan
The records were 20 million, with their random text, on one station. [The earlier figures](earlier-figures.md#filters-without-an-index) have the method.
The machine's load was 85 to 240, so only CPU seconds are compared, and those wander by a fifth.

**The floor.** The documents are about 3 GB on disk and 7 GB unpacked. At 5 GB/s from the page cache, 2 GB/s for unpacking and 50 ns to step through a record's fields,
that is about 5 CPU seconds. To go lower, a scan would have to read one column of a packed leaf. No hash or fingerprint covers that, so it was not built.

| CPU seconds | Data set | Event | Genus | Depth | One value of a field | By year |
|---|---|---|---|---|---|---|
| Before | 34.8 | 37.6 | 72.6 | 34.6 | 30.6 | 31.0 |
| Reading as a builder does | 20.9 | 22.7 | | 20.9 | 15.3 | 16.4 |
| And screens | 13.9 | 16.3 | 25.8 | 14.8 | 15.0 | 18.0 |

Those runs began 2 s after a restart, and include 2 to 3 s of the station's own checks. The last row's load was twice the first's. Once those checks have ended, a data set takes 10 s.

- **Reading as a builder does** (`prolly.TryLeaves`) reuses one leaf's memory, looks leaves up in batches, and trusts a fingerprint of what the station built.
  Other leaves are hashed side by side, and a little late. With the fingerprints switched off, as for copies from another station, a data set took 12.1 s in place of 10.1.
  At first it took 15.6, as the late check was never used. Removing its guard, and seeing no test fail, showed that.
- **A screen** copies a condition's few fields out of a record, and compares them with the last record's. Only if they differ does it read the values, once for
  both the summary and the verdict. It gains nothing where each record has its own value.
- **Only the first condition's summary is made, if it rules the segment out.** A genus also seeks the nameless records among the documents, and used to list all their names on the way.
  This was not measured apart from the screens.

A first version returned no records at all, as the spans of its answer pointed into the reused memory. The benchmark's checksums showed that.
The second row is of that version, which did the same scans. Once mended, it took 17.7 s for a data set, beside 9.9 with screens.

What is left is unpacking (35%), reading packs and the chunk index (about 28%) and the screens (20%). A genus still takes two scans.
Summaries made in idle time would take the first scan away. But every port call's segments would be read once more, whether or not anyone asks.

**A first scan of more than 15 s exited 3,** unless `--timeout` was given. The boat waited up to 30 s for a relay's first statement before it asked the custodians, whose progress counts,
and a command with no timeout gives up after 15. A station of one core showed it. The wait is 7.5 s at most (`TestARelayThatGetsNowhere/with_no_timeout_given`).

## Wrong guesses
- I first narrowed every kept filter to its matches. A test kept a few ids with a condition, and read the others at sea,
  as the manual allowed. So a small scope stays whole, and so does whatever was kept before.
- I first took one statement whenever only one had come. An honest custodian that answers with an error is up, and must
  not leave a liar as the only voice.

## What is left
- Summaries are lost at a restart, and each custodian makes its own. A station of one core reads 1 to 2 million records a second.
- A checklist costs its names once for each group of custodians, as each statement is signed by itself.
- A relay that sent false progress for ever held a boat beyond its timeout. That, and what `keep` holds, were
  [changed after a trial](bugs/asking-the-shore-tried-afresh.md).
- A kept filter is asked about again in full at each sync. Custodians remember their answers for unchanged segments.
- A scan rests for four fifths of the time while port calls are served. What it still costs them was not measured.

## A late custodian was taken for down
`TestALyingStation/no_third_is_up` once counted 31 records of 37, raced, at a load of 150. So the liar's word had counted alone for some segments, while the honest station contradicted it for others.
192 more such questions didn't repeat that. By reading, one request that was silent for 3 s made its custodian count as down. A custodian from which anything has come
since the asking began counts as up, and the boat reads those segments itself (`TestALyingStation_besideOneThatIsOnlyLate`). One that is wholly silent for those 3 s still counts as down.
