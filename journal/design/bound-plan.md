# The bound plan and its normal form

## Problem

The planner of 0.2.0 had no intermediate representation. 37 lines branched on a filter's name and parsed its JSON again, and
columns were pruned by predicting the names that later filters would generate. A new filter that averaged, counted or renamed
had to be added to several name lists, and nothing failed if it was not. The computation id hashed the query's text, so a default
that was spelled out changed it, and no key existed for a prefix of the chain.

## Options for pruning

Pruning changes column indices, which every kernel stores. None of these was timed against another; the reasons are from reading.

| Option | Outcome |
|---|---|
| Plan each filter over all variables, and again after pruning | Rejected: regrid weights and polygon rasters would be computed twice on every node. |
| Bind once, and hand each filter its projected output variables | Rejected: some attributes need the real grid, such as the axis in `cell_methods`, which the binder lacks. |
| **Split each filter into `bind_columns` and `create_plan`, which calls the former again** | Chosen. Binding touches no axis. The planner finds each computed column's id by its name and operand ids. |

The chosen split has one rule: what binding does to a variable may not depend on which other variables the query needs. The old
default of `convert_units` broke it, since it converted a variable if a *needed* variable of a second dataset had its name. That
case is now refused. All other checks moved after pruning.

Inserted filters (gap padding, repeated polygons) depend on the grid, which the passes do not know. They are always inserted, and
return no plan where they have nothing to do. That replaced the insertion into the vector that the planner was iterating.

Binding over all variables multiplies unused columns by the number of statistics at each reducer. Columns that are no outputs
are dropped once no later filter names a variable, and a reducer binds at most 16,384 columns.

## The normal form

Each filter writes what it has resolved: enumerators, indices, conversion factors, the compiled expression. Normalizing the JSON
instead would have left whitespace, names and `edges` against `bins` apart. Hashing the kernels' tables would have made every
box a different key, which defeats reuse between boxes and periods. So a stage has two texts: `normal_form`, which is equal in
every box, and `selection_form`, with step weights, absent steps and the box's bounds.

A compiled threshold depends on the packings of *all* time steps, because it is widened to the packed values that equal it. An
append with a new scale factor therefore changes the normal form of such a mask, although the old steps' bytes may be the same.

## Meaning

Queries read `kind` and `scale`, and the word lists are gone. The scale of an expression was found by reading all operands of
unknown scale alike; trying each combination fixed VY5 and removed two special cases.

A float32 value equals its shortest decimal. Casting every constant to float32, as NumPy does, was rejected: `x >= 1e-60` would
keep zeros, and `x >= 0.500000001` would keep 0.5. Applying the rule to histogram edges too was a wrong guess: it moved 161 of 1,500
bins of the OSTIA sample away from `numpy.histogram`, so histograms keep float64 edges.

The rule costs nothing where a variable is compared with a constant or with another float32 variable. Other discontinuous
operations now round their float32 operands. These are the mask's nanoseconds per cell on 10 million values with two decimals, the
best of three runs on a busy machine:

| Condition | 0.2.0 | Rounding each cell | With a vectorized test per 64 cells |
|---|---|---|---|
| `a >= 0.95` | 0.15 | 0.13 | 0.13 |
| `a * 2 > b` | 0.69 | 4.8 | 1.9 |
| `floor(a) > 3` | 1.0 | 6.6 | 2.3 |
| `floor(a * 10) > 3`, where a tenth of the cells are at a threshold | 1.2 | 15 | 18 |
| `a % 1 < 0.5` | 31 | 52 | 45 |

## Checks

1,276 random chains of the analysis filters, half of them shuffled, shortened or without `variables`, ran on 0.2.0 and on the
bound plan. 1,156 gave the same variables and attributes, and values within 1e-7; both versions refused the other 120.

## Planning time

`planning_benchmark` gives the CPU time of `plan_query()` on 10,290 days. These are the ranges of three alternating runs, in
microseconds, on a busy 32-core machine.

| Query | 0.2.0 | Now |
|---|---|---|
| A small map, 0.25 degrees | 110 to 140 | 116 to 154 |
| The same box at 0.01 degrees | 1,117 to 1,247 | 378 to 415 |
| A point series, 0.25 degrees | 61 to 66 | 74 to 83 |
| A point series, 0.01 degrees | 117 to 124 | 137 to 161 |
| The brief's query | 11,210 to 11,717 | 11,047 to 11,691 |

Small plans take about 20 microseconds longer than before. The fine grid gained because selecting a box no longer copies the whole
axes or scans the latitudes. About half of the brief's time is the regrid weights. At 11 ms per node it was left as it is.
