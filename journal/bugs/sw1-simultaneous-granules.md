# SW1: an append dropped or replaced another granule of the same time

**Found by.** An independent tester (model).

**Symptom.** `--skip-existing` dropped a granule as one that the dataset "already has", and `--update` discarded a stored one, although they held other observations:
two regional cuts of one orbit, two satellites without a `platform` attribute (ASCAT has none), two instruments of one platform, and files that state only a date.
One pixel with an undeclared fill value in `sst_dtime` made its granule span hours, and so replace earlier ones. A narrow cut replaced its whole granule, and a stored cut made
`--skip-existing` drop the whole.

**Cause.** A granule was identified by platform and time alone.

**Fix.** The identity also has the instrument, and a bottom-k sample of the cells of half a degree that hold pixels, with their times. Files that share under a quarter of the
smaller one's sample are different. Neither option gives up a granule unless the others have half of its time and of its sample.

| Option | Outcome |
|---|---|
| Compare the footprints | Rejected. A small dataset has tiles of 180 degrees, in which all orbits have the same bounds. |
| Compare names or `source` | Rejected. Reprocessing changes both, and subsetters keep both. |
| Cells without times | Rejected. Whole orbits of two satellites overlap near the poles, and partly elsewhere. |

**Cost and limits.** The sample takes up to 384 bytes per page, and a hash per pixel at ingest, whose time was not measured. If one file has over about ten times the cells of a simultaneous one,
the samples may decide nothing, and the command is refused. A reprocessed granule whose positions moved by most of its width is stored beside
the old one. So was one with a renamed platform, until [SW3](sw3-repeated-pixels.md). Simultaneous granules that begin in the same second are added in the order of their ingests, which can change the last bit of a mean.

**Test.** `tests/swath/test_granule_identity.py`
