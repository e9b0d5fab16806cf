# A generalized name keeps a place after a higher taxon, or as its first word

**Found by** the testing of the clients and connectors.

**How it showed.** With a classification, `PORIFERA SUNART`, `Paguridae sunart` and `Sunart sponge` were published whole. The first fix still let any
Latin word or mark vouch for the one before it, as in `Sunart Porifera` and `Sunart algae`.

**Cause.** Any first word stayed, and had an epithet unless the classification had species of it.

**Fix.** No unlisted epithet follows a name that has lower taxa, or a family's ending. If there is a classification, any other
must look Latin or have an author, and so must an unlisted first word. Otherwise the record has no `scientificName`.

**Cost, and what is left.** A bare `Urophycis chuss` is withheld if the classification lacks its genus. `Iona` alone has the form
of a genus, and `Iona plateaus` that of a species, so they stay: to cut those would leave most records without a name, wherever the
classification has only the protected taxa.

**Test.** `TestAGeneralizedNameKeepsNoWordThatNothingVouchesFor`.
