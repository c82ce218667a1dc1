# SW3: pixels counted twice, or on another day

**Found by.** An independent tester (model), with [SW1](sw1-simultaneous-granules.md). They were first only listed as known issues.

| Symptom | Cause | Fix |
|---|---|---|
| A reprocessed granule with a renamed platform or instrument was stored beside the old one | Different names ended the comparison | The sampled cells have seconds and pixel counts. Granules with different names that coincide in them are refused until `--coincident-pixels` decides. |
| Scan lines that adjacent granules repeat counted twice | Only whole granules were compared | The metadata have three pixels of each granule's first and last stored line. A new granule that has such a line omits its lines up to it. Partial overlaps are refused. |
| An `sst_dtime` outside its valid range moved its pixel to another day, and `--fill-value` did not reach positions or times | Positions were decoded like the coordinates of a grid | They are decoded like variables. The range of times applies, and is questioned if it removes varied times. The digest covers the number of pixels, so that `--update` applies another answer. |

| Option | Outcome |
|---|---|
| Replace a renamed granule without asking | Rejected. Two instruments whose products share one geometry look the same, and one would be lost. |
| Take `--attribute :platform=NAME` for the answer | Rejected. It stays in the profile, and would answer for later files too. |
| Omit the pixels within the neighbour's time | Rejected. Times are whole seconds, which several lines share, and regional cuts have the same times. |
| Store a hash of every line | Rejected. It takes 8 kB per page of MODIS, and misses corrected positions. |
| Store all lines, and skip them in queries | Not built. It would survive `remove-steps`, but a step's values would depend on its neighbours, which reuse and refreshes exclude. |
| Only the two ends of a line | Dropped. At the edges of a MODIS swath, the last line of a scan lies within the next scan. |
| Only the edge lines, for partial overlaps | Failed: a narrower cut has neither end of the neighbour's line. Cuts of one platform whose times and footprints overlap are therefore refused, unless they have the same lines. |

**Cost and limits.** A page's metadata grow by about 430 bytes. The positions of a granule are read once more if an edge line of a neighbour is within a second of its time,
and again if it omits lines; that time was not measured. Disjoint cuts by index with different lines may be refused, because the bounds of their footprints overlap. Lines that only
the new granule has within the overlap were omitted too, which is [SW5](sw5-omitted-pixels.md). Without a `platform`, a partial overlap that reaches no edge line is found only by the sample. A renamed granule whose times
also moved by over 20 s looks like a satellite in tandem.

**Tests.** `tests/swath/test_repeated_pixels.py`; the tests of times in `test_swath_ingest.py`; and in `test_swath_samples.py`, overlapping parts of the real AMSR2, MODIS, ASCAT and Jason-1 files.
Three earlier tests had expected the bugs: two gave "another" platform or instrument the very same positions and times, and one counted the scan twice that a shifted granule shares with its neighbour.
