# The source profile

## Problem

Ordinary files gave wrong values without a warning. An OISST file that xarray had repacked kept 24% of its cells, and a
warming of 2 K became -271.15 degC. About 60 bug entries concerned guesses from `history`, prose and samples, and their
fixes kept causing regressions. Overrides had to be repeated with every append.

## Decision

| Part | Reads | May |
|---|---|---|
| Decoding, `sources/cf` | The profile, attributes and coordinates | Decide values. Its tests fail if it reads a field. |
| Conventions, `sources/cf/conventions` | Attributes | Translate a form with one meaning to CF |
| Lint, `sources/lint` | Also values | Only stop the ingest with a question |
| Proposal, `sources/cf/meaning_proposal` | Names, and the extremes of a sample of a temperature | Set the kind and the scale once |

The numbers of each reading come from applying its printed option and decoding again, so a message cannot promise
another result than its option gives. The stored profile is TOML text, which only clients and one route parse. Kinds and
scales are typed fields of the dataset; a header of 0.2.0 gets that release's inference when it is decoded.

The step period is stored as the time bounds, not as a field: queries already take it from there, and it may change
within a series. One flag on the axis records that CDO's bounds may be shorter than the periods.

A stored correction can be wrong for a later file: `scale_factor` was misstated once, and is then stated correctly with
another value. The profile therefore records what it has replaced, and a file that states something else is a question.
The first version recorded only replaced texts, which [missed most corrections](../bugs/sp1-stored-corrections.md).

## Options that failed

| Rule | Outcome |
|---|---|
| Ask if a conforming range removes over 1% of the values, of which over 16 are distinct | It refused the project's own reference data, whose range removes 4% just beyond its ends. Now up to 20% pass if they lie within a quarter of the range's width. |
| Ask about every absent Zarr chunk with a valid fill value | It refused stores as xarray writes them, which omit chunks of zeros. Now it asks only if no stored chunk has that value. |
| A temperature is absolute unless a word says otherwise (0.2.0) | The list of words never ended. Now every word must be a known qualifier, and an unknown word only costs a parameter. |
| A Celsius field without a telling name has an unknown scale | It refused 20 `degrees Celsius`. Such a field is absolute if its values are centred at 15 or more. |
| Sample every file | Not built: one thread scans, so it would decompress the archive once more. The first four files of a packing and every 32nd are sampled. |

## Measurements

- `--inspect` of 365 OISST files takes 2.1 to 2.3 s of user time, and 1.5 to 1.6 s with `--valid-range stored`, which
  skips the range samples (three runs each, on a loaded machine).
- Nine sample variables were rewritten in 22 ways by xarray (NetCDF, h5netcdf, Zarr 2 and 3), CDO, NCO, GDAL and rioxarray,
  which gave 193 files. 186 loaded with xarray's count and mean. The other 7 were questions, each about a range that
  `ncpdq` or the subtraction of a mean had left behind.

## What no rule can see

These files equal correct ones in every attribute and statistic, so CF and Zarr decide:

- A repacking that moves the range only slightly, so that it removes an overshoot's share of the values
- A lost Zarr chunk of a variable in which the fill value is common
- A Celsius anomaly that keeps every name of its temperature, and whose values are not centred on 0
- Times that were shifted by exactly their period, from the start of their bounds to the end
