# What a workbook's number formats mean

A cell that shows `25%` stores 0.25, and one that shows `0007` stores 7. A sheet and its own CSV gave different records.

| Option | Outcome |
|---|---|
| excelize's formatted values | They are rounded as shown, and the library [slows every command](entry-and-credit.md) |
| More regular expressions | Sections, conditions and quotes need a parser |
| `xuri/nfp`, excelize's parser of formats, and our own digits (chosen) | Keeps all stored digits |

By its source, nfp 0.0.1 finds placeholders inside quotes, so `0"% cover"` would be a percentage. Quoted text is therefore
given to it with a backslash before each character.

| Format | Is |
|---|---|
| A percentage | `25%`, as in the CSV. In a term that must be a number it is decoration, but for `sampleSizeValue` |
| Leading zeros, or text before or among the digits | a code, except in numeric terms and `organismQuantity` |
| `0" ft"` under a term in metres, `0.0"S"` under a coordinate | converted |
| Thousands, currencies, fixed decimals, other units | decoration |

The stored number is still the literal reading, of which ids are made, and `import --update` compares both readings with
the export. So no made id changes, and a cell that has only been formatted is untouched.
