# 100,000 records in a node of 512 MiB

## Problem

Each node parsed every record of stored data after each change, and its watch kept a second copy of all keys. The estimate was 4 KiB
plus 24 times the size per record, so the limit was 25,000 records in half of the budget, of which a tenth was set aside.
Each refresh also made etcd read every record, and each change rewrote the whole saved file.

## Options

| Option | Outcome |
|---|---|
| Cache only some records, and read the others from etcd | Rejected: queries must run without etcd, and the lease would have to cover misses |
| Read records from the saved file | Rejected: a node with a failed disk must keep serving |
| A pool of 100 MiB for parsed records | Rejected: a quarter of every default node's pools |
| **All records in immutable, compressed pages** | Chosen. Records consist mostly of hexadecimal ids, which halve. |

The issue assumed that nodes cannot all cache everything. A model of 100,000 records and 10,000 users with random ids fits into
13/16 of the block cache's 27 MiB (`catalog_memory_test.cc`), so the freshness protocol did not have to change.

- `CatalogState` shares unchanged pages between copies. The watch, the cache, the saved file's base and each `DataSnapshot` cost one copy in all.
- `DataSnapshot` parses one dataset on demand. Passes over all versions stream them, and sleep in proportion to their CPU time.
- Beyond 128 KiB, `catalog.snapshot` is a log to which a change appends one frame. It is rewritten when it has doubled.
- Garbage collection covers 4,096 datasets per pass, and a gateway compares its blobs in 16 parts.

## Measurements

`./run bench large-catalog`, three storage nodes and a gateway, two runs on a loaded machine. The copies share their blobs and files.

| | One dataset | 100,000 datasets and 10,000 users |
|---|---|---|
| Median write, ms | 62, 71 | 47, 81 |
| Median small query, ms | 14, 4 | 3, 5 |
| Largest peak of a node, MiB | 27, 27 | 59, 63 |
| Cores without clients, just after the records were written | 0.1 | 1.2, 1.3 |

## Limits

- A storage node's check of its replicas loads the metadata of every version, at about 1 ms each. Three restarted nodes answered a query
  after 2 s, but were not `ready` after 120 s. The fix is a summary in the record from which a node can tell that a version has no file in its groups.
- The ages of discarded versions are one value of etcd, which holds about 35,000 of them. Beyond that, a restart of the
  controller restarts their retention.
- `GET /v1/datasets` has no pages, and was not run on that catalog.
