# U6, U16: catalogs without witnesses were served

- **Found by:** independent tester (model), part `suspects`.
- **Symptom:** With an emptied etcd, one empty storage node and one empty gateway listed no datasets. After a
  rollback to a copy from 0.1.0, an empty gateway served a deleted dataset for a second.
- **Cause:** etcd alone confirmed a catalog that named no witnesses.
- **Fix:** Such a catalog is first published, which names and consults the witnesses. That needs two
  registered storage nodes.
- **Cost:** A new cluster answers `unavailable` until its second storage node has joined. Still open (U16): a
  rollback goes unnoticed if a write survives only on a stopped gateway.
- **Test:** `tests/faults/test_etcd_founding.py -k "new_catalog or without_witnesses"`
