# A classification that ends at families gives a part

**Found by** the reading of the fixes.

**How it showed.** With a table of orders and families, `--taxon Gadidae` missed a cod that states no family, with exit 0 and no warning. With no table it was refused.

**Cause.** [The check](../whole-taxa.md) passed every name that the classification lists.

**Fix.** The entries of a table with no genus say at which rank it ends. A search by one of its names is refused if a record that it doesn't find leaves that rank open, and no kin place it elsewhere. To check under every table would cost each search two counts, and let one misspelt genus refuse them all. So a table with some genera has [a narrower check](classification-with-some-genera.md), and so has one that an earlier build imported.

**Test.** `TestClassification_withoutGenera`.
