# GDAL respelt lists, and numbers in mixed columns

**Found by** the testing of the clients.

**How it showed.** A list came as `(2:a,b)`, and 1.1 as `1.1000000000000001`.

**Cause.** The schema called those fields strings, but the features had lists and numbers there.

**Fix.** A view remembers its schema's types, and its features keep to them: such a value is sent as the text of its JSON. A client that asks for no schema gets the records as they are.

**Test.** `TestGDAL_GetsListsAndMixedColumnsAsStored`.
