# Sheets that can be read in two ways

*This was written during [a trial](trials/faster-calls.md), whose page says which of these fixes are in the product.*

Four entries among the chosen behaviours lost data or gave a wrong result under the defaults. Each had a rule that
guessed, and accepted the file when it had no proof against it. The rule is the reverse here: what is plain is read,
and what is ambiguous is refused with its cause. The thresholds below are judgements, and were not fitted to data.

## A later sheet with no headings
A line had to fit the first sheet column by column, and to prove that with a number or a shared word. Now each of its
cells may take any free column of its form, and it needs no proof. `Ling | Mull` and `Vessel | Skua` are the same to a
reader who knows no species, so both are refused. That costs `--sheet NAME` and loses nothing.

## A sheet of a few columns
The old rule looked only at name, position and date, as the ledger had their hashes, and it had none for a UUID. The
rule is now about any field: a sheet is refused if it would remove one that it has no column for. A column that was
dropped on purpose gives the same file, and needs `--corrects`.

In reach, the record says what would be lost. At sea only the ledger can. These were considered:

| Where the names are kept | Why not, or why |
|---|---|
| In each row's fingerprint | It has at most 40 bytes, and every row would pay |
| In the commit's header | Its 1,024 bytes can be nearly filled by four names, and every call would carry them |
| Beside each note of the ledger (chosen) | One local key an import, which can be read again from the commits |

The price is that at sea the whole earlier file stands for each of its rows. Notes of older builds have no such key, so
a sheet that corrects their rows exits 3 at sea. To rebuild the ledger at the upgrade would need a station for every import.

The headings travel before the first row, as an import's options are sent before its file is read. Without them, to
empty the only remark in a file would look like dropping its column.

**What no rule can tell.** One user empties a wrong cell, and imports the file again. Another leaves a cell empty to keep
its value, and forgets `--update`. The atlas, the file and the command are the same. To refuse both would refuse the
ordinary way to remove a value, so the cell is removed, and `revert` brings it back. JSON has no headings, and a field
that it leaves out is such a cell. An archive is a whole data set, and counts as JSON does. Any file is still refused if it
removes two of name, position and date throughout, or half of the fields and at least three.

## Lines of statistics
No list has the word for a mean in every language, so a row of a word and numbers is also compared with those above.
Each column keeps a count, sum, sum of squares, least and greatest.

| The row | Is refused |
|---|---|
| has a known word and no id, and its numbers are statistics of their columns, or it has no date and lacks a name or a usual cell | anywhere |
| has any word, lacks a usual cell, and has a sum, or a mean or spread in three digits | anywhere |
| has any word where all above have digits, lacks a usual cell, and has no name or id | anywhere |
| has weaker signs, such as a known word alone, or a full row with a sum of two digits | if no record follows |

The last line allows for chance: in a long list of species and counts, some row is the mean of those above it. Tables of
events are not judged, as stations are named `N` and `SE`.

**What no rule can tell.** Under `Cod 4`, `Ling 7` and `Hake 12`, the line `Miðgildi 7` is a median, and `Síld 7` is
seven herring. Only a dictionary of every language tells them apart. To refuse both would refuse every list whose last
count is a usual one, such as 1. So the line is kept, which loses nothing.

## Cells that a format has cut
`55.13` in place of `55.12645` is a format's work, or a position that was blurred on purpose. To ignore the cell would
lose an edit, and to write it loses digits. So the file is refused, and `--corrects` says that it is meant. The same
holds for a date or time that says nothing new. A cell that is cut from an export's value doesn't undo a later edit either.

A finer cell in the same column might seem to show that no format cut it. That was ruled out, as formats belong to cells.

**What no rule can tell.** A sheet gives 40 new depths in whole metres, and one is 10 where the record has 10.4. It was
measured again, or left alone and cut. Nearly every large sheet of new values has such a cell. If all were refused, users
would always give `--corrects`, and the check would guard nothing. So a column passes if at most one in 20 of its changes
looks cut. Such a cell is then off by at most its last digit or its missing part, and `revert` undoes it.

## Tests that were replaced
Each expected an ambiguous file to pass. Its input is now refused in the second test, and the first has a plain one.

| Test | Its old input is in |
|---|---|
| `TestLinesThatAreNoData/ids_like_statistics` (`SD` with no name, before a record) | `TestStatistics/before_a_record`, with other numbers |
| `TestLinesThatAreNoData/a_table_with_no_names` (`Max 1` under `Moby 1`) | `TestStatistics/only_ids` |
| `TestLaterSheetsWithoutHeadings/notes_beside_words` | `TestLaterSheetsWithoutHeadings/notes_like_rows` |
