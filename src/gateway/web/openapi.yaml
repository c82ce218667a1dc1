openapi: 3.1.0
info:
  title: nearcut
  version: "1"
  description: >-
    The HTTP API of a nearcut cluster. A gateway serves every operation except the two shard uploads,
    which go to storage nodes. `x-role` is the role that an operation needs. With `any`, a dataset's
    operation needs `ingest` unless the user has saved that dataset.
    Within /v1, responses
    may gain members. A request with an unknown member is refused.
  license: {name: Apache 2.0, identifier: Apache-2.0}
security:
  - bearer: []
paths:
  /v1/query:
    post:
      operationId: runQuery
      tags: [Queries]
      summary: Run a query
      description: >-
        Without `format`, the response is a result stream, which is complete only if it ends with a
        manifest frame. With `format`, it is a complete file with a Content-Length, compressed if
        Accept-Encoding lists zstd or gzip.
      x-role: read
      parameters:
        - {name: format, in: query, schema: {enum: [netcdf, nc, csv, png, geotiff, tif]}}
        - name: Nearcut-Result-Compression
          in: header
          description: The codecs of compressed buffers that the client of a result stream decodes
          schema: {type: string, examples: [zstd, "zstd; always", deflate]}
      requestBody: {$ref: "#/components/requestBodies/Query"}
      responses:
        "200":
          description: The result
          headers:
            Nearcut-Job-Id: {description: Present with `format`, schema: {type: string}}
          content:
            application/vnd.nearcut.result: {}
            application/x-netcdf: {}
            text/csv: {}
            image/png: {}
            image/tiff: {}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/explain:
    post:
      operationId: explainQuery
      tags: [Queries]
      summary: Validate and plan a query, and estimate its cost
      x-role: read
      requestBody: {$ref: "#/components/requestBodies/Query"}
      responses:
        "200":
          description: The plan
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: *error
  /v1/jobs:
    get:
      operationId: listJobs
      tags: [Jobs]
      summary: List the user's active and recent jobs; for an administrator, everyone's
      x-role: read
      parameters:
        - {name: finished, in: query, schema: {type: integer, minimum: 0, maximum: 200, default: 20}}
      responses:
        "200":
          description: Active jobs, then the newest finished ones
          content: {application/json: {schema: {$ref: "#/components/schemas/JobList"}}}
        default: *error
    post:
      operationId: submitJob
      tags: [Jobs]
      summary: Start a detached job, and answer once it is durable
      x-role: read
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JobRequest"}}}
      responses: &job_responses
        "200":
          description: The job
          content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
        default: *error
  /v1/jobs/{job_id}:
    parameters:
      - {name: job_id, in: path, required: true, schema: &text {type: string}}
    get:
      operationId: getJob
      tags: [Jobs]
      summary: Describe a job
      x-role: read
      responses: *job_responses
    delete:
      operationId: cancelJob
      tags: [Jobs]
      summary: Cancel a job unless it has completed or failed
      x-role: read
      responses: *job_responses
  /v1/jobs/{job_id}/status:
    get:
      operationId: getJobStatus
      tags: [Jobs]
      summary: Describe a detached job without its query and statistics, which is cheaper to poll
      x-role: read
      parameters:
        - {name: job_id, in: path, required: true, schema: *text}
      responses: *job_responses
  /v1/jobs/{job_id}/profile:
    get:
      operationId: getJobProfile
      tags: [Jobs]
      summary: Show where the time of a running or finished job went
      x-role: read
      parameters:
        - {name: job_id, in: path, required: true, schema: *text}
      responses:
        "200":
          description: The profile
          content: {application/json: {schema: {$ref: "#/components/schemas/JobProfile"}}}
        default: *error
  /v1/jobs/{job_id}/completion:
    parameters:
      - {name: job_id, in: path, required: true, schema: *text}
    post:
      operationId: completeJob
      tags: [Jobs]
      summary: Report that all partitions of one's own job have arrived, which frees its slot
      x-role: read
      responses:
        "200": {description: An empty object, content: {application/json: {schema: {type: object}}}}
        default: *error
  /v1/write-tokens/ingest:
    get:
      operationId: getIngestWriteToken
      tags: [Writes]
      summary: &write_token_summary Return a token that makes one write conditional and idempotent
      x-role: ingest
      responses: &write_token_responses
        "200": {description: The value of the header Nearcut-Write-Token, content: {text/plain: {}}}
        default: *error
  /v1/write-tokens/register:
    get:
      operationId: getRegisterWriteToken
      tags: [Writes]
      summary: *write_token_summary
      x-role: register
      responses: *write_token_responses
  /v1/write-tokens/any:
    get:
      operationId: getAnyWriteToken
      tags: [Writes]
      summary: *write_token_summary
      x-role: any
      responses: *write_token_responses
  /v1/write-tokens/admin:
    get:
      operationId: getAdminWriteToken
      tags: [Writes]
      summary: *write_token_summary
      x-role: admin
      responses: *write_token_responses
  /v1/datasets:
    get:
      operationId: listDatasets
      tags: [Datasets]
      summary: List the datasets that the user may read
      x-role: read
      responses:
        "200":
          description: The latest version of each dataset
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Dataset"}}
        default: *error
  /v1/search:
    get:
      operationId: searchDatasets
      tags: [Datasets]
      summary: Find datasets by words, dates and area
      x-role: read
      parameters:
        - {name: text, in: query, description: Words that must all occur, schema: *text}
        - {name: first_date, in: query, description: A full or partial date, schema: *text}
        - {name: last_date, in: query, description: A full or partial date, schema: *text}
        - {name: lat, in: query, description: "SOUTH,NORTH", schema: *text}
        - {name: lon, in: query, description: "WEST,EAST", schema: *text}
        - {name: after, in: query, description: The `next` of the previous response, schema: *text}
      responses:
        "200":
          description: The matches among the following 256 datasets. `next` is null after the last.
          content:
            application/json:
              schema:
                type: object
                required: [datasets, next]
                properties:
                  datasets: {type: array, items: {$ref: "#/components/schemas/Dataset"}}
                  next: {type: [string, "null"]}
        default: *error
  /v1/datasets/{dataset}:
    parameters:
      - &dataset {name: dataset, in: path, required: true, schema: *text}
    get:
      operationId: getDataset
      tags: [Datasets]
      summary: Describe a dataset
      x-role: read
      parameters:
        - &version {name: version, in: query, description: A number or a tag,
                    schema: &version_or_tag {anyOf: [&count {type: integer, minimum: 0}, *text]}}
        - {name: coordinates, in: query, description: Adds all axis values, schema: &flag {type: boolean}}
      responses:
        "200":
          description: The dataset
          content: {application/json: {schema: {$ref: "#/components/schemas/Dataset"}}}
        default: *error
    delete:
      operationId: deleteDataset
      tags: [Datasets]
      summary: Delete a dataset
      x-role: any
      parameters:
        - {name: purge, in: query, description: Also ends the retention of its versions, schema: *flag}
        - &write_token
          name: Nearcut-Write-Token
          in: header
          description: >-
            From /v1/write-tokens. A repeated request gets the first response. The status is 412 if
            another write has changed the resource since the token was issued.
          schema: *text
      responses:
        "200":
          description: The dataset is deleted
          content:
            application/json:
              schema:
                type: object
                required: [name, is_purged]
                properties:
                  name: *text
                  is_purged: *flag
                  discarded_version_count: *count
                  discarded_bytes: {description: Uncompressed size of the largest discarded version, type: integer}
        default: *error
  /v1/datasets/{dataset}/versions:
    get:
      operationId: listVersions
      tags: [Datasets]
      summary: List the versions that can be restored, also of a deleted dataset
      x-role: any
      parameters: [*dataset]
      responses:
        "200":
          description: The readable versions in ascending order
          content:
            application/json:
              schema:
                type: object
                required: [versions, discarded_retention_seconds]
                properties:
                  discarded_retention_seconds: *count
                  versions:
                    type: array
                    items:
                      type: object
                      properties:
                        {name: *text, version: *count, uuid: *text, expiry_time: *text,
                         commit_time: &commit_time {description: Null if it is no longer known, type: [string, "null"]},
                         tags: {type: array, items: *text},
                         first_prefix_version: {description: The versions from this one on are readable too, type: integer},
                         has_all_variables: {description: Whether ingest adds the new variables of later files, type: boolean},
                         owner: *text, is_latest: *flag, shape: {type: object}, uncompressed_bytes: *count,
                         denial_reason: {description: Present if the caller may not discard or restore it, type: string}}
        default: *error
  /v1/datasets/{dataset}/restore:
    post:
      operationId: restoreVersion
      tags: [Datasets]
      summary: Publish the contents of a readable version as the latest version
      x-role: any
      parameters: [*dataset, *write_token]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [version], properties: {version: *count}}}}
      responses:
        "200":
          description: The latest version, which has the contents of `restored_version`
          content:
            application/json:
              schema: {type: object, properties: {name: *text, version: *count, restored_version: *count}}
        default: *error
  /v1/datasets/{dataset}/remove-steps:
    post:
      operationId: removeSteps
      tags: [Datasets]
      summary: Publish a version without the time steps that a query with the same `time` selects
      x-role: ingest
      parameters:
        - *dataset
        - *write_token
        - name: renew_token
          in: query
          description: If a write that changed nothing has outdated the token, return a new one instead of status 412
          schema: {type: boolean}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [time]
              properties:
                time: {description: A date or a pair of dates, type: [string, integer, array]}
      responses:
        "200":
          description: The version without those steps; `is_changed` is false if there were none
          content:
            application/json:
              schema: {type: object, properties: {name: *text, version: *count, is_changed: *flag}}
        "202":
          description: Segments are being rewritten. Repeat the request, with `write_token` if present, or nothing is published.
          content:
            application/json:
              schema: {type: object, properties: {name: *text, is_running: *flag, write_token: *text}}
        default: *error
  /v1/datasets/{dataset}/rewrite:
    parameters: [*dataset]
    post:
      operationId: startRewrite
      tags: [Datasets]
      summary: Convert the stored files of a dataset to the current format, in the background
      x-role: ingest
      responses: &rewrite_responses
        "200":
          description: >-
            The state of the storage nodes. `incomplete` means that one has not started, or has
            finished before a move; start the rewrite again. An unreachable node counts as `running`.
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: *text
                  state: {enum: [running, finished, stopped, incomplete]}
                  rewritten_shard_count: *count
                  unfinished_node_count: *count
                  errors: {type: array, items: {type: object, properties: {node: *text, message: *text}}}
        default: *error
    get:
      operationId: getRewrite
      tags: [Datasets]
      summary: Describe the rewrite of a dataset
      x-role: ingest
      responses: *rewrite_responses
    delete:
      operationId: stopRewrite
      tags: [Datasets]
      summary: Stop the rewrite of a dataset
      x-role: ingest
      responses: *rewrite_responses
  /v1/datasets/{dataset}/tags/{tag}:
    parameters: [*dataset, {name: tag, in: path, required: true, schema: *text}]
    put:
      operationId: tagVersion
      tags: [Datasets]
      summary: Name a version, by default the latest, which then never expires
      x-role: any
      parameters: [*write_token]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {version: *count}}}}
      responses:
        "200":
          description: The tagged version
          content:
            application/json:
              schema: {type: object, properties: {name: *text, tag: *text, version: *count}}
        default: *error
    delete:
      operationId: removeTag
      tags: [Datasets]
      summary: Remove a tag, so that its version can expire
      x-role: any
      parameters: [*write_token]
      responses:
        "204": {description: Success}
        default: *error
  /v1/datasets/{dataset}/owner:
    put:
      operationId: transferDataset
      tags: [Datasets]
      summary: Name the user who may delete, replace and restore the dataset
      x-role: admin
      parameters: [*dataset, *write_token]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [owner], properties: {owner: *text}}}}
      responses: &empty_responses
        "204": {description: Success}
        default: *error
  /v1/datasets/{dataset}/replicas:
    put:
      operationId: setReplicaCount
      tags: [Datasets]
      summary: Store all versions of the dataset on two or three nodes, copying in the background
      x-role: ingest
      parameters: [*dataset, *write_token]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [replica_count], properties: {replica_count: {enum: [2, 3]}}}
      responses: *empty_responses
  /v1/datasets/{dataset}/profile:
    get:
      operationId: showSourceProfile
      tags: [Datasets]
      summary: Return the source profile, by which ingest reads the dataset's files, as TOML
      x-role: read
      parameters: [*dataset, *version]
      responses:
        "200":
          description: The profile
          content:
            application/json:
              schema: {type: object, properties: {version: *count, profile: *text}}
        default: *error
  /v1/datasets/{dataset}/segments/{segment_id}:
    get:
      operationId: locateSegment
      tags: [Datasets]
      summary: Return a segment's coordinates, nodes and files
      x-role: read
      parameters:
        - *dataset
        - &segment_id {name: segment_id, in: path, required: true, schema: *count}
        - *version
      responses:
        "200":
          description: The segment
          content: {application/json: {schema: {$ref: "#/components/schemas/Segment"}}}
        default: *error
  /v1/datasets/{dataset}/access:
    put:
      operationId: restrictDataset
      tags: [Datasets]
      summary: Restrict a dataset to named users; an empty list removes the restriction
      x-role: admin
      parameters: [*dataset, *write_token]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [allowed_users]
              properties: {allowed_users: &texts {type: array, items: *text}}
      responses:
        "200":
          description: The stored restriction
          content:
            application/json:
              schema:
                type: object
                required: [allowed_users, exists]
                properties: {allowed_users: *texts, exists: *flag}
        default: *error
  /v1/datasets/{dataset}/grant:
    post:
      operationId: grantAccess
      tags: [Datasets]
      summary: Share a saved result with users who may read its inputs
      x-role: any
      parameters: [*dataset, *write_token]
      requestBody: &grantees
        required: true
        content:
          application/json:
            schema: {type: object, required: [users], properties: {users: *texts}}
      responses: &grant_responses
        "200":
          description: The dataset's users
          content:
            application/json:
              schema: {type: object, required: [allowed_users], properties: {allowed_users: *texts}}
        default: *error
  /v1/datasets/{dataset}/revoke:
    post:
      operationId: revokeAccess
      tags: [Datasets]
      summary: Stop sharing a saved result with users
      x-role: any
      parameters: [*dataset, *write_token]
      requestBody: *grantees
      responses: *grant_responses
  /v1/datasets/{dataset}/refresh:
    post:
      operationId: refreshDataset
      tags: [Datasets]
      summary: Submit the detached job that brings a saved result up to date, unless it is
      x-role: read
      parameters: [*dataset]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                request_id: {description: Repetitions with one id create one job, type: string}
      responses:
        "200":
          description: The job publishes the next version when it completes
          content:
            application/json:
              schema:
                type: object
                required: [name, version, is_changed, job_id, step_count, computed_step_count]
                properties:
                  name: *text
                  version: {description: The latest version before the job, type: integer}
                  is_changed: *flag
                  job_id: {type: [string, "null"]}
                  step_count: *count
                  computed_step_count: *count
        default: *error
  /v1/usage:
    get:
      operationId: getUsage
      tags: [Users]
      summary: Return the bytes and the CPU time of the user; for an administrator, of all users
      x-role: any
      parameters:
        - {name: by, in: query, schema: &usage_group {type: string, enum: [user, dataset]}}
        - {name: time, in: query, description: "A month, a year, or FIRST:LAST", schema: *text}
      responses:
        "200":
          description: A row for each user or dataset
          content:
            application/json:
              schema:
                type: object
                required: [by, usage, unreachable_gateways]
                properties:
                  by: *usage_group
                  unreachable_gateways: *texts
                  usage:
                    type: array
                    items:
                      type: object
                      properties:
                        user: *text
                        dataset: *text
                        query_count: *count
                        selected_bytes: *count
                        read_bytes: *count
                        delivered_bytes: *count
                        cpu_seconds: {type: number}
                        stored_bytes: *count
                        retained_bytes: *count
                        max_stored_bytes: {type: [integer, "null"]}
        default: *error
  /v1/datasets/{dataset}/metadata:
    get:
      operationId: getDatasetMetadata
      tags: [Ingest]
      summary: Return the metadata that an append extends (src/catalog/records/dataset.proto)
      x-role: ingest
      parameters:
        - *dataset
        - *version
        - {name: suffix, in: query, schema: {type: boolean}, description: Omit early time pages}
      responses: &binary_responses
        "200": {description: The serialized message, content: {application/octet-stream: {}}}
        default: *error
  /v1/datasets/{dataset}/ingests:
    delete:
      operationId: abortIngests
      tags: [Ingest]
      summary: Abort the unfinished ingests of a dataset
      x-role: ingest
      parameters: [*dataset, *write_token]
      responses: *empty_responses
  /v1/ingests:
    post:
      operationId: beginIngest
      tags: [Ingest]
      summary: Begin or join an ingest attempt
      description: >-
        Takes the protobuf message BeginIngestRequest and returns an IngestState. Refuses a version
        that would discard data with `already_exists`, unless `may_discard_data` is set.
      x-role: ingest
      parameters: [*write_token]
      requestBody: &binary_body {required: true, content: {application/octet-stream: {}}}
      responses: *binary_responses
  /v1/ingests/{generation}/renewal:
    post:
      operationId: renewIngest
      tags: [Ingest]
      summary: Keep an attempt open, and return its IngestState
      x-role: ingest
      parameters:
        - &generation {name: generation, in: path, required: true, schema: *text}
      responses: *binary_responses
  /v1/ingests/{generation}/segments/{time_index}:
    get:
      operationId: listDurableSegments
      tags: [Ingest]
      summary: Return a SegmentList of the uploaded segments that hold a time step
      x-role: ingest
      parameters: [*generation, {name: time_index, in: path, required: true, schema: *count}]
      responses: *binary_responses
  /v1/ingests/{generation}/shards:
    post:
      operationId: uploadShards
      tags: [Ingest]
      summary: Upload shards to a storage node, each after a header (src/catalog/records/upload_format.h)
      x-role: ingest
      parameters: [*generation]
      requestBody: *binary_body
      responses: *empty_responses
  /v1/ingests/{generation}/shards/{segment_id}/{variable_index}:
    put:
      operationId: uploadShard
      tags: [Ingest]
      summary: Upload one shard to a storage node
      x-role: ingest
      parameters:
        - *generation
        - *segment_id
        - {name: variable_index, in: path, required: true, schema: *count}
      requestBody: *binary_body
      responses: *empty_responses
  /v1/ingests/{generation}/syntheses/{synthesis_id}:
    put:
      operationId: synthesizeShards
      tags: [Ingest]
      summary: Start or poll the generation of a synthetic attempt's shards, and return a CommitProgress
      x-role: ingest
      parameters: [*generation, {name: synthesis_id, in: path, required: true, schema: *text}]
      responses: *binary_responses
  /v1/ingests/{generation}/commits/{commit_id}:
    put:
      operationId: commitIngest
      tags: [Ingest]
      summary: Start or poll the commit of an attempt, and return its CommitProgress
      x-role: ingest
      parameters:
        - *generation
        - {name: commit_id, in: path, required: true, schema: *text}
        - {name: dataset, in: query, description: Lets a retry succeed after the version has expired, schema: *text}
        - *write_token
      responses: *binary_responses
  /v1/ingests/{generation}/parts/{part_index}/{part_count}:
    put:
      operationId: reportIngestPart
      tags: [Ingest]
      summary: Record that one part of an attempt has begun or finished
      x-role: ingest
      parameters:
        - *generation
        - {name: part_index, in: path, required: true, schema: *count}
        - {name: part_count, in: path, required: true, schema: *count}
        - {name: finished, in: query, schema: {type: boolean}}
      responses:
        "200":
          description: One letter per part, `u` (unfinished), `f` (finished) or `o` (finished in another attempt)
          content: {text/plain: {}}
        default: *error
  /v1/empty-ingests/{dataset}/{version}:
    post:
      operationId: commitEmptyIngest
      tags: [Ingest]
      summary: Complete a command that has nothing to change in the latest version
      description: Publishes that version, and outdates the write tokens of earlier requests.
      x-role: ingest
      parameters: [*dataset, {name: version, in: path, required: true, schema: *count}]
      responses: *empty_responses
  /v1/datasets/{dataset}/compare-steps:
    post:
      operationId: compareSteps
      tags: [Ingest]
      summary: Compare digests of whole time steps with the stored values, for a user who may not read them
      x-role: ingest
      parameters: [*dataset]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version, variables, time, digests]
              properties:
                version: *count
                variables: {type: array, items: *text}
                time: {description: The first and the last date, type: array, items: *text}
                digests: {description: Those of all steps for each variable, type: array, maxItems: 2048, items: {type: integer}}
      responses:
        "200":
          description: Spaces while the comparison runs, then `is_equal` for each digest, or `error`
          content:
            application/json:
              schema: {type: object, properties: {is_equal: {type: array, items: *flag}, error: {type: object}}}
        default: *error
  /v1/filters:
    get:
      operationId: listFilters
      tags: [Filters]
      summary: List the latest version of each registered filter
      x-role: read
      responses:
        "200":
          description: The filters
          content:
            application/json:
              schema:
                type: object
                required: [filters]
                properties:
                  filters: &filter_versions
                    {type: array, items: {$ref: "#/components/schemas/FilterVersion"}}
        default: *error
    post:
      operationId: registerFilter
      tags: [Filters]
      summary: Register a shared library, unless it is already the latest version
      x-role: register
      parameters:
        - {name: file, in: query, description: Names the library in errors, schema: *text}
        - *write_token
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200":
          description: The durable version
          content: {application/json: {schema: {$ref: "#/components/schemas/FilterVersion"}}}
        default: *error
  /v1/filters/{filter}:
    get:
      operationId: getFilter
      tags: [Filters]
      summary: List the versions of a registered filter
      x-role: read
      parameters:
        - {name: filter, in: path, required: true, schema: *text}
      responses:
        "200":
          description: The versions in ascending order
          content:
            application/json:
              schema: {type: object, required: [versions], properties: {versions: *filter_versions}}
        default: *error
  /v1/users:
    get:
      operationId: listUsers
      tags: [Users]
      summary: List the users
      x-role: admin
      responses:
        "200":
          description: The users
          content:
            application/json:
              schema:
                type: object
                required: [users]
                properties: {users: {type: array, items: {$ref: "#/components/schemas/User"}}}
        default: *error
  /v1/users/{user}:
    parameters:
      - {name: user, in: path, required: true, schema: *text}
    put:
      operationId: addUser
      tags: [Users]
      summary: Add a user
      x-role: admin
      parameters: [*write_token]
      requestBody: &user_body
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/UserChanges"}}}
      responses: &user_responses
        "200":
          description: The stored user
          content: {application/json: {schema: {$ref: "#/components/schemas/User"}}}
        default: *error
    patch:
      operationId: updateUser
      tags: [Users]
      summary: Change a user's token, roles or limits
      x-role: admin
      parameters: [*write_token]
      requestBody: *user_body
      responses: *user_responses
    delete:
      operationId: deleteUser
      tags: [Users]
      summary: Delete a user
      x-role: admin
      parameters: [*write_token]
      responses: *empty_responses
  /v1/cluster:
    get:
      operationId: getCluster
      tags: [Cluster]
      summary: Return the status of every node and of replication
      x-role: read
      responses:
        "200":
          description: The status
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: *error
  /v1/cluster/nodes/{node}:
    delete:
      operationId: removeNode
      tags: [Cluster]
      summary: Remove a stopped node that holds no data
      x-role: admin
      parameters: [*write_token]
      parameters:
        - &node {name: node, in: path, required: true, schema: *text}
      responses: *empty_responses
  /v1/replication:
    get:
      operationId: getReplication
      tags: [Cluster]
      summary: Return the state of the replicas
      x-role: read
      responses: &replication_responses
        "200":
          description: The state of the replicas
          content: {application/json: {schema: {$ref: "#/components/schemas/Replication"}}}
        default: *error
  /v1/replication/draining/{node}:
    parameters: [*node]
    put:
      operationId: startDraining
      tags: [Cluster]
      summary: Move all data off a storage node
      x-role: admin
      parameters: [*write_token]
      responses: *replication_responses
    delete:
      operationId: stopDraining
      tags: [Cluster]
      summary: Let a storage node hold data again
      x-role: admin
      parameters: [*write_token]
      responses: *replication_responses
  /v1/replication/maintenance/{node}:
    parameters: [{name: node, in: path, required: true, description: A storage node's id or a rack, schema: {type: string}}]
    put:
      operationId: startMaintenance
      tags: [Cluster]
      summary: Defer the repair of a storage node or a rack while it is stopped
      x-role: admin
      parameters: [*write_token]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [duration_seconds]
              properties: {duration_seconds: {type: integer, minimum: 1, maximum: 604800}}
      responses: *replication_responses
    delete:
      operationId: stopMaintenance
      tags: [Cluster]
      summary: End the maintenance of a storage node or a rack
      x-role: admin
      parameters: [*write_token]
      responses: *replication_responses
  /v1/node:
    get:
      operationId: getNode
      tags: [Node]
      summary: Return this node's status
      x-role: read
      responses:
        "200":
          description: The status
          content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}
        default: *error
  /v1/routes:
    get:
      operationId: listRoutes
      tags: [Node]
      summary: List this node's routes
      x-role: read
      responses:
        "200":
          description: The routes
          content: {application/json: {schema: {$ref: "#/components/schemas/RouteList"}}}
        default: *error
  /health:
    get:
      operationId: checkHealth
      tags: [Node]
      summary: Succeed while the process runs
      security: []
      parameters:
        - name: peers
          in: query
          description: Also require a message from another node; otherwise the status is 503.
          schema: {type: boolean}
      responses: &probe_responses
        "200":
          description: Success
          content:
            application/json:
              schema: {type: object, required: [state], properties: {state: {enum: [alive, ready]}}}
        default: *error
  /ready:
    get:
      operationId: checkReadiness
      tags: [Node]
      summary: Succeed while the node serves; otherwise the status is 503
      security: []
      responses: *probe_responses
  /metrics:
    get:
      operationId: getMetrics
      tags: [Node]
      summary: Return this node's Prometheus metrics
      x-role: read
      responses:
        "200": {description: The metrics, content: {text/plain: {}}}
        default: *error
  /opendap/{resource}:
    get:
      operationId: readOpendap
      tags: [OPeNDAP]
      summary: Read the latest version of a dataset over DAP2
      description: The whole query string is a constraint expression, such as `sst[0][0:2:8][0:9],lat`.
      x-role: read
      security: &opendap_security [basic: [], bearer: []]
      parameters:
        - &resource
          name: resource
          in: path
          required: true
          description: The dataset's name and a suffix
          schema: {type: string, pattern: '\.(dds|das|dods)$'}
      responses: &opendap_responses
        "200":
          description: The DDS or DAS as text, or the data
          content: {text/plain: {}, application/octet-stream: {}}
        default:
          description: A DAP2 error; JSON if the token, its role or its request rate is refused
          content:
            text/plain: {}
            application/json: {schema: {$ref: "#/components/schemas/Error"}}
  /opendap/versions/{version}/{resource}:
    get:
      operationId: readOpendapVersion
      tags: [OPeNDAP]
      summary: Read one version of a dataset over DAP2
      x-role: read
      security: *opendap_security
      parameters: [{name: version, in: path, required: true, schema: *count}, *resource]
      responses: *opendap_responses
  /zarr/{dataset}/{key}:
    get:
      operationId: readZarrKey
      tags: [Zarr]
      summary: Read a document or a chunk of a dataset as a Zarr v2 store
      x-role: read
      security: *opendap_security
      parameters:
        - &versioned_dataset
          name: dataset
          in: path
          required: true
          description: "`NAME`, `NAME@VERSION` or `NAME@TAG`"
          schema: *text
        - {name: key, in: path, required: true, description: "Such as `.zmetadata` or `sst/0.0.0`", schema: *text}
      responses:
        "200":
          description: The document or the chunk. GDAL also gets the error of a chunk with this status.
          content: {application/json: {}, application/octet-stream: {}}
        default:
          description: An error. The code `not_found` has status 410, except for a key of no Zarr v2 group.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  /tiles/{dataset}/{variable}/{time}/{z}/{x}/{file}:
    get:
      operationId: getTile
      tags: [Tiles]
      summary: Draw a Web Mercator tile of 256 pixels
      x-role: read
      security: *opendap_security
      parameters:
        - *versioned_dataset
        - &map_variable {name: variable, in: path, required: true, schema: *text}
        - &map_time {name: time, in: path, required: true, schema: *text,
                     description: "A date, `latest`, or a number on an axis such as `month`"}
        - {name: z, in: path, required: true, schema: {type: integer, minimum: 0, maximum: 20}}
        - {name: x, in: path, required: true, schema: *count}
        - {name: file, in: path, required: true, description: "`Y.png`", schema: {type: string, pattern: '\.png$'}}
        - &map_range {name: range, in: query, description: "MIN,MAX; by default fitted to the whole map", schema: *text}
        - &map_scale {name: scale, in: query, schema: &scale {enum: [linear, log]}}
        - &map_mask {name: mask, in: query, description: The expression of a filter `mask`, schema: *text}
        - &map_level {name: level, in: query, description: By default the first, schema: {type: number}}
        - &map_cache {name: cache, in: query, description: With false no earlier work is reused, schema: *flag}
      responses:
        "200": {description: The tile, content: {image/png: {}}}
        default: *error
  /tiles/{dataset}/{variable}/{time}/legend.json:
    get:
      operationId: getLegend
      tags: [Tiles]
      summary: Describe the colours of the tiles with the same parameters
      x-role: read
      security: *opendap_security
      parameters: [*versioned_dataset, *map_variable, *map_time, *map_range, *map_scale, *map_mask, *map_level, *map_cache]
      responses:
        "200":
          description: The legend
          content:
            application/json:
              schema:
                type: object
                required: [range, scale, colors]
                properties:
                  range: &map_numbers {type: array, items: {type: number}}
                  scale: *scale
                  colors: {description: Evenly spaced from the minimum to the maximum, type: array, items: *text}
                  suggested_scale: *scale
        default: *error
  /tiles/{dataset}/axes.json:
    get:
      operationId: getMapAxes
      tags: [Tiles]
      summary: List the area, times and levels of a dataset's maps
      x-role: read
      security: *opendap_security
      parameters: [*versioned_dataset]
      responses:
        "200":
          description: The axes
          content:
            application/json:
              schema:
                type: object
                required: [version, bounds, native_zoom, times, levels]
                properties:
                  version: *count
                  bounds: {description: "West, south, east and north", type: array, items: {type: number}}
                  native_zoom: {description: The first zoom level whose pixels are smaller than a cell, type: integer}
                  times: {description: "At most 20,000, evenly spaced", type: array, items: *text}
                  levels: *map_numbers
        default: *error
  /:
    get:
      operationId: getConsole
      tags: [Files]
      summary: Return the web console
      security: []
      responses:
        "200": {description: The page, content: {text/html: {}}}
  /console/{file}:
    get:
      operationId: getConsoleFile
      tags: [Files]
      summary: Return a file of the web console
      security: []
      parameters: [{name: file, in: path, required: true, schema: *text}]
      responses:
        "200":
          description: The file
          content: {text/html: {}, text/css: {}, text/javascript: {}, image/svg+xml: {}, application/octet-stream: {}}
        default: *error
  /openapi.yaml:
    get:
      operationId: getOpenapiDocument
      tags: [Files]
      summary: Return this document
      security: []
      responses:
        "200": {description: The document, content: {application/yaml: {}}}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    basic: {type: http, scheme: basic, description: "Any user name, and the token as the password. Only for GET."}
  requestBodies:
    Query:
      required: true
      content:
        application/json:
          schema:
            oneOf:
              - $ref: "#/components/schemas/Query"
              - $ref: "#/components/schemas/QueryRequest"
  responses:
    Error:
      description: A failure
      headers:
        Retry-After: {description: Seconds to wait after a temporary refusal, schema: *count}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              enum: [invalid_argument, not_found, already_exists, unauthenticated, permission_denied,
                     resource_exhausted, failed_precondition, unavailable, data_loss,
                     unreadable_segments, filter_failed, cancelled, io_error, internal]
            message: *text
            retry_after_seconds: &number {type: number}
            unreadable_segments: &ranges
              description: Ranges of segment ids, each with an exclusive end
              type: array
              items: &counts {type: array, items: *count}
            is_segment_list_complete:
              description: False if segments outside `unreadable_segments` may be unreadable too
              type: boolean
    Query:
      type: object
      required: [dataset]
      properties:
        dataset: *text
        version: *version_or_tag
        variables: {type: [array, string], items: *text, minItems: 1, maxItems: 256}
        box:
          description: Inclusive bounds on cell centres. A single value is both bounds.
          type: object
          properties:
            time: {type: [array, string, integer], items: {type: [string, integer]}, minItems: 1, maxItems: 2}
            level: &bounds {type: [array, number], items: *number, minItems: 1, maxItems: 2}
            lat: *bounds
            lon: *bounds
            month: *bounds
            season: *bounds
            calendar_day: *bounds
            lag: *bounds
            point: *bounds
            region: *bounds
            bin: *bounds
            pixel: *bounds
        inputs:
          description: Queries and series, whose variables filters mention as NAME:VARIABLE
          type: object
          maxProperties: 16
          additionalProperties:
            oneOf:
              - description: A Query, which may have inputs of its own
                type: object
                required: [dataset]
                additionalProperties: true
              - $ref: "#/components/schemas/Series"
        filters:
          type: array
          maxItems: 32
          items:
            description: The other members are the filter's parameters.
            type: object
            required: [name]
            additionalProperties: true
            properties:
              name: *text
              placement: {enum: [storage, compute, auto]}
              copies: {type: integer, minimum: 1, maximum: 10000}
        dtype: {enum: [float32, float64]}
        cache:
          description: If false, the query reuses no work of other jobs and leaves none for them.
          type: boolean
          default: true
    Series:
      description: Has exactly one of the axes. A value of null is missing.
      type: object
      required: [values]
      properties:
        time: {type: array, items: {type: [string, integer]}}
        month: &series_axis {type: array, items: *number}
        season: *series_axis
        level: *series_axis
        lat: *series_axis
        lon: *series_axis
        values: {type: array, minItems: 1, items: {type: [number, "null"]}}
        units: *text
    QueryRequest:
      type: object
      required: [query]
      properties:
        query: {$ref: "#/components/schemas/Query"}
        job_id: {type: string, pattern: "^[A-Za-z0-9_-]{0,64}$"}
        cursor:
          description: The part of the result stream that the client has received
          type: [object, "null"]
          properties:
            version: *count
            computation_id: *text
            pinned_versions: &counts_by_name {type: object, additionalProperties: *count}
            complete_segments: *ranges
            partial_segments: {description: "Segment id, buffer count and hash", type: array, items: *counts}
            result_bytes: *count
            partitions:
              description: In version 2, where complete_segments are ranks in this layout
              type: object
              properties: {time_tile_count: *count, tile_edges: *counts, is_time_innermost: *flag}
        connections:
          description: Permits a division into partitions for this many connections; 0 is automatic
          type: integer
          minimum: 0
          maximum: 64
        partition: {description: Requests only this partition of the cursor, type: integer, minimum: 0}
    Explanation:
      type: object
      required: [dataset, dataset_version, computation_id, segment_count, selected_bytes, chunk_bytes,
                 is_small, task_count, stages, link_bytes, result, result_bytes, memory,
                 fits_in_memory, resources, bottleneck, estimated_seconds]
      properties:
        dataset: *text
        dataset_version: *count
        computation_id: *text
        segment_count: *count
        selected_bytes: *count
        chunk_bytes: *count
        cached_bytes: *count
        is_small: *flag
        task_count: *count
        stages:
          type: array
          items:
            type: object
            properties:
              name: *text
              placement: {enum: [storage, compute]}
              is_automatic: *flag
              is_merge_stage: *flag
              input_bytes: *count
              output_bytes: *count
        inputs:
          description: The named inputs that filters mention. The sizes above include them.
          type: array
          items:
            type: object
            required: [name, mode, dimensions]
            properties:
              name: *text
              mode: {enum: [series, broadcast, in_tasks]}
              dimensions: *text
              dataset: *text
              dataset_version: *count
              selected_bytes: *count
              result_bytes: *count
        link_bytes: *number
        result:
          type: object
          properties:
            segment_count: *count
            dimensions: {type: array, items: {type: object, properties: {name: *text, size: *count}}}
            variables:
              type: array
              items:
                type: object
                properties:
                  name: *text
                  dtype: &dtype {enum: [int8, uint8, int16, uint16, int32, uint32, int64, float32, float64]}
        result_bytes: *count
        memory:
          type: array
          items: {type: object, properties: {pool: *text, required_bytes: *count, limit_bytes: *count}}
        fits_in_memory: *flag
        resources:
          type: array
          items:
            type: object
            properties: {name: *text, seconds: *number, measured_bytes_per_second: {type: [number, "null"]}}
        bottleneck: *text
        estimated_seconds: *number
    JobRequest:
      type: object
      required: [query]
      properties:
        query: {$ref: "#/components/schemas/Query"}
        request_id:
          description: A user's requests with one id create one job, so that a request can be repeated.
          type: string
          minLength: 1
          maxLength: 64
        connections: {description: Divides the job as for this many connections, type: integer, minimum: 1, maximum: 64}
        save_as: {description: The name of the dataset that the result becomes, type: string}
        replace: {description: Permits the name of a saved dataset in `save_as`, type: boolean}
        lifetime_seconds: {description: The time after which that dataset is deleted, type: integer, minimum: 1}
    JobList:
      type: object
      required: [jobs, unreachable_gateways, has_history]
      properties:
        jobs: {type: array, items: {$ref: "#/components/schemas/Job"}}
        unreachable_gateways: *texts
        has_history: {description: False if finished detached jobs are missing because etcd is unavailable, type: boolean}
    Job:
      description: A list lacks `query`, `statistics` and the error. Only a detached job has the members from `is_detached` on.
      type: object
      required: [job_id, user, state, gateway, submitted_at, elapsed_seconds, dataset, selected_bytes,
                 queue_position, completed_fraction]
      properties:
        job_id: *text
        user: *text
        state: {enum: [planning, queued, running, waiting, completed, failed, refused, cancelled, disconnected]}
        gateway: *text
        submitted_at: {type: string, format: date-time}
        elapsed_seconds: *number
        dataset: *text
        selected_bytes: *count
        queue_position: *count
        completed_fraction: {type: number, minimum: 0, maximum: 1}
        query: {description: The query as submitted; null above 4 KiB, type: [object, "null"]}
        statistics: {oneOf: [$ref: "#/components/schemas/Statistics", type: "null"]}
        error: {type: [string, "null"]}
        is_detached: {const: true}
        error_code: {type: [string, "null"]}
        waiting_reason: {type: [string, "null"]}
        result_bytes: *count
        saved_as: {type: [string, "null"]}
        expires_at: {type: [string, "null"], format: date-time}
        result:
          description: The query that reads the result; null before the job has completed, and after the result has expired
          type: [object, "null"]
          properties: {dataset: *text, version: *count}
    Activity:
      description: Shares of the worker threads' time, which add up to 1, and the cores that a node's process used
      type: object
      properties: {computing: *number, disk: *number, receiving: *number, sending: *number, memory: *number,
                   idle: *number, user_cpu: *number, kernel_cpu: *number, scheduler_cpu: *number}
    JobProfile:
      description: Times are seconds since the job's submission.
      type: object
      required: [job_id, elapsed_seconds, roles, unreachable_nodes]
      properties:
        job_id: *text
        elapsed_seconds: *number
        unreachable_nodes: {type: array, items: *text}
        roles:
          type: array
          items:
            type: object
            required: [role, node_count, working_node_count, activity, max_scheduler_cpu, last_nodes]
            properties:
              role: {enum: [storage, compute]}
              node_count: *count
              working_node_count: *count
              median_start_seconds: *number
              finish_seconds: {type: object, properties: {p50: *number, p90: *number, last: *number}}
              activity: {$ref: "#/components/schemas/Activity"}
              max_scheduler_cpu: *number
              last_nodes:
                type: array
                items:
                  type: object
                  properties:
                    node: *text
                    finish_seconds: *number
                    work_count: *count
                    read_bytes: *count
                    cpu_seconds: *number
                    cause: {enum: [more_work, slower_cpu, computing, disk, receiving, sending, memory, idle]}
                    activity: {$ref: "#/components/schemas/Activity"}
    Statistics:
      type: object
      required: [job_id, segment_count, selected_bytes, read_bytes, network_bytes, result_bytes,
                 elapsed_seconds, stages]
      properties:
        job_id: *text
        is_small: *flag
        segment_count: *count
        result_segment_count: *count
        selected_bytes: *count
        chunk_bytes: *count
        read_bytes: *count
        decompressed_bytes: *count
        shared_bytes: *count
        cached_bytes: *count
        network_bytes: *count
        result_bytes: *count
        elapsed_seconds: *number
        queued_seconds: *number
        task_counts_by_cut: *counts
        copies:
          type: array
          items: {type: object, properties: {node: *text, task_count: *count, cpu_seconds: *number}}
        hedged_task_count: *count
        retried_task_count: *count
        checkpoint_count: *count
        restored_partial_count: *count
        stages:
          type: array
          items:
            type: object
            properties:
              name: *text
              placement: {enum: [storage, compute, both, null]}
              storage_work_count: *count
              compute_work_count: *count
              input_bytes: *count
              estimated_input_bytes: *count
              busy_seconds: *number
              input_blocked_seconds: *number
              output_blocked_seconds: *number
    Dataset:
      description: A list has only the required members. A search adds those from `title` to `error`.
      type: object
      required: [name, version, uuid, commit_time, shape, variable_names, uncompressed_bytes]
      properties:
        name: *text
        version: *count
        uuid: *text
        commit_time: *commit_time
        shape: *counts_by_name
        variable_names: *texts
        uncompressed_bytes: *count
        title: *text
        time: {description: The first and the last date, type: [array, "null"], items: *text}
        lat: {description: South and north, type: [array, "null"], items: {type: number}}
        lon: {description: West and east, type: [array, "null"], items: {type: number}}
        resolution_degrees: {type: [number, "null"]}
        error: {description: Why the dataset could not be searched, type: [string, "null"]}
        calendar: {enum: [standard, proleptic_gregorian, julian, noleap, all_leap, 360_day]}
        attributes: &attributes
          type: object
          additionalProperties: {type: [string, number, array, "null"]}
        axes:
          type: object
          additionalProperties:
            type: object
            required: [size, first, last, stored_dtype, is_periodic, attributes]
            properties:
              size: *count
              first: {type: [string, number]}
              last: {type: [string, number]}
              stored_dtype: *dtype
              is_periodic: *flag
              attributes: *attributes
              values: &numbers {type: array, items: *number}
              lower_bounds: *numbers
              upper_bounds: *numbers
              auxiliary_coordinates: {type: object, additionalProperties: *numbers}
        variables:
          type: object
          additionalProperties:
            type: object
            properties:
              stored_dtype: *dtype
              is_flag: *flag
              kind: {enum: [quantity, flag, count, direction]}
              scale: {enum: [absolute, difference, unknown]}
              attributes: *attributes
        layout: {description: Absent for a grid, enum: [swath]}
        swath:
          description: Only for the layout `swath`, whose `axes` has only the start times of its pages.
          type: object
          properties:
            granule_count: *count
            pixel_count: *count
            time: {type: array, items: *text}
            lat: {type: array, items: {type: number}}
            lon: {type: array, items: {type: number}}
            tile_counts: *counts
        segment_shape: *counts
        segment_step_counts: *counts
        chunk_shape: *counts
        quality_variable: {type: [string, "null"]}
        replica_count: *count
        run_length: *count
        segment_count: *count
        extents:
          type: array
          items: {type: object, properties: {time_begin: *count, time_end: *count, generation: *text, stored_offset: {type: integer}}}
        tags: {type: object, additionalProperties: *count}
        readable_versions: *counts
        owner: {description: Empty if none is recorded, type: string}
        allowed_users: *texts
        expiry_time: {type: [string, "null"]}
        provenance:
          description: Null unless the dataset is a saved result
          type: [object, "null"]
          properties:
            query: {type: object}
            versions: {type: object, additionalProperties: *count}
            computation_id: *text
            input_names: {description: Includes the inputs of its inputs, type: array, items: *text}
    Segment:
      type: object
      required: [segment_id, nodes, files]
      properties:
        segment_id: *count
        nodes: *texts
        files: *texts
        time: *texts
        level: *numbers
        lat: *numbers
        lon: *numbers
    FilterVersion:
      type: object
      required: [name, version, user, manifest]
      properties:
        name: *text
        version: {type: integer}
        user: *text
        owner: {description: Only in version 1 after the deletion of its `user`, type: string}
        manifest:
          type: object
          properties:
            abi_version: {type: integer}
            name: *text
            description: *text
            input_count: {type: integer}
            halo: {type: integer}
            state_count: {type: integer, description: 0 for a streaming filter}
            along: {enum: [time, level], description: The axis along which the filter gets whole series}
            keeps_axis: {type: boolean}
            omits_input_prefix: {type: boolean}
            input_names: {type: array, items: *text}
            used_coordinates: {type: array, items: *text}
            memory_bytes: {type: integer}
            code_bytes: {type: integer}
            code_sha256: *text
            parameters:
              type: array
              items: {type: object, properties: {name: *text, default: {type: [number, "null"]}}}
            outputs:
              type: array
              items: {type: object, properties: {suffix: *text, title: *text, units: *text}}
    User:
      type: object
      required: [name, roles, is_revoked]
      properties:
        name: *text
        roles: &roles {type: array, items: {enum: [read, ingest, register, admin]}}
        is_revoked: *flag
        max_running_queries: *count
        max_queued_queries: *count
        max_requests_per_second: *count
        max_stored_bytes: *count
    UserChanges:
      type: object
      properties:
        token_sha256:
          description: The hash of a token of the form NAME.SECRET. An empty string revokes the token.
          type: string
          pattern: "^([0-9a-fA-F]{64})?$"
        roles: *roles
        max_running_queries: &limit {oneOf: [*count, const: default]}
        max_queued_queries: *limit
        max_requests_per_second: *limit
        max_stored_bytes: *limit
    Cluster:
      type: object
      required: [is_healthy, nodes, replication]
      properties:
        is_healthy: *flag
        problems: {description: Failures that need an operator and their remedies, type: array, items: *text}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        replication: {$ref: "#/components/schemas/Replication"}
        catalog:
          type: object
          properties:
            etcd_member_count: *count
            witness_ids: *texts
            tolerated_failure_count: {description: Further nodes without which writes work; -1 if they fail now, type: integer}
    Node:
      type: object
      required: [id, role, state, http_url]
      properties:
        id: *text
        role: {enum: [storage, compute, metadata]}
        state: {enum: [ready, starting, unreachable, failed]}
        reason: *text
        rack: *text
        http_url: *text
        transport_address: *text
        disk_id: *text
        incarnation: *text
        version: *text
        worker_threads: *count
        capacity_bytes: *count
        is_live: *flag
        registration_revision: *count
        catalog_revision: *count
        is_catalog_synchronized: *flag
        has_catalog_conflict: *flag
        protocol_version: {description: Nodes with different values refuse each other, type: integer}
        certificate_expiry_time: {description: Unix time in seconds, type: integer}
        memory_bytes: *count
        resident_bytes: *count
        peak_resident_bytes: *count
        pools:
          type: object
          additionalProperties: {type: object, properties: {limit_bytes: *count, reserved_bytes: *count}}
        query: {description: The nearcut_query_* gauges, type: object, additionalProperties: *count}
        cache:
          description: The nearcut_cache_* metrics of the partial store
          type: object
          properties:
            is_loaded: {description: False until the entries of earlier processes are found, type: boolean}
          additionalProperties: *count
        storage:
          type: object
          properties:
            disk_capacity_bytes: *count
            disk_available_bytes: *count
            disks: &disks
              type: array
              items:
                type: object
                properties:
                  path: *text
                  state: {enum: [healthy, unwritable, slow, blocked, failing, replaced]}
                  reason: *text
            read_bytes: *count
            is_full: *flag
            is_repairing: *flag
            missing_file_count: *count
            unknown_path_count: *count
            repaired_shard_count: *count
            scrubbed_bytes: *count
        disks: *disks
        is_leader: *flag
        has_leader: *flag
        is_corrupt: *flag
        alarms: *texts
        database_bytes: *count
    Replication:
      type: object
      required: [state]
      properties:
        state: {enum: [healthy, moving, degraded, unknown]}
        reason: *text
        placement_epoch: *count
        group_count: *count
        degraded_group_count: *count
        moving_group_count: *count
        open_ingest_count: *count
        pools:
          type: array
          items:
            type: object
            properties:
              replica_count: *count
              group_count: *count
              degraded_group_count: *count
              moving_group_count: *count
              tolerated_failure_count: {description: A lower bound on the further nodes that can be lost; -1 if a group has no complete replica, type: integer}
              tolerated_failure_count_after_rack_loss: {type: integer}
              dataset_count: *count
              dataset_names: {description: Up to 20 unrestricted datasets with three replicas, type: array, items: *text}
        nodes:
          type: array
          items:
            type: object
            properties:
              id: *text
              state: {enum: [complete, repairing, failed, down, excluded, draining, drained]}
              group_count: *count
              incomplete_group_count: *count
              outgoing_group_count: *count
              maintenance_end_time: *text
              missing_file_count: *count
    RouteList:
      type: object
      required: [routes]
      properties:
        routes:
          type: array
          items: {type: object, properties: {method: *text, path: *text, role: {type: [string, "null"]}}}
