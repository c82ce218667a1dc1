# Metadata that contradicts the data

The [source profile](source-profile.md) has replaced the decisions by values that this entry describes.

## Problem

Release ab8f75c trusted each attribute by itself. Minimal files from the list of pitfalls gave wrong
numbers without a message: a mean of 3.3e36 instead of 1850 (default fill value beside a NaN
`_FillValue`), 8 instead of 2 (Zarr's default fill value 0), 0.675 instead of 0.2 (land codes in an ice
fraction), and a day that counted twice.

## Deciding between two readings

| Option | Outcome |
|---|---|
| Refuse every attribute of the wrong type | Refuses ordinary files: Python writes `valid_range = [0, 100]` as int64, and Zarr attributes have no integer width. Not built. |
| Guess from the attributes alone | uint16 [7500, 65535] on float32 kelvins removes all values, and int16 [-300, 4500] removes none. The attributes do not show the difference. Not built. |
| Check the values of every variable during the scan | One more decompression of the whole archive, on one thread. Not built. |
| Read values only where the attributes have two readings, and refuse only if the readings differ on them | Chosen. None of the 15 rectilinear samples is refused. |

One mechanism, `--attribute`, replaces attributes before they are interpreted, so most refusals have a
remedy without an option of their own. `--units` is a short form of it.

Contradicting `flag_masks` and `flag_values` are refused by `flag()`, not by ingest: the values of
such a file are right, and a check at planning also protects stored datasets.

An `_Unsigned` short without `_FillValue` has 32769 in unwritten cells. A written 32769 has the same
bits, so it is lost too. Telling them apart by a spike in the histogram was rejected as a guess.

## Stored datasets

Corrections that need only the catalog's metadata run when a version is loaded. Their marker is in each
time page, not in the header, because an append writes a new header but keeps the old pages. Without a
marker, a load would undo `--fill-value`.

The stamp of a step from coverage attributes stays the midpoint of the stated instants, although its
upper bound now includes the last day. Moving it by 12 hours would make `--append --skip-existing` see
every file of a stored dataset as a new step.

## Time noise

The planned rule, "round to a minute within 0.5 s", moves 23:59:59.999 into the next day, so 0.1, 0.01
and 0.001 s before a minute are exempt. "A float64 that is exactly a float32 has float32 precision"
moves 01:30 in days since year 1 to 02:00, so it applies only to times that are no whole second.

## What failed

Reopening a file for its chunks first skipped the variable's metadata, to avoid reading ambiguous values
again. The comparison of repeated steps in an append uses the reopened packing, and crashed. The special
path was removed, at the cost of one more read of such variables.
