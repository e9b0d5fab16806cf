# A sheet of a few columns stripped all other fields from its member's records

**Found by** the reading of the known issues, and reproduced on the command line.

**How it showed.** A sheet of ids, names, dates and counts was imported without `--update`. It exited 0, and positions, depths and observers were gone. At sea, with UUIDs, so were names and dates.

**Cause.** The check looked only at name, position and date, as the ledger had their hashes, and it had none for a UUID.

**Fix.** The rule is about any field: a table is refused if it would remove one that it has no column for. Its headings travel before its first row, as an import's options are sent before its file is read.
Without them, to empty the only remark in a file would look like dropping its column. JSON has no headings, so there a field counts as a dropped column if no row has it, and most rows would lose it.
A table with all its headings and two blank columns is refused too, as it is what a blank form gives.

In reach, the record says what would be lost. At sea the pending import does, or else the ledger:

| Where the names are kept | Why not, or why |
|---|---|
| With each row | Every row would pay, UUIDs too |
| In the commit's header | Its 1,024 bytes can be nearly filled by four names, and every call would carry them |
| Beside each note of the ledger (chosen) | One local key an import, which can be read again from the commits |

**Cost.** A column that is dropped on purpose needs `--corrects`. Notes of folder 7 have no such key, so at sea a file that changes most of their rows, out of reach, exits 3 without it.

**What no rule can tell.** One user empties a wrong cell. Another leaves it empty to keep its value, and forgets `--update`. To refuse both would refuse the ordinary way to remove a value, so it is removed.

**Test.** `TestSheetThatLacksAColumn`, `TestColumnsThatNoRowFills`, `TestSheetOfFewColumns`, and `shared_ids.txtar`.
