# A split row became two records, if another row was short

**Found by** the reading of the documents (K29).

**How it showed.** The rest of a remark became a record `then mended`, of the species `2020-05-05`.

**Cause.** Lines that add up to a row were only counted, and put down to chance if as many others were short.

**Fix.** Their cells are looked at too. A line is refused if they fit the columns better as the rest of the line before than as a row. Where all columns look alike, the count still decides.

**Test.** `TestSplitRows_amongShortOnes`.

**Measured** on 1,500 random cuts of the four sample data sets, with cells emptied and each row's last empty ones left out.
No version refused a sound one that passed before. In 962 of them, one text was then split.

| Rule | Splits missed |
|---|---|
| Numbers, codes and words | 277 |
| A capital letter counts as a form too | 228 |
| And a split in the first cell, whose rest is a whole row | 92 |
| And a value in a column that is otherwise empty (chosen) | 22 |

## What no rule can tell
Under the headings `scientificName,locality,recordedBy`, in a file whose rows often end early, the lines `Sole,North` and `Uist,Ann` are a sole from North Uist. The lines `Sole,Mull` and `Tusk,Oban` are two fish.
Each cell of both is one word with a capital, so only a dictionary tells them apart. To refuse all lines that add up to a row was tried, and refused the sound files of `TestSplitRows_amongShortOnes`:
where short rows are the habit, some always do. Both halves are kept, so no cell is lost.
