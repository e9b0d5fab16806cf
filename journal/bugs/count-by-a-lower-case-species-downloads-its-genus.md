# A count by a species in small letters downloads its genus

**Found by** the test of the clients.

**How it showed.** A count of 3 by `gadus ogac` fetched 60,000 records.

**Cause.** The second word might be an author, which only the records can tell, so the boat fetched them.

**Fix.** The stations count the genus by its names and authorships. That settles the word as the records would, and they then
count the settled name.

**Cost, and what is left.** A query for the records of such a name still fetches the genus, and so does a count if the names
leave the word open.

**Test.** `TestACountByADoubtfulNameFetchesNoRecords`.
