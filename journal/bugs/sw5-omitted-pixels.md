# SW5: an append omitted pixels that no granule stored

**Found by.** An independent tester (model), in a review of the fix of [SW3](sw3-repeated-pixels.md). No release had the bug.

**Cause.** A granule that had a neighbour's edge line omitted all its lines up to that one. Nothing showed that the neighbour had the others.
The report counted the lost pixels as repeated ones.

| Input | Effect | Fix |
|---|---|---|
| Daily files of five buoys, one after another, with both midnights | The second day lost four of the five buoys | Every omitted line must lie within the neighbour's time, whatever the option |
| A neighbour with absent lines, or with pixels without a time, in the overlap | The pixels that only the new file had were lost | The metadata have checksums of the 128 lines at each end. Unless they agree, ingest asks. |
| A track at rest with a gap after its first sample | The gap widened the tolerance, so that sample was taken for the one before it | One line that is only similar proves nothing |
| An instrument at rest, with at least one scan line per second | Up to a second of lines was lost at each boundary: 200 of 4,000 pixels | Lines that are at most 4e-5 degrees apart need equal times |
| Overlapping cuts, one of which lacks a few lines of its first and last second | The shared columns counted twice | Cuts have the same lines only if the new one has no fewer |

Each line has one byte for its latitudes and one for its time after the edge line. Both cover its pixel count and all lines nearer to the edge. The first is compared if
the edge lines have equal latitudes, the second after a correction of the positions, and both for a track. A difference in only the innermost line passes with a chance of 1 in 256.

| Option | Outcome |
|---|---|
| Store the lines that the neighbour lacks | Not built. A granule stores one range of lines, and the checksums do not tell which pixels are absent. |
| Compare with the stored pixels | Not built. It is exact and has no limit of 128 lines, but each overlap needs a query, and so the role `read`. |
| Compare the pixel counts of the footprints | Rejected. A footprint has up to 1,024 rows. |
| Ask about every overlap | Rejected. Each append of an overlapping product would need the option, which also skips the unconfirmed pixels. |

**Cost.** 520 bytes of metadata per page. An overlap of over 128 lines needs `--coincident-pixels repeated`.

**Open.** Tracks, and swaths without a `platform`, count a shared pixel twice if neither an edge line nor the 32 sampled cells show it. Footprints cannot decide there:
those of two unnamed satellites, or of a fleet, overlap all the time.

**Second review.** Another independent tester (model) compared pixel counts and sums with NumPy, in both ingest orders, for fleets, instruments at rest, edge lines without positions and
granules of 30 lines, and also tried `--skip-existing`, `--update`, `--part` and an append after `remove-steps`. It found the instrument at rest, the gap in an update, and a fleet's
four samples that counted twice because the stored file began with another buoy; the other cases were exact or refused.

**Tests.** In `tests/swath/test_repeated_pixels.py`, from `test_scan_lines_of_an_instrument_at_rest_count_once` on. Three of them are expected failures.

**The gap in an update** is now refused. The replacement had needed only the edge line. The number of lines that a neighbour omits is not stored, so it must now match all 128 checksums at that edge,
or come with the neighbour's file. That also refuses some harmless updates. A third tester (model) confirmed it at both edges, and found three cases that remain open and have no test:

| Case, with `FINE_SCANNER` | Pixels stored | Expected |
|---|---|---|
| Lines 0 to 230, and lines 200 to 400 without line 229, in a new ingest or an update with both files | 25,740 | 24,000 |
| Overlapping granules without times of pixels, shifted by 0.0001 degrees, with `repeated` | 25,200 | 24,000 |
| An overlap of 200 lines with `repeated`, and then an update that lacks ten lines beyond the outer 128 | 35,400 | 36,000 |

Three testers in a row found new cases, so comparing summaries of lines is probably the wrong design. The ingest should compare the stored pixels themselves.
