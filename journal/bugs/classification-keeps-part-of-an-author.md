# `taxa import` filed "Owenia Delle Chiaje, 1844" as "owenia delle"

**Found by** the tests of the clients.

**How it showed.** A search for the family missed the genus, and its species that the table lacked.

**Cause.** A doubtful word is left for the records to settle, and a table meets none.

**Fix.** `taxonRank` settles it: a genus or a higher taxon has no epithet. A table that is stored already must be imported again.

**Test.** `TestWithin_author_of_a_genus` in `internal/model/taxa`.
