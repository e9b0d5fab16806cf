# Two surveys that both number their hauls 1, 2 were added up as one

**Found by** public reports.

**How it showed.** Two imports, each with its own `--dataset`, and no column `datasetName`. Four hauls of 30 minutes summed to 60.

**Cause.** A sum knows an event by its id and by the fields that name its data set, and these records had none.

**Fix.** [`--dataset` now writes its name into each record](an-imports-dataset-name-finds-nothing.md), which has the test. No test adds up two such surveys.

**What is left.** Records that an earlier build imported so, and files that are imported without `--dataset`, still name no data set.
