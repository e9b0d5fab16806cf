# Ordinary things that were refused

Eight reproductions showed files and acts that users meet every day, and that failed at `d3ab02e9`. All eight now pass.
No made id changes.

## Two tables with their own names for the link
One list of `--map`s serves all tables, and two with one target were refused before any file was read. That check now
runs on each table's headings.

That passes the reproduction, but not a real export of ODK, whose tables of repeats end in `PARENT_KEY,KEY`. Both are then mapped to `eventID`.

| Option | |
|---|---|
| The column that the events' table has used gives way | It needs no syntax, but it guesses, and can't serve a form of three levels |
| `--map TABLE:COLUMN=FIELD` | Chosen. The refusal of the clash names it |

## EcoTaxa's line of types
`[f]` under a depth was an unknown unit. The first rule took a line for types if every column had `[t]` or `[f]`. A table
with one column added by hand then failed again. Now the marks are types if a column of ids or names has one, where it can't be
tonnes or feet. A lone `[f]` under a depth is still refused, and so is `[dbar]` beside `[t]`.

## NCCSV
To skip all up to `*END_METADATA*` would have ended the refusal, and imported feet as metres and a fill value of 127 as a count.
Files without a line of ranges were already read so. [The specification](https://erddap.github.io/docs/user/nccsv-1.20)
has units, scalars, fill values, suffixes and escapes, so those are read, and packed numbers are refused. The cells as they are written stay the
literal reading, and the metadata gives the second, as a workbook's formats do. So ids stay, and a scalar is no part of one:
two stations' files under one `--dataset` need `--id-columns` or `--id-prefix`.

A file without `*END_DATA*` is taken, as the specification's own sample has none. `time_zone` and `positive` are only counted among the
lines that are no data: times stay as they are written, and a negative depth is a flaw.

## OBIS's Parquet
[OBIS's description](https://github.com/iobis/obis-open-data) says that `interpreted` has the published terms, but for
those that its checks have changed. So that group gives the terms. To keep all of `source` would double each record, and to drop it would lose the
name as it was published. Only its values that differ are kept. A missing position is not filled in from it, as OBIS may have found that one invalid.
Groups are opened only in a file that was refused, or by `--map`, so no earlier import changes. The tests' files follow the description, and no
real download was at hand. The measurements in `extensions` stay nested, so conditions on measurements don't see them.

## A proxy's path
Links take `X-Forwarded-Prefix`, as they took `X-Forwarded-Proto`. It can change only the path, and only in its sender's own answer.

## An import after the boat's own edit has settled
A row that agrees with its record is refused if that record has changed ashore. The check compared the stations' root with the head's bases, which lack the
head's pending commits. It now compares the head with what a sync would make of it. Another member's patch or delete still refuses the row.

## A socket on exFAT
FAT and exFAT hold no socket, and `exfat-fuse` fails with `EIO` and leaves a plain file. In place of a list of errors, any failure now leads to the socket in
memory that a full disk already had.

## A drive that is mounted again
A folder was told from its copies by inode numbers, which those file systems' drivers make up at each mount. They are now left out there.

| Driver | Is known by | A folder is known by |
|---|---|---|
| The kernel's | its type in `statfs` | the times of birth of two directories, and the stamp's times |
| FUSE on a device | refusing a hard link | its path, and the stamp's time of change |

FUSE without a device keeps its numbers, since two machines may see one remote folder at one path. `f_files` was no sign: btrfs has none either.

With `exfat-fuse`, three remounts left the folder itself. A copy on the same drive was noticed, and so were restores by `cp -r` and `cp -a`. The last can
be noticed only by the note in memory, which a reboot ends. Such a folder has the path, names, bytes and times of one that was never
touched, so no rule can tell them apart, and it behaves as [a disk image](bugs/disk-image-removes-a-tag.md) does. That is the price of the fix.
The kernel's drivers were not at hand, and are tested only with a stand-in for `statfs`. A station's own check of its directory still goes by the inode.

## Other forms of the same files
Three tables were each saved in 44 to 72 other forms: delimiters, encodings, titles, spellings of numbers and dates. That found the added column
above. `(3.5)` and `3.5-` stay text, and are counted. Serial dates, headings in words and NCCSV whose metadata is reordered are refused with the line.
