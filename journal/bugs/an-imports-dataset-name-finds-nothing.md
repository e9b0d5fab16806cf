# The name given to `import --dataset` found nothing as a filter

**Found by** the testing of the manual's work.

**How it showed.** `export --dataset NAME` saved no records just after `import --dataset NAME`.

**Cause.** The name was only in ids and in the commit, and the filter reads fields.

**Fix.** Each row gets it in the first free one of `datasetName`, `datasetID` and `datasetKey`, if there is one.
So it also travels in every export, and an embargo holds after a restore. Records of earlier imports get it only when
[their rows change](same-dataset-file-undoes-a-correction-after-an-upgrade.md), or with `--replace`. A filter that read commits could not use an index, or work at sea.

**Test.** `TestImport_GivesRecordsTheNameOfItsDataset`.
