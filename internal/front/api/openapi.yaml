openapi: 3.0.3
info:
  title: Tidewater
  version: "1"
  description: >
    The HTTP interface of one Tidewater peer. Every answer is complete before its first byte is sent, and has a
    Content-Length. Unknown or empty parameters are refused, and so is a second value for one that is no list.
    A root may be a hash, a unique prefix of one, or a tag.
    Answers name their atlas in the header Tidewater-Atlas, and a request whose header names another is refused.
security: [{}, {bearer: []}, {basic: []}]

x-lists: # of parameters that several operations share
  ogc: &ogc
    - &timeout {$ref: "#/components/parameters/timeout"}
    - &root {$ref: "#/components/parameters/root"}
    - {name: view, in: query, description: "From the collection's links. A view's pages are of its schema's root, and fail if that did, or if it is forgotten.", schema: {type: string}}
    - &species {$ref: "#/components/parameters/species"}
    - &taxon {$ref: "#/components/parameters/taxon"}
    - &dataset {$ref: "#/components/parameters/dataset"}
    - &aboard {$ref: "#/components/parameters/aboard"}
    - &stated_only {$ref: "#/components/parameters/stated_only"}
    - &event {$ref: "#/components/parameters/event"}
    - &bbox {$ref: "#/components/parameters/bbox"}
    - &wkt {$ref: "#/components/parameters/wkt"}
    - &from {$ref: "#/components/parameters/from"}
    - &to {$ref: "#/components/parameters/to"}
    - &min_depth {$ref: "#/components/parameters/min_depth"}
    - &max_depth {$ref: "#/components/parameters/max_depth"}
    - &id_from {$ref: "#/components/parameters/id_from"}
    - &id_to {$ref: "#/components/parameters/id_to"}
    - &where {$ref: "#/components/parameters/where"}
    - &missing {$ref: "#/components/parameters/missing"}
    - &absences {$ref: "#/components/parameters/absences"}
    - {$ref: "#/components/parameters/datetime"}
    - {$ref: "#/components/parameters/scientificName"}
    - {$ref: "#/components/parameters/f"}

paths:
  /api/openapi.json:
    get:
      operationId: openAPI
      summary: This document.
      parameters: [*timeout]
      responses:
        "200": {description: The document., content: {application/json: {schema: {type: object}}}}
        default: &error {$ref: "#/components/responses/Error"}
  /api/status:
    get:
      operationId: status
      summary: The head, pending commits, kept areas, link state and sync progress.
      parameters: [*timeout]
      responses:
        "200": {description: The peer's state., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: *error
  /api/query:
    get:
      operationId: query
      summary: The records of one root that match every filter given.
      parameters:
        [*timeout, *root, *species, *taxon, *stated_only, *aboard, *dataset, *event, *bbox, *wkt, *from, *to, *min_depth, *max_depth, *id_from, *id_to, *where, *missing, *absences,
         {$ref: "#/components/parameters/after"},
         {name: limit, in: query, description: The most records to return. All by default., schema: {type: integer, minimum: 1}},
         {name: sort, in: query, description: "Order by this field, or with a - before it in reverse. _depth is the depths that min_depth and max_depth go by. Needs a limit of at most 10,000.", schema: {type: string}},
         {name: fields, in: query, description: Only these fields., explode: false, schema: {type: array, items: {type: string}}},
         {name: format, in: query, schema: {type: string, default: json, enum: [json, ndjson, csv, geojson, geoparquet, dwca, table]}},
         {name: title, in: query, description: "With this and the next five, an archive's metadata, as in the command export.", schema: {type: string}},
         {name: abstract, in: query, schema: {type: string}}, {name: creator, in: query, schema: {type: string}},
         {name: email, in: query, schema: {type: string}}, {name: licence, in: query, schema: {type: string}},
         {name: citation, in: query, schema: {type: string}},
         {name: core, in: query, description: An archive's main table., schema: {type: string, enum: [event, occurrence]}},
         {name: partial, in: query, description: "Give a file even if some of its credits are out of reach, which it then says.", schema: {type: boolean}}]
      responses:
        "200":
          description: The whole answer, or one whole page of it.
          headers:
            Tidewater-Root: &rootHeader {required: true, description: The root that was read., schema: {type: string}}
            Tidewater-Stale: &staleHeader {description: "As JSON, what the member stale has in other answers.", schema: {type: string}}
            Tidewater-Records: {required: true, description: How many records the body holds., schema: {type: integer}}
            Tidewater-Next: {description: "If limit cut the answer short, the after of the next page.", schema: {type: string}}
            Tidewater-Unclassified: {description: As the member unclassified in other answers., schema: {type: boolean}}
            Tidewater-Lacks-For-Obis: {description: "For an archive, TERM=RECORDS, once for each term that OBIS requires and records lack.", schema: {type: string}}
            Tidewater-Unjudged: {description: "KIND=COUNT, once for each item of the member unjudged in other answers.", schema: {type: string}}
            Tidewater-Other-Datums: {description: "Of a search by area or a file, how many records name another datum than WGS 84.", schema: {type: integer}}
          content:
            application/json: {schema: {$ref: "#/components/schemas/Records"}}
            application/geo+json: {schema: {$ref: "#/components/schemas/FeatureCollection"}}
            application/x-ndjson: {}
            text/csv: {}
            text/plain: {}
            application/vnd.apache.parquet: {}
            application/zip: {}
        "206": {description: "A range of the answer that was made for your HEAD of this address, with its ETag."}
        default: *error
  /api/map:
    get:
      operationId: map
      summary: A query's answer reduced for a map, as points if there are at most 2,000 and otherwise as a density grid.
      parameters:
        [*timeout, *root, *species, *taxon, *stated_only, *aboard, *dataset, *event, *bbox, *wkt, *from, *to, *min_depth, *max_depth, *id_from, *id_to, *where, *missing, *absences,
         {name: cell, in: query, description: "The width of a cell in degrees. Doubled until there are at most 8,000.",
          schema: {type: number, default: 1, minimum: 0.000001, maximum: 360}}]
      responses:
        "200": {description: The overview., content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}}
        default: *error
  /api/record:
    get:
      operationId: record
      summary: One record.
      parameters: [*timeout, *root, &id {name: id, in: query, required: true, schema: {type: string}}]
      responses:
        "200":
          description: The record, and the root it was read at. Commit a correction with that root as its parent.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [root, doc]
                properties:
                  root: &hash {$ref: "#/components/schemas/Root"}
                  doc: &record {$ref: "#/components/schemas/Record"}
                  conflicted: {type: boolean, description: "The record has values that doc doesn't show. /api/conflicts lists them."}
                  conflicts_unknown: {type: boolean, description: "It is a pending import's row, and any other record with its id is out of reach."}
                  stale: &stale {$ref: "#/components/schemas/Stale"}
        default: *error
  /api/checklist:
    get:
      operationId: checklist
      summary: How many matching records have each scientific name, as it is spelled.
      parameters: [*timeout, *root, *species, *taxon, *stated_only, *aboard, *dataset, *event, *bbox, *wkt, *from, *to, *min_depth, *max_depth, *id_from, *id_to, *where, *missing, *absences,
        {name: by_year, in: query, description: A line for each name and year., schema: {type: boolean}}]
      responses:
        "200":
          description: The names, in order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [root, checklist, unnamed]
                properties:
                  root: *hash
                  stale: *stale
                  other_datums: &otherDatums {type: integer, description: "Of a search by area, how many records name another datum than WGS 84."}
                  unclassified: &unclassified {type: boolean, description: "A taxon is in no classification, so it finds only the records that name it."}
                  unjudged: &unjudged
                    type: array
                    description: What may belong in the answer, though nothing shows whether it does.
                    items:
                      type: object
                      required: [kind, count, message]
                      properties:
                        kind: {type: string}
                        count: {type: integer, description: 0 if they could not be counted.}
                        names: {type: array, items: {type: string}}
                        message: {type: string}
                  unnamed: {type: integer, description: Matching records with no scientificName.}
                  checklist:
                    type: array
                    items: {type: object, required: [scientificName, records], properties: {scientificName: {type: string}, year: {type: integer}, records: {type: integer}, absences: {type: integer}}}
        default: *error
  /api/summary:
    get:
      operationId: summary
      summary: How many matching records fall in each group, and what their numbers come to.
      parameters: [*timeout, *root, *species, *taxon, *stated_only, *aboard, *dataset, *event, *bbox, *wkt, *from, *to, *min_depth, *max_depth, *id_from, *id_to, *where, *missing, *absences,
        {name: by, in: query, description: "Keys, with commas between them: year, month, cell:DEGREES, _absent, measurement:TYPE, measurementUnit:TYPE or a field's name.",
         schema: {type: array, items: {type: string}}},
        {name: sum, in: query, description: "Fields to add up exactly, with commas between them. A field may be measurement:TYPE.", schema: {type: array, items: {type: string}}},
        {name: mean, in: query, description: Fields to give the mean of., schema: {type: array, items: {type: string}}},
        {name: min, in: query, description: Fields to give the least value of., schema: {type: array, items: {type: string}}},
        {name: max, in: query, description: Fields to give the greatest value of., schema: {type: array, items: {type: string}}}]
      responses:
        "200":
          description: The groups, in order. Each has every key under its own name, with null for what its records lack.
            sum, mean, min and max are objects with a number or null under each field. _n has how many numbers there were, _unit
            their unit, and _not_numbers how many values were left out.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [root, count, groups]
                properties:
                  root: *hash
                  stale: *stale
                  other_datums: *otherDatums
                  unclassified: *unclassified
                  unjudged: *unjudged
                  count: {type: integer, description: Matching records.}
                  groups: {type: array, items: {type: object, required: [records], properties: {records: {type: integer}}}}
        default: *error
  /api/taxa/import:
    post:
      operationId: importTaxa
      summary: Commit the classification in a Darwin Core Taxon table or archive, in place of the head's.
      parameters:
        - *timeout
        - {name: name, in: query, description: "The file's name, for its format and for errors.", schema: {type: string}}
        - {name: message, in: query, schema: {type: string}}
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200":
          description: What `tidewater taxa import --json` prints.
          content:
            application/json:
              schema: {type: object, required: [root, taxa, changed], properties: {root: *hash, taxa: {type: integer}, changed: {type: integer}}}
        default: *error
  /api/credits:
    get:
      operationId: credits
      summary: The title, licence and citation of each data set that a matching record was imported with, and the terms that records state.
      parameters: [*timeout, *root, *species, *taxon, *stated_only, *aboard, *dataset, *event, *bbox, *wkt, *from, *to, *min_depth, *max_depth, *id_from, *id_to, *where, *missing, *absences,
        &partial {name: partial, in: query, description: "Take a part of the answer, which says that it is one, in place of 503.", schema: {type: boolean}}]
      responses:
        "200":
          description: The data sets, largest first.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [root, datasets]
                properties:
                  root: *hash
                  stale: *stale
                  other_datums: *otherDatums
                  unclassified: *unclassified
                  unjudged: *unjudged
                  incomplete: {type: boolean, description: "Some commits were out of reach, so a data set may be missing."}
                  datasets:
                    type: array
                    items: {type: object, required: [records], properties: {title: {type: string}, licence: {type: string}, citation: {type: string}, records: {type: integer}}}
        default: *error
  /api/flaws:
    get:
      operationId: flaws
      summary: The values of matching records that can't be right.
      parameters: [*timeout, *root, *species, *taxon, *stated_only, *aboard, *dataset, *event, *bbox, *wkt, *from, *to, *min_depth, *max_depth, *id_from, *id_to, *where, *missing, *absences,
        {name: limit, in: query, description: The most to list., schema: {type: integer, minimum: 1, default: 1000}},
        &skip {name: skip, in: query, description: How many to pass over before those that are listed., schema: {type: integer, minimum: 0}}]
      responses:
        "200":
          description: The flaws, and how many there are, listed or not.
          content:
            application/json:
              schema: {type: object, required: [root, flaws, count], properties: {root: *hash, stale: *stale, other_datums: *otherDatums, unclassified: *unclassified, unjudged: *unjudged, flaws: &flaws {$ref: "#/components/schemas/Flaws"}, count: {type: integer}}}
        default: *error
  /api/rules:
    get:
      operationId: rules
      summary: The rules in force. Their serial is 0 if there are none.
      parameters: [*timeout]
      responses:
        "200": &rules
          description: The rules, as YAML, and the root of their commit.
          content:
            application/json:
              schema:
                type: object
                required: [serial, text]
                properties:
                  root: *hash
                  stale: *stale
                  serial: {type: integer}
                  text: {type: string}
                  editable: {type: boolean, description: This peer has the atlas key.}
                  doubt: {type: string, description: "Why these may not be the rules that are meant, as when two were committed at once."}
        default: *error
    post:
      operationId: setRules
      summary: Commit rules in place of those in force. It needs what invite needs.
      parameters: [*timeout]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [text]
              properties:
                text: {type: string}
                replaces: {type: string, description: "The root of the rules that were edited, or empty for none. If others are in force, nothing is committed."}
      responses:
        "200": *rules
        default: *error
  /api/publications:
    get:
      operationId: publications
      summary: The public atlases that this peer has published to, the latest first.
      parameters: [*timeout]
      responses:
        "200":
          description: For each, its id, the root that was published, its own root after that, and the time.
          content:
            application/json:
              schema:
                type: object
                required: [publications]
                properties:
                  publications:
                    type: array
                    items: {type: object, properties: {atlas: {type: string}, source: *hash, root: *hash, time: {type: string}}}
        default: *error
  /api/check:
    post:
      operationId: check
      summary: The first hundred flaws and breaches of the rules that edits would write. Nothing is changed.
      parameters: [*timeout]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {edits: {type: array, items: {$ref: "#/components/schemas/Edit"}}}}
      responses:
        "200": {description: The flaws., content: {application/json: {schema: {type: object, required: [flaws], properties: {flaws: *flaws}}}}}
        default: *error
  /api/import:
    post:
      operationId: import
      summary: Add all the records of a file, or none. The parameters are those of the command.
      parameters:
        - *timeout
        - {name: name, in: query, description: "The file's name, for its format, for errors and for any ids that are made.", schema: {type: string}}
        - {name: ticket, in: query, description: "From /api/import/ticket, so that the import can be cancelled.", schema: {type: string}}
        - {name: dry_run, in: query, description: "Change nothing, and add the first records to the summary.", schema: {type: boolean}}
        - {name: previewed, in: query, description: "A JSON object with a dry run's new, changed, unchanged and contested, each with its unchecked added. The import is refused if any would now be greater. Not with update.", schema: {type: string}}
        - {name: replace, in: query, schema: {type: boolean}}
        - {name: update, in: query, description: "Set only the file's columns, in records that exist. A dry run then has a preview, as that of /api/update.", schema: {type: boolean}}
        - {name: parent, in: query, description: "With update, the root to compare with and commit on, in place of the one that an export names.", schema: {type: string}}
        - {name: edited, in: query, description: "With update, the columns whose doubtful cells are to be written, with commas between them.", schema: {type: string}}
        - {name: untouched, in: query, description: "Likewise, those whose doubtful cells are not.", schema: {type: string}}
        - {name: event_records, in: query, schema: {type: boolean}}
        - {name: id_columns, in: query, description: Fields with commas between them., schema: {type: string}}
        - {name: corrects, in: query, description: Take the file for a correction of whatever was imported under its ids., schema: {type: boolean}}
        - {name: ask, in: query, description: As for a commit., schema: {type: boolean}}
        - {name: map, in: query, description: COLUMN=FIELD., schema: {type: array, items: {type: string}}}
        - {name: message, in: query, schema: {type: string}}
        - {name: sheet, in: query, schema: {type: string}}
        - {name: dataset, in: query, schema: {type: string}}
        - {name: id_prefix, in: query, schema: {type: string}}
        - {name: title, in: query, schema: {type: string}}
        - {name: licence, in: query, schema: {type: string}}
        - {name: citation, in: query, schema: {type: string}}
        - {name: decimal, in: query, description: "The decimal mark, if the table leaves it in doubt.", schema: {type: string, enum: [point, comma]}}
        - {name: date_format, in: query, description: "A pattern such as DD/MM/YYYY or MM/DD/20YY, or excel, or none.", schema: {type: string}}
        - {name: positions, in: query, description: "With gps, 5530.2 is 55°30.2'.", schema: {type: string, enum: [degrees, gps]}}
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200":
          description: What `tidewater import --json` prints.
          content:
            application/json:
              schema: {type: object, required: [root, records, summary], properties: {root: *hash, records: {type: integer}, summary: {type: object}}}
        default: *error
  /api/import/ticket:
    post:
      operationId: importTicket
      summary: Make a ticket for one import, by which to cancel it, or to learn its outcome if the answer is lost.
      parameters: [*timeout]
      responses:
        "200": {description: The ticket., content: {application/json: {schema: {type: object, required: [ticket], properties: {ticket: {type: string}}}}}}
        default: *error
  /api/import/outcome:
    post:
      operationId: importOutcome
      summary: Wait until the import of a ticket has ended. One that has not begun never will. 410 if the peer was killed as it saved, or has given 256 tickets since.
      parameters: [*timeout]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [ticket], properties: {ticket: {type: string},
              cancel: {type: boolean, description: Stop the import first. Close its request too if that is still being sent.}}}
      responses:
        "200":
          description: Whether the import was saved, and if so its root, for /api/revert.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [imported], properties: {imported: {type: boolean}, root: *hash, records: {type: integer}}}
        default: *error
  /api/history:
    get:
      operationId: history
      summary: Who changed a record, when and how, newest first.
      parameters: [*timeout, *root, *id, *partial]
      responses:
        "200":
          description: The changes.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [changes]
                properties:
                  changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
                  count: {type: integer}
                  truncated: {type: boolean, description: "Older edits may be left out, as their roots are collected."}
                  unseen: &unseen {type: string, description: "Present if the request has partial=true and the answer may not be whole. It says what is missing."}
                  stale: *stale
        default: *error
  /api/conflicts:
    get:
      operationId: conflicts
      summary: The fields that hold differing concurrent values.
      parameters:
        [*timeout, *root, *partial, *skip, &limit {name: limit, in: query, description: The most to list., schema: {type: integer, minimum: 1}},
         {name: id, in: query, description: "Only those of this record, each with its value before.", schema: {type: string}},
         {name: choices, in: query, description: "List and count a position once, by the first of its coordinates that is in conflict.", schema: {type: boolean}}]
      responses:
        "200":
          description: The conflicts.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [conflicts, count]
                properties:
                  conflicts: {type: array, items: {$ref: "#/components/schemas/Conflict"}}
                  count: &count {type: integer, description: "How many there are, listed or not."}
                  unseen: *unseen
                  stale: *stale
        default: *error
  /api/pending:
    get:
      operationId: pending
      summary: The records that unsettled commits touch. A deleted one matches only if there is no filter.
      parameters: [*timeout, *limit, *species, *taxon, *stated_only, *aboard, *dataset, *event, *bbox, *wkt, *from, *to, *min_depth, *max_depth, *id_from, *id_to, *where, *missing, *absences,
        {name: after, in: query, description: List and count only the records after this id., schema: {type: string}}]
      responses:
        "200":
          description: The records, in order of id.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [pending, count]
                properties: {pending: {type: array, items: {$ref: "#/components/schemas/PendingRecord"}}, count: *count}
        default: *error
  /api/pending/edits:
    get:
      operationId: pendingEdits
      summary: The unsettled commits, as pending --edits prints them. Any member can POST that to /api/commit, to rescue them.
      parameters: [*timeout, *species, *taxon, *stated_only, *aboard, *dataset, *event, *bbox, *wkt, *from, *to, *min_depth, *max_depth, *id_from, *id_to, *where, *missing, *absences]
      responses:
        "200":
          description: A header line for each commit, and then its edits of the matching records. It is empty if there are none.
          content: {application/x-ndjson: {}}
        default: *error
  /api/log:
    get:
      operationId: log
      summary: The latest commits, newest first. 50 by default, or with since all.
      parameters: [*timeout, *root, *limit, *partial,
        {name: author, in: query, description: "Only those of the member with this name or id.", schema: {type: string}},
        {name: since, in: query, description: Only those that this root lacks., schema: {type: string}}]
      responses:
        "200":
          description: The commits.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [commits]
                properties: {commits: {type: array, items: {$ref: "#/components/schemas/Change"}}, unseen: *unseen, stale: *stale}
        default: *error
  /api/diff:
    get:
      operationId: diff
      summary: The records that differ between two roots, and match every filter given at either.
      parameters:
        [*timeout, *limit, *skip, *partial, {name: from, in: query, required: true, schema: {type: string}},
         {name: to, in: query, description: The head by default., schema: {type: string}},
         *species, *taxon, *stated_only, *aboard, *dataset, *event, *bbox, *wkt, *min_depth, *max_depth, *id_from, *id_to, *where, *missing, *absences,
         {name: date_from, in: query, description: What from is in a query., schema: {type: string}},
         {name: date_to, in: query, description: What to is in a query., schema: {type: string}},
         {name: stat, in: query, description: "Give added, removed, changed and fields, in place of changes and count.", schema: {type: boolean}}]
      responses:
        "200":
          description: The records, in order of id. One that isn't there is null.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                oneOf: [{required: [changes, count]}, {required: [added, removed, changed, fields]}]
                properties:
                  added: {type: integer}
                  removed: {type: integer}
                  changed: {type: integer}
                  fields: {type: object, description: In how many of the changed records each field differs., additionalProperties: {type: integer}}
                  count: *count
                  unseen: *unseen
                  stale: *stale
                  unjudged: *unjudged
                  changes:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [id]
                      properties:
                        id: {type: string}
                        before: {type: object, nullable: true}
                        after: {type: object, nullable: true}
                        unseen: {type: string, enum: [before, after], description: "The side that is left out, as it is not aboard."}
        default: *error
  /api/changes:
    get:
      operationId: changes
      summary: The records in which a copy of a root may differ from the newest settled one, even if it has taken some changes since.
      parameters: [*timeout, *species, *taxon, *stated_only, *dataset, *event, *bbox, *wkt, *from, *to, *min_depth, *max_depth, *id_from, *id_to, *where, *missing, *absences, *aboard,
        {name: since, in: query, description: "The root of the last answer. Without it, every record is new.", schema: {type: string}},
        {name: wait, in: query, description: "How long to wait for a newer root, such as 30s, and at most 55s.", schema: {type: string}}]
      responses:
        "200":
          description: All the changes, in order of id, and the root to give next time.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [changes, count, root]
                properties:
                  root: *hash
                  stale: *stale
                  unjudged: *unjudged
                  count: *count
                  changes: {type: array, items: {type: object, required: [id, before, after], properties: {
                    matches: {type: boolean, description: "Present, and false, if after is a record that the filters leave out. A copy drops it."}}}}
        default: *error
  /api/review:
    get:
      operationId: review
      summary: What each member has committed that the head has and a root lacks.
      parameters: [*timeout,
        {name: since, in: query, description: "By default the root that this peer last published, or else the beginning.", schema: {type: string}}]
      responses:
        "200":
          description: The members, the latest first. A record that differs between the two roots counts for those who wrote the values.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [since, root, hand_ins]
                properties:
                  since: *hash
                  root: *hash
                  stale: *stale
                  hand_ins:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [peer, commits, first, last, added, changed, removed, breaches]
                      properties: {peer: {type: string}, name: {type: string}, yours: {type: boolean}, commits: {type: integer},
                        first: {type: string, format: date-time}, last: {type: string, format: date-time},
                        added: {type: integer}, changed: {type: integer}, removed: {type: integer}, breaches: {$ref: "#/components/schemas/Breaches"}}
        default: *error
  /api/members:
    get:
      operationId: members
      summary: Everyone who has joined.
      parameters: [*timeout, *partial]
      responses:
        "200":
          description: The members.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [members]
                properties: {members: {type: array, items: {$ref: "#/components/schemas/Member"}}, unseen: *unseen, unjudged: *unjudged,
                  has_token: {type: boolean, description: "The API has a token, without which it neither invites nor revokes."}}
        default: *error
  /api/measure:
    get:
      operationId: measure
      summary: How much keeping a filter would take, without downloading its records.
      parameters: [*timeout, *species, *taxon, *stated_only, *aboard, *dataset, *event, *bbox, *wkt, *from, *to, *min_depth, *max_depth, *id_from, *id_to, *where, *missing, *absences]
      responses:
        "200":
          description: An estimate.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [records, bytes]
                properties: {records: {type: integer, description: At most this many.}, bytes: {type: integer}, stale: *stale,
                  taxa_bytes: {type: integer, description: "The download of the whole classification, if a keep would fetch that too."},
                  aboard: {type: boolean, description: "This peer holds it all, so a query downloads nothing."}}
        default: *error
  /api/commit:
    post:
      operationId: commit
      summary: Make one atomic commit. It is saved when this returns.
      parameters: [*timeout]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [edits]
              properties:
                edits: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Edit"}}
                message: {type: string}
                parent: {type: string, description: The root that the edits were made on. The head by default.}
                add: {type: boolean, description: "The edits are one put, of a new record, on the head. An id that is known to be taken is refused. The commit can be reverted at sea."}
                ask: &ask {type: boolean, description: Answer 409 and write nothing if this would delete or replace 10 or more records of other members.}
          application/x-ndjson: {} # one edit a line, on the head, of any length; or what /api/pending/edits gives
      responses: &committed
        "200":
          description: The commit.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [root, edits]
                properties: {root: *hash, edits: {type: integer}, unjudged: *unjudged,
                  breaches: {$ref: "#/components/schemas/Breaches"},
                  skipped: {type: integer, description: The commits of a rescue that this peer had already.},
                  undone_by: {type: array, items: *hash, description: "The reverts that keep some of those undone, the newest first."},
                  undone_unknown: {type: boolean, description: "There may be such reverts, as later commits were out of reach."}}
        default: *error
  /api/resolve:
    post:
      operationId: resolve
      summary: End a conflict by committing one value. A latitude or longitude brings the other coordinate that was reported with it.
      parameters: [*timeout]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [id]
              properties:
                position: {description: "In place of field and value, to end the conflicts of both coordinates.", allOf: [{$ref: "#/components/schemas/Position"}]}
                id: {type: string}
                field: {type: string}
                value: {nullable: true, description: "Null unsets the field. For _deleted, true deletes the record and false keeps it."}
                root: {type: string, description: "That of the conflict as it was listed. Values that came later stay in conflict."}
      responses: *committed
  /api/revert:
    post:
      operationId: revert
      summary: Commit the undoing of the commit, import or revert that returned a root, or of all the commits of an author that the root since lacks.
      parameters: [*timeout]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, oneOf: [{required: [root]}, {required: [author, since]}],
              properties: {root: {type: string}, author: {type: string}, since: {type: string}, message: {type: string}, ask: *ask,
              dry_run: {type: boolean, description: "Write nothing. The answer has a preview, and an empty root."},
              previewed: &revertPreview {type: object, additionalProperties: false, required: [records, removed, restored],
                description: "What a dry run would do, counted as by diff. If it is sent back and is no longer true, the revert is refused.",
                properties: {records: *count, removed: *count, restored: *count, empty: {type: boolean, description: The commit would have no edits.},
                  unshown: {type: integer, description: "Other records, which would show the same, as another commit's values stand."},
                  taxa: {type: boolean, description: The classification would change.},
                  partial: {type: boolean, description: Some of what is to be undone would stay.}}},
              anyway: {type: boolean, description: "Take a root that another command may have returned too: that of a commit which an older version made, or the settled root of another station's import. Also undo all of a rescue that doesn't say which commits were only carried."}}}
      responses:
        "200":
          description: The commit, which is made even if there was nothing to undo.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [root, edits, left_alone, left_alone_count]
                properties:
                  root: {type: string, pattern: "^([0-9a-f]{64})?$"}
                  edits: {type: integer}
                  preview: *revertPreview
                  commits: {type: integer, description: "How many were undone, if they were given by their author."}
                  left_alone_count: *count
                  unjudged: *unjudged
                  out_of_reach: {type: integer, description: "How many of those are rows that were added at sea and edited since. If the shore has records with their ids, the same request in port undoes more of them."}
                  left_alone:
                    type: array
                    description: The records with fields that have been written since, and were not touched. One that is out of reach has the field _out_of_reach first. Then comes _undone if it was undone before, or, in a row that was added at sea, the fields that were written since. One whose values and conflicts are too large to bring back also has _crowded.
                    items: {type: object, required: [id, fields], properties: {id: {type: string}, fields: {type: array, items: {type: string}}}}
        default: *error
  /api/tag:
    post:
      operationId: tag
      summary: Name a root, or the head, on this peer. With share, name a settled root for every member.
      parameters: [*timeout]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [name], properties: {name: {type: string}, root: {type: string}, share: {type: boolean}}}
      responses:
        "200": {description: The root., content: {application/json: {schema: {type: object, required: [root], properties: {root: *hash}}}}}
        default: *error
  /api/invite:
    post:
      operationId: invite
      summary: Make a token for one new member. It needs the atlas key, and an API that has a token.
      parameters: [*timeout]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [role], properties: {role: &role {type: string, enum: [station, boat, reader]}, name: {type: string}}}
      responses:
        "200": {description: The token., content: {application/json: {schema: {type: object, required: [token], properties: {token: {type: string}}}}}}
        default: *error
  /api/revoke:
    post:
      operationId: revoke
      summary: Shut out a member, by its name or id, for good. It needs what invite needs.
      parameters: [*timeout]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: false, required: [member], properties: {member: {type: string}}}}}
      responses:
        "200": {description: The member., content: {application/json: {schema: {type: object, required: [revoked], properties: {revoked: {type: string}}}}}}
        default: *error
  /api/update:
    post:
      operationId: update
      summary: Patch all the records that match, in one commit on the root that was read. With one coordinate, the other is written too.
      parameters: [*timeout]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [filter]
              properties:
                <<: &selection
                  filter: {$ref: "#/components/schemas/Filter"}
                  parent: {type: string, description: "The root to read and commit on, such as a dry run's. The head by default."}
                  message: {type: string}
                  dry_run: {type: boolean, description: "Count, give a sample, and write nothing."}
                  ask: {type: boolean, description: As for a commit.}
                  at_least: {type: integer, description: "Write nothing, and answer 409, unless it would change so many records at the head. A dry run ignores it."}
                set: {type: object}
                unset: {type: array, items: {type: string}}
      responses:
        "200": &corrected
          description: The commit, which is made even if nothing matches. A dry run gives the root that it read.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [root, records, changed]
                properties:
                  root: *hash
                  records: {type: integer, description: How many match.}
                  changed: {type: integer, description: How many of those show otherwise afterwards.}
                  conflicted: {type: integer, description: How many of those changes are left in conflict with a value that was not shown.}
                  stale: *stale
                  unclassified: *unclassified
                  unjudged: *unjudged
                  sample:
                    type: array
                    description: The first ten changes of a dry run.
                    items:
                      type: object
                      required: [id, before, after]
                      properties:
                        id: {type: string}
                        before: {type: object}
                        after: {type: object, nullable: true}
                        unshown: {type: object, description: "By field, up to ten values that are in conflict with that of before."}
                        conflicted: {type: boolean, description: The change is left in conflict with one of those.}
        default: *error
  /api/delete:
    post:
      operationId: delete
      summary: Delete all the records that match, in one commit on the root that was read.
      parameters: [*timeout]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: false, required: [filter], properties: *selection}}}
      responses:
        "200": *corrected
        default: *error
  /api/sync/file:
    get:
      operationId: syncToFile
      summary: The pending and carried commits, signed as they are. They stay aboard.
      parameters: [*timeout]
      responses:
        "200":
          description: The file.
          headers:
            Tidewater-Commits: {required: true, description: How many commits it holds., schema: {type: integer}}
          content: {application/octet-stream: {}}
        default: *error
    post:
      operationId: syncFromFile
      summary: Take in such a file, as a swap does. One that is cut or damaged changes nothing.
      parameters: [*timeout]
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200":
          description: What the file holds, and the head afterwards.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [commits, edits, root, carried]
                properties: {commits: {type: integer}, edits: {type: integer}, root: *hash, carried: {type: integer}, set_aside: {type: integer}}
        default: *error
  /api/sync:
    post:
      operationId: sync
      summary: Hand over pending commits, wait until they are settled, and move to the newest root.
      parameters: [*timeout]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                peer: {type: string, description: HOST:PORT of a station or a boat.}
                filter:
                  description: The query that comes next. Its data is fetched during the sync, and is cached, not kept.
                  allOf: [{$ref: "#/components/schemas/Filter"}]
                no_wait: {type: boolean, description: Answer once the commits are handed over. The head stays pending.}
                quick: {type: boolean, description: "Likewise, but lay them over the newest settled root, and refresh what is kept. The next sync reports their conflicts."}
                dry_run: {type: boolean, description: "Only say what the sync would carry, in up_bytes and down_bytes."}
                max_bytes: {type: integer, minimum: 0, description: "Unless it is 0, stop with 503 once the link has carried about so much, both ways together. The next sync goes on from there."}
      responses:
        "200": {description: The sync., content: {application/json: {schema: {$ref: "#/components/schemas/Sync"}}}}
        default: *error
  /api/keep:
    post:
      operationId: keep
      summary: Fetch a filter's records and hold them for offline use.
      parameters: [*timeout]
      requestBody: &filterBody {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Filter"}}}}
      responses:
        "200":
          description: What is now kept.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [root, records]
                properties: {root: *hash, records: {type: integer}, stale: *stale, unjudged: *unjudged}
        default: *error
  /api/release:
    post:
      operationId: release
      summary: Stop keeping a filter. Pending commits are untouched.
      parameters: [*timeout]
      requestBody: *filterBody
      responses:
        "200":
          description: How many kept filters ended.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [released], properties: {released: {type: integer}}}
        default: *error

  /ogc:
    parameters: *ogc
    get:
      operationId: getLandingPage
      summary: The start of OGC API - Features. A root or a filter given here is passed on in every link.
      responses:
        "200":
          description: Links to the rest.
          content: {application/json: {schema: {type: object, required: [links], properties: {links: &links {$ref: "#/components/schemas/Links"}}}}}
        default: *error
  /ogc/api:
    parameters: *ogc
    get:
      operationId: getAPI
      summary: The part of this document that is under /ogc, with that as its server.
      responses:
        "200": {description: The document., content: {"application/vnd.oai.openapi+json;version=3.0": {}}}
        default: *error
  /ogc/api.html:
    parameters: *ogc
    get:
      operationId: getManual
      summary: The same, for people to read.
      responses:
        "200": {description: The page., content: {text/html: {}}}
        default: *error
  /ogc/conformance:
    parameters: *ogc
    get:
      operationId: getConformanceDeclaration
      summary: The conformance classes.
      responses:
        "200":
          description: Their URIs.
          content: {application/json: {schema: {type: object, required: [conformsTo], properties: {conformsTo: &strings {type: array, items: {type: string}}}}}}
        default: *error
  /ogc/collections:
    parameters: *ogc
    get:
      operationId: getCollections
      summary: The collections occurrences and unplaced, which have the records with a usable position and those without.
      responses:
        "200":
          description: The list.
          content:
            application/json:
              schema:
                type: object
                required: [links, collections]
                properties: {links: *links, collections: {type: array, items: {$ref: "#/components/schemas/Collection"}}}
        default: *error
  /ogc/collections/occurrences:
    parameters: *ogc
    get:
      operationId: describeCollection
      summary: The collection of records with a usable position.
      responses: &collection
        "200": {description: Its description., content: {application/json: {schema: {$ref: "#/components/schemas/Collection"}}}}
        default: *error
  /ogc/collections/occurrences/schema:
    parameters: *ogc
    get:
      operationId: getSchema
      summary: The fields and types of the matching records.
      responses: &schema
        "200": {description: A JSON Schema of a feature., content: {application/schema+json: {schema: {type: object, required: [properties]}}}}
        default: *error
  /ogc/collections/occurrences/items:
    parameters: *ogc
    get:
      operationId: getFeatures
      summary: One page of features. The link to the next page names this page's root.
      parameters: &paging # GDAL looks here, and not on the path, for the fields that it may filter by
        - {name: limit, in: query, style: form, explode: false, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: after, in: query, description: "From a next link. It names the page's root, which overrides the parameter root.", schema: {type: string}}
        - {$ref: "#/components/parameters/scientificName"}
      responses: &features
        "200":
          description: The page.
          headers: {Tidewater-Root: *rootHeader, Tidewater-Stale: *staleHeader}
          content: {application/geo+json: {schema: {$ref: "#/components/schemas/FeatureCollection"}}}
        default: *error
  /ogc/collections/occurrences/items/{featureId}:
    parameters: *ogc
    get:
      operationId: getFeature
      summary: One feature.
      parameters: &featureId [{name: featureId, in: path, required: true, description: The occurrenceID., schema: {type: string}}]
      responses: &feature
        "200":
          description: The feature.
          headers: {Tidewater-Root: *rootHeader, Tidewater-Stale: *staleHeader}
          content: {application/geo+json: {schema: {$ref: "#/components/schemas/Feature"}}}
        default: *error
  /ogc/collections/unplaced:
    parameters: *ogc
    get: {operationId: describeUnplaced, summary: The collection of records without a usable position., responses: *collection}
  /ogc/collections/unplaced/schema:
    parameters: *ogc
    get: {operationId: getUnplacedSchema, summary: The fields and types of the matching records., responses: *schema}
  /ogc/collections/unplaced/items:
    parameters: *ogc
    get: {operationId: getUnplacedFeatures, summary: One page of features. Any bbox matches them all., parameters: *paging, responses: *features}
  /ogc/collections/unplaced/items/{featureId}:
    parameters: *ogc
    get: {operationId: getUnplacedFeature, summary: One feature., parameters: *featureId, responses: *feature}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, description: Needed if the server was given a token.}
    basic: {type: http, scheme: basic, description: "Any user name, with the token as the password."}
  parameters:
    timeout: {name: timeout, in: query, description: "How long to wait for peers without getting anywhere, such as 30s.", schema: &string {type: string}}
    root: {name: root, in: query, description: The snapshot to read. The head by default., schema: *string}
    after: {name: after, in: query, description: The next of the page before. Needs that page's root and filters., schema: *string}
    species: {name: species, in: query, description: scientificName is exactly one of these., schema: *strings}
    taxon: {name: taxon, in: query, description: "In one of these taxa, of any rank, whatever the case and authorship. The root's classification adds what lies under them, and synonyms.", schema: *strings}
    dataset: {name: dataset, in: query, description: "datasetID, datasetKey or datasetName is one of these.", schema: *strings}
    aboard: {name: aboard, in: query, description: "Take only the records that this peer holds, though others may match. It needs no link, and the answer's notes say so. Keeping, syncing and comparing refuse it.", schema: {type: boolean}}
    stated_only: {name: stated_only, in: query, description: "Match a taxon only in the records that name it. Without this, one above a genus that no classification has is refused if other records may lie in it.", schema: {type: boolean}}
    event: {name: event, in: query, description: "Of the event with this id, or of one under it at any depth.", schema: *string}
    bbox:
      name: bbox
      in: query
      description: West, south, east, north, edges included. West above east crosses the antimeridian.
      style: form
      explode: false
      schema: {type: array, minItems: 4, maxItems: 6, items: {type: number}}
    wkt: {name: wkt, in: query, description: Inside this POLYGON or MULTIPOLYGON., schema: *string}
    from: {name: from, in: query, description: eventDate starts at or after this ISO 8601 time., schema: *string}
    to: {name: to, in: query, description: eventDate starts before this time., schema: *string}
    min_depth: {name: min_depth, in: query, description: In metres., schema: {type: number}}
    max_depth: {name: max_depth, in: query, description: In metres., schema: {type: number}}
    id_from: {name: id_from, in: query, description: "The least occurrenceID, as UTF-8 bytes.", schema: *string}
    id_to: {name: id_to, in: query, description: occurrenceID is below this., schema: *string}
    where: {name: where, in: query, description: "A field, one of = != < <= > >=, and a value. All must hold.", schema: *strings}
    datetime:
      name: datetime
      in: query
      description: eventDate overlaps this time or interval (A/B, ends included, .. for none), or there is no date. A date means its whole day.
      style: form
      explode: false
      schema: *string
    missing: {name: missing, in: query, description: "A field that the record lacks, or has blank. It may be measurement:TYPE.", schema: {type: array, items: {type: string}}}
    absences: {name: absences, in: query, description: Whether to list the records of something that was not found., schema: {type: string, default: include, enum: [include, exclude, only]}}
    scientificName: {name: scientificName, in: query, description: Exactly this name., schema: *string}
    f: {name: f, in: query, description: "Ignored, as every answer is JSON.", schema: *string}
  responses:
    Error:
      description: >
        400 bad_input: nothing changed. 401 unauthorized. 403 forbidden: another web site or account, or a foreign host name.
        404 not_found. 409 confirm: nothing changed; ask the user. 410 forgotten: an import may have been saved. 412 other_atlas: nothing changed.
        413 too_large. 415 bad_input: not a JSON content type. 500 failed.
        503 unreachable: the data or the peers could not be reached.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [code, description]
            properties:
              code: {type: string, enum: [bad_input, unauthorized, forbidden, not_found, confirm, outdated, forgotten, other_atlas, too_large, failed, unreachable]}
              description: *string
              parent: {type: string, description: "With confirm, the root whose records were counted. Give it with the write that the user agrees to."}
              suggested_map: {type: object, description: Columns of a refused file that look like standard terms., additionalProperties: *string}
  schemas:
    Breaches:
      type: object
      description: What a write has saved against the rules. An import, an update, a revert and a resolution have this member too.
      required: [count, first]
      properties:
        count: {type: integer}
        first: {type: array, items: {type: object, properties: {id: {type: string}, field: {type: string}, value: {type: string}, problem: {type: string}}}}
        unchecked: {type: boolean, description: "There may be more, as the newest rules or the edits could not be read."}
    Flaws:
      type: array
      items:
        type: object
        additionalProperties: false
        required: [field, value, kind, problem]
        properties: {id: *string, field: *string, value: *string, kind: {type: string, enum: [date, position, datum, depth, count, number, name, event, field_name, rule]}, problem: *string}
    Root: {type: string, pattern: "^[0-9a-f]{64}$"}
    Record:
      type: object
      description: Darwin Core fields, with their values exactly as they went in.
      properties: {occurrenceID: *string}
    Stale:
      type: object
      description: Present if the head was read on a peer that isn't following the stations, which may have a newer root.
      additionalProperties: false
      properties:
        synced: &synced {type: string, format: date-time, description: When a boat or reader last synced with a station.}
        restored: {type: boolean, description: "The only station's folder is a copy. Not a sync, but repair --accept-loss ends that."}
    Records:
      type: object
      additionalProperties: false
      required: [root, count, records]
      properties: {root: *hash, count: &integer {type: integer}, next: *string, stale: *stale, other_datums: *otherDatums, unclassified: *unclassified, unjudged: *unjudged, records: {type: array, items: *record}}
    Edit:
      type: object
      description: put takes doc. patch takes id, and set or unset. delete takes id.
      additionalProperties: false
      required: [op]
      properties: {op: {type: string, enum: [put, patch, delete]}, doc: *record, id: *string, set: {type: object}, unset: *strings,
        rescue: {type: string, description: "In /api/pending, marks an edit that can't be committed without its commit's header."}}
    Filter:
      type: object
      description: As the parameters of a query.
      additionalProperties: false
      properties:
        {species: *strings, bbox: *string, wkt: *string, from: *string, to: *string, min_depth: *string, max_depth: *string,
         id_from: *string, id_to: *string, where: *strings, taxon: *strings, dataset: *strings, event: *string, stated_only: {type: boolean}, aboard: {type: boolean}}
    Change:
      type: object
      additionalProperties: false
      description: A commit and, in a history, its edit of the record. There is no root if the commit is not aboard.
      required: [writer, seq, time, edits]
      properties:
        {root: *hash, peer: *string, name: *string, yours: &yours {type: boolean, description: The member is this peer.}, writer: *string, seq: *integer, time: &time {type: string, format: date-time},
         message: *string, edits: *integer, kind: {type: string, enum: [edit, import, revert], description: A commit of a version before protocol 7 has none.},
         part: {type: integer, description: "From 1 to parts, if the command took several commits. Revert takes the last."}, parts: *integer,
         copy: {type: boolean, description: A repair or a rescue made it again. It has its original's time.}, edit: {$ref: "#/components/schemas/Edit"},
         withdrawn: {type: boolean, description: "The edit only takes back one row, or one commit's values. Whatever else the record has may show instead."}}
    PendingRecord:
      type: object
      additionalProperties: false
      required: [id, op, time, edits]
      properties:
        {id: *string, op: {type: string, enum: [put, patch, delete]}, time: *time, peer: *string, name: *string, yours: *yours,
         unchecked: {type: boolean},
         doc: *record, edits: {type: array, items: {anyOf: [{$ref: "#/components/schemas/Edit"}, {$ref: "#/components/schemas/ListedEdit"}]}}}
    ListedEdit:
      type: object
      description: An edit that would do the wrong thing without its commit, so that /api/commit refuses it. Use /api/pending/edits.
      required: [rescue]
      properties: {rescue: {type: string, enum: [listed]}}
    Member:
      type: object
      additionalProperties: false
      required: [peer, name, role, revoked]
      properties: {peer: *string, name: *string, role: *role, revoked: {type: boolean}, yours: *yours, called: *time}
    Conflict:
      type: object
      additionalProperties: false
      required: [id, field, values]
      properties:
        id: *string
        field: {type: string, description: _deleted for a delete against an edit.}
        root: {type: string, description: "Where it was read, to be given to /api/resolve."}
        before: {nullable: true, description: The value that these were all made from.}
        combined: {type: array, items: {type: object}, description: "For a list whose edits do not contradict each other, the value that holds them all."}
        values:
          type: array
          minItems: 2
          description: The one that queries show comes first.
          items:
            type: object
            additionalProperties: false
            required: [value, writer, time]
            properties: {value: {nullable: true}, writer: *string, time: *time, peer: *string, name: *string, yours: *yours,
              position: {$ref: "#/components/schemas/Position"}}
    Position:
      type: object
      description: Both coordinates, as one member reported them. Unset is null.
      additionalProperties: false
      required: [decimalLatitude, decimalLongitude]
      properties: {decimalLatitude: {nullable: true}, decimalLongitude: {nullable: true}}
    Sync:
      type: object
      required: [root, settled, fresh, handed_over, carried]
      properties:
        root: *hash
        settled: &boolean {type: boolean}
        fresh: {type: boolean, description: The root holds every earlier fresh sync.}
        handed_over: {type: boolean, description: "The commits are safe ashore, and settle without this peer."}
        carried: {type: integer, description: Commits aboard that the head doesn't hold yet.}
        set_aside: &setAside {type: integer, description: "Commits of shut-out members that this peer keeps for a rescue, and won't hand over."}
        revoked_commits: {type: array, items: *hash, description: "Revoked members' commits that this peer has brought ashore, as others build on them. Each is named once."}
        import_again: {type: array, items: *hash, description: "Imports that may have left out rows which another copy of this folder had changed. Import their files again."}
        peer: *string
        commits: {type: integer, description: Handed over.}
        edits: *integer
        sent_bytes: {type: integer, description: "All that the link carried, with headers, handshakes and repeats. So is received_bytes."}
        received_bytes: *integer
        dry_run: {type: boolean, description: "Nothing was done. The root is the head, and the commits are those that would be handed over."}
        up_bytes: {type: integer, description: A dry run's estimate of what the sync would send.}
        down_bytes: {type: integer, description: "And of what it would fetch, if a station has answered."}
        conflicts: {type: integer, nullable: true, description: "Records that are in conflict at the root, among those of commits that no sync has reported on. Null if the root is not settled, or they could not be read."}
        conflict_ids: *strings
        conflicts_error: {type: string, description: Why the conflicts could not be counted. The next sync counts them.}
        late_tags: *strings
        lost: *strings
    Status:
      type: object
      required: [peer, role, root, settled, pending, pending_edits, kept, online, peers]
      properties:
        peer: *string
        name: *string
        role: {type: string, enum: [station, boat, reader]}
        atlas: *string
        version: {$ref: "#/components/schemas/Version"}
        root: *hash
        settled: *boolean
        base: {type: string, description: The settled root under the head.}
        pending: {type: integer, description: Commits not yet seen in a settled root.}
        pending_edits: *integer
        base_lost: {type: boolean, description: The last sync found that no station has some commits of the base.}
        carried: *integer
        set_aside: *setAside
        kept: {type: array, items: {$ref: "#/components/schemas/Filter"}}
        tags: {type: object, additionalProperties: *string}
        shared_tags: {type: object, additionalProperties: *string}
        disk_bytes: *integer
        serving: *boolean
        online: {type: boolean, description: In touch with a station.}
        connecting: {type: boolean, description: "Not online, but no try for a link has failed yet."}
        refused: {type: boolean, description: The last station that answered has shut this member out.}
        synced: *synced
        stale: *stale
        syncing:
          type: object
          description: Present during a sync. A total of 0 is unknown.
          properties: {stage: *string, unit: *string, done: *integer, total: *integer}
        peers:
          type: array
          items: {type: object, properties: {peer: *string, addr: *string, site: *string, witness: *boolean, up: *boolean, state: *string, name: *string,
            calls: *integer, disk_bytes: *integer, disk_free_bytes: *integer, disk_full: *boolean, version: {$ref: "#/components/schemas/Version"}}}
        boats: {type: object, description: Boats and readers met since this peer started., additionalProperties: {$ref: "#/components/schemas/Version"}}
    Version:
      type: object
      description: What a peer ran when it was last met. Protocol 0 is a build from before there were versions.
      properties: {build: *string, folder: *integer, protocol: *integer, oldest_protocol: *integer, shore: *integer}
    Overview:
      type: object
      additionalProperties: false
      required: [root, count, placed, points, cell, cells, species]
      properties:
        root: *hash
        stale: *stale
        count: *integer
        unclassified: *unclassified
        unjudged: *unjudged
        other_datums: {type: integer, description: "In a search by area, those on another datum than WGS 84, which are drawn unshifted."}
        placed: {type: integer, description: Those with a usable place.}
        extent: {type: array, description: "West, south, east, north.", minItems: 4, maxItems: 4, items: &number {type: number}}
        points:
          type: array
          items: {type: object, required: [id, species, lon, lat], properties: {id: *string, species: *string, lon: *number, lat: *number}}
        cell: *number
        cells: {type: array, items: {type: array, description: "West, south, count.", minItems: 3, maxItems: 3, items: *number}}
        species: {type: array, description: "Up to 2,000 of the names met, commonest first.", items: *string}
        doubts: {type: array, description: "If nothing matches, what may be a slip in the filter.", items: *string}
    Links:
      type: array
      items: {type: object, required: [href, rel, type], properties: {href: *string, rel: *string, type: *string}}
    Collection:
      type: object
      required: [id, links]
      properties: {id: *string, title: *string, description: *string, itemType: *string, crs: *strings, extent: {type: object}, links: *links}
    Feature:
      type: object
      required: [type, geometry, properties]
      properties:
        type: {type: string, enum: [Feature]}
        id: *string
        geometry:
          type: object
          nullable: true
          required: [type, coordinates]
          properties: {type: {type: string, enum: [Point]}, coordinates: {type: array, minItems: 2, maxItems: 2, items: *number}}
        properties: *record
        links: *links
    FeatureCollection:
      type: object
      required: [type, root, features]
      properties:
        type: {type: string, enum: [FeatureCollection]}
        root: *hash
        numberReturned: *integer
        numberMatched: {type: integer, description: "On the first page, if this peer can count without fetching, among at most 250,000 entries."}
        links: *links
        features: {type: array, items: {$ref: "#/components/schemas/Feature"}}
