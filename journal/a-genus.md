# A genus in one scan

*This describes [a trial](trials/faster-calls.md) whose code is not in the product.*

## The problem
On 20 million records, a cold boat's first genus took 2.4 to 3.4 s, where the target is 3. The station read the whole species index, as a
record's `genus` need not be the first word of its name. Then it read all documents, for the records without a name.
With a classification it read the species index twice, and took 4 s. That had never been measured at this size.

| Option | Outcome |
|---|---|
| Read only the key ranges of the genus | Misses a record that is named "Cod", and has the genus Gadus |
| Skip the documents if they are as many as the index's entries | Free, but one deleted or nameless record ends it. It would serve the benchmark, and no real atlas |
| List the matching names from the documents | A segment may have too many names for a summary, so every later genus could scan again |
| Make summaries in idle time | Every port call's segments would be read once more |
| **First ask whether any record is in the taxon by a name that its key doesn't show** | Chosen. The others were only reasoned about |

Those names are mostly families and above, so their summary is small. A family is met at once, and is then sought as before, one round trip later.
For a genus the answer is usually no. Each segment of the species index then lists its names from its inner nodes and the leaves
in which the name changes, and only those with the genus are read. One record that has the genus under another name brings the second scan back.

Whether the name is classified is looked up beside those questions, and not after them. That was not timed by itself.

## Numbers
[The earlier figures](earlier-figures.md#filters-without-an-index) have the method. The builds took turns: `51c181ac`, and the same without this change. All gave the same records.
The classification has 1.5 million names, among them all the records'. The load average of the 32 cores was 45 to 75 for the first two rows, and 70 to 101 for the others.

| | Seconds, before | After | The station's CPU seconds, before | After |
|---|---|---|---|---|
| A first genus | 2.21, 2.19, 3.14, 2.90, 2.44, 2.32 | 2.20, 1.84, 2.75, 2.05, 2.38, **3.26** | 18.0 to 19.6 | 14.3 to 16.4 |
| Then another | 0.92 to 0.95 | 0.89 to 0.98 | 0.1 | 0.2 |
| A first, with the classification | 4.01, 3.99, 3.92 | 2.67, 2.62, 2.33 | 34.5 to 38.7 | 17.7 to 18.5 |
| Then another | 1.27 to 1.36 | 1.23 to 1.27 | 1.1 to 1.3 | **1.7 to 1.9** |

A later genus costs the station more, as it reads the summaries of two ranges.

## Wrong guesses
I expected one scan to take half the time of two. The first version took as long as both, 22.6 s, as it spent 9 s on listing names.
In the species index a record has its neighbour's names, and among the documents it doesn't.

| How the names are listed | Its CPU seconds, in one profile |
|---|---|
| A map of each record's names together | 9.4 |
| A map lookup for each name | 5.8 |
| And before that, a cache of 1,024 records' names | 6.5 |
| A cache of 4,096 single fields, with no pointers | 4.4 |

## What is left
About 0.9 s is what any cold query takes at 100 ms, and 9 CPU seconds are reading the documents once. Only stored summaries would take those away.

## Opening a layer
GDAL waits for a scan that lists all fields. It looked up each value's field in a map, which took 16.3 CPU seconds. With a table by the field's code
it takes 3.9. `ogrinfo -so` went from 7.6 and 5.0 s to 3.1, at loads of 69 to 93. The boat receives 193 kB, with the ten records that GDAL asks for itself.
