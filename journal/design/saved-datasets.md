# Saved datasets: axes, access, quotas, usage and refresh

## Problem

A result with the axis `month` or `point`, or without space, was no valid dataset, and its file was refused or came back with
`level` for `month`. A result that stays in the cluster also raises three new questions: who may read it, who pays for it, and how it
follows its inputs without a new scan.

## Axes

A dataset's `Grid` is the result's, with the same indices, so frames go into shards unchanged. `AxisKind` is a closed set, and each kind belongs
to one of the four members of `Grid`. An axis's name is the name of its kind, which loading checks; a separate member would have been a second
source of truth in every filter that builds an axis.

Two things would have changed the bits on the way back. Decoding computes `value * 1 + 0`, which turns -0.0 into +0.0, so a saved variable has the
offset -0.0. It also widens an integer without a fill value, so a saved variable states that it keeps its type.

**Wrong guess:** that a filter which selects steps by index would suffice, and boxes could stay as they were. OPeNDAP and the xarray backend turn
indices into a box, and both failed on a climatology. Boxes now have a key for each kind.

## Access

| Option | Outcome |
|---|---|
| Check the inputs at `grant` | Rejected: a later restriction of an input would not reach the result. |
| Walk the inputs' records at each read | Rejected: an intermediate result may have expired. |
| **Each version lists its direct and indirect inputs by name, and each read checks their restrictions** | Chosen. The restriction of a name outlasts its deletion, so the check needs nothing else. |

Restrictions belong to names, not versions, so the check covers all readable versions. That refuses a grant for up to seven days after a result
from a restricted input was replaced by a public one. The alternative was a version argument on every route that checks access.

## Quotas

A quota counts uncompressed bytes, because only those are known before a job runs. The transaction that opens an attempt also rewrites the
owner's user record, so of several concurrent jobs each sees the earlier ones.

Counting deleted datasets would refuse the save that follows a deletion, and ignoring them would let a loop of saves and deletions fill the disks.
They get a second allowance of the quota's size.

Not counted: the blobs of a dataset, the 12 KiB that a shard takes at least, the replaced steps that retired versions of a refreshed
dataset still hold, and the catalog record that each name leaves behind.

The check of the repair space uses the smaller of the disks' used bytes and the catalog's uncompressed bytes. Used bytes alone would
reserve space for other programs' files, as on a machine whose nodes share one disk. It covers the loss of one node, not of a rack,
and it is made when the attempt opens: an ingest can take the space afterwards.

## Usage

| Option | Outcome |
|---|---|
| A write to etcd per query, or per gateway every few seconds | Rejected: interactive queries run without etcd, and 200 gateways would write 40 times a second. |
| Batches that are added to a total in etcd | Rejected: a gateway that returns with an old disk would add a batch twice. |
| **Growing totals per process and month; of two copies, the one with more updates counts** | Chosen. They go to the gateway's disk each second and to etcd every ten minutes. |

A read asks all gateways, which save before they answer, so no crash lowers a total that someone has seen. Keys are never pruned: there is one per
gateway process and month. None of the alternatives was built.

## Refresh

Each saved step has a 64-bit **step id**, a hash of all that its bits depend on. A refresh plans the stored query, computes the ids, and runs the
query with `select_steps` appended for the steps that differ. That job's attempt is an ordinary change, which can now also remove steps. Every owner of the
job derives the ids again from the restricted plan, and refuses the change if a step that it does not upload differs.

| Question | Options | Reason |
|---|---|---|
| The unit | Result segments; **time steps** | A result segment of monthly means spans a run of 256 days or more, which is 7% of ten years. |
| The identity of an input step | Its extent's generation; **an id that survives rewriting** | One corrected day rewrites its segment, of 256 days at 1 degree, and so does the append that fills it. Only rewritten steps store an id. |
| Computing some steps | A narrower box; **a filter at the end** | A box changes baselines, windows and `min_valid_fraction`. The filter leaves all earlier stages as they are, and the [canonical order](reduction-order.md) gives equal bits. |
| The order of sums | Segment ordinals; **the shape of each group's merge tree** | Removing a whole segment shifts all later ordinals, but changes no month of two leaves. |
| The depth of saved segments | The default; **at most 1/64 of the steps** | With 64 steps per segment, one month would rewrite half of the dataset. |

A filter other than `reduce_time` whose step reads several steps also hashes their indices and ordinals, and its whole selection form. That is safe
without knowing the filter, but `rolling_mean` and a cropped baseline list all steps in that form, so they recompute everything after an append.

`./run bench refresh`: 3,653 days at 1 degree, masked monthly means, 4 storage nodes, `"cache": false`, one run on a busy 32-core machine. Written
bytes are those of the storage processes, with temporary files and the catalog. Each result equalled a new run bit for bit.

| Run | Read | Written | Share of the first run, read and written |
|---|---|---|---|
| The first | 256.3 MB | 97.6 MB | |
| One new day | 1.97 MB | 1.19 MB | 0.8%, 1.2% |
| One corrected day | 1.85 MB | 1.05 MB | 0.7%, 1.1% |
| Five removed days | 1.60 MB | 1.36 MB | 0.6%, 1.4% |

The target was 3%. A result with less than 1 KiB per step, such as an area mean, has several steps per segment, and rewrites a larger share of its few files.
A climatology computes a twelfth of its input after one new day, and a mean over all time everything, less what the partial store has.
